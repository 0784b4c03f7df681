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

## The stall in MPI_Finalize

`strace` of an Open MPI rank showed 37 ms of silence after its last message to the PMIx server, and a similar gap under `mpirun`. The client
sends several messages without a reply, Nagle's algorithm holds the later ones, and the server's kernel delays its acknowledgement.
libpmix exposes neither its sockets nor an option, so the server interposes `writev` and sets `TCP_QUICKACK` after each reply. The time
from the last message to the rank's exit fell from 47 to 5 ms.

Each change alone, on 32 idle cores at commit e1a57ad (seconds, medians of 5 alternating runs):

| Variant | Open MPI 4.1, 8 ranks | 32 ranks | MPICH 4.0, 8 ranks | 32 ranks |
|---|---|---|---|---|
| Default | 0.103 | 0.188 | 0.090 | 0.148 |
| With hwloc's x86 and I/O discovery | 0.180 | 0.531 | | |
| Without `TCP_QUICKACK` | 0.150 | 0.204 | | |
| `--no-upload` | 0.099 | 0.160 | | |
| A synthetic topology: no discovery at all | 0.119 | 0.138 | 0.079 | 0.120 |
| `UCX_TLS=^tcp` | | | 0.091 | 0.139 |

`lockstep run -- true` takes 0.038 and 0.042 s, of which a client's start and connection take about 0.018 s. On the same machine,
Open MPI's `mpirun` took 0.202 and 0.353 s. So with device discovery, as on a machine with a GPU, 32 ranks would still start more slowly
than under `mpirun`. Sharing one topology per worker is the remedy for that, and elsewhere would gain at most the 50 ms of the synthetic one. It is
not built.

## A defect that the benchmark found

The PMIx server answered `client_finalized` with `PMIX_OPERATION_SUCCEEDED` and later also called the completion callback. libpmix
then released the request twice. The tests with two ranks on a node had passed; with 8, `malloc` aborted the server.
