# Starting MPI programs as fast as mpirun

## Problem

On 32 idle cores, `benchmarks/launch/compare_launch.py` showed `lockstep run` behind `mpirun` for small gangs (seconds, commit 4a2b820):

| Ranks | Lockstep's solver | MPICH 4.0: `lockstep run` | `mpirun` | Open MPI 4.1: `lockstep run` | `mpirun` | Open MPI 5.0: `lockstep run` | `mpirun` |
|---|---|---|---|---|---|---|---|
| 8 | 0.077 | 0.197 | 0.154 | 0.245 | 0.193 | 0.643 | 0.565 |
| 32 | 0.076 | 0.534 | 0.521 | 0.588 | 0.350 | 1.002 | 0.734 |
| 128 | 0.093 | 2.490 | 2.782 | 1.920 | 2.182 | 2.357 | 1.676 |
| 256 | 0.105 | 5.351 | 6.723 | 3.632 | 4.599 | 4.102 | 4.300 |

The solver's column shows that the engine costs under 0.11 s. The MPI columns grow by 14 to 20 ms per rank although there are 32
cores, which suggests a serial resource.

## Cause

`strace` of one rank showed hwloc reading every PCI device and binding itself to each core in turn. Open MPI's `mpirun` discovers
the topology once and passes it on: a rank used 25 ms of CPU time under it, and 63 ms under Lockstep.

| CPU time of one rank (single runs, shared 8-core machine) | Open MPI 4.1 | MPICH 4.0 | Open MPI 5.0 |
|---|---|---|---|
| Full discovery | 63 ms | 59 ms | 337 ms |
| No hwloc plugins | 53 ms | 55 ms | 375 ms |
| No x86 and no I/O discovery | 35 ms | 27 ms | 331 ms |

## Options

- Discover once in each node's PMIx server, as `mpirun` does. Every plain gang would pay for it, also one without MPI, and 400
  workers on one host would scan the same bus. Not built.
- Skip device discovery through the environment. It also helps MPICH. Libraries use the PCI topology to select the nearest adapter
  or GPU, so the worker skips it only on a machine that has neither. Chosen.

After the change, only a loaded 8-core machine was available, where the ranks' lower priority counts against `lockstep run`. Medians
of 5 alternating runs, `lockstep run` against `mpirun`:

| Ranks | MPICH 4.0 | Open MPI 4.1 | Open MPI 5.0 |
|---|---|---|---|
| 8 | 0.59 s, 0.41 s | 0.49 s, 0.47 s | 0.78 s, 0.77 s |
| 32 | 1.19 s, 1.45 s | 0.70 s, 1.79 s | 1.27 s, 1.22 s |

## A defect that the benchmark found

The PMIx server answered `client_finalized` with `PMIX_OPERATION_SUCCEEDED` and later also called the completion callback. libpmix
then released the request twice. The tests with two ranks on a node had passed; with 8, `malloc` aborted the server.
