# MPI and torch.distributed in forked ranks

## Problem

MPI and PyTorch worked only in executed ranks, and screened frames and result files only in forked ones. A forked rank that used MPI [gave a wrong image](../bugs/python/mpi-world-of-size-one.md).
A gang that uses neither library must not pay for them: 400 PMIx servers had already [starved the heartbeats](../bugs/gangs/large-plain-gangs.md) of one host.

## Starting the PMIx server

| Option | Result |
|---|---|
| Always, before the ranks | A process for each node of every gang, on the launch's critical path |
| When the stage asks for it | Whoever forgets the option gets the wrong image again |
| **When a rank connects** | Chosen, also for executed ranks. The worker listens on a port, and writes the clients' variables itself |

libpmix cannot be given a socket. Forwarding the bytes to its own port would add two context switches to each request. Replacing its listener in an interposed `listen` lets it accept the waiting clients before
their registration, and it refuses those. So `listen` installs an empty epoll descriptor, which gets the worker's listener after the registration, and `accept` accepts from that one. It runs with
servers of libpmix 4.2 and 5, each with the clients of Open MPI 4.1 and 5.0. The worker first also passed `PMIX_VERSION` from the build, which would have been 0 in the portable archive. Clients need no such variable.

PMI-1 costs a socket pair for each rank. It travels with `StartRank`, like `MASTER_PORT`, which other nodes learn only at the start fence.

The wire-up of 3,200 ranks that use neither library, on 70 workers and 10 cores of a busy host, in six alternating series of five:

| | Median of each series (s) | CPU time of the workers and their ranks for one gang (s) |
|---|---|---|
| Before | 0.59 to 0.90 | 6.5 to 7.4 |
| After | 0.58 to 0.73 | 6.3 to 7.2 |

The watch of TCP connections below is off on one host, so its cost is not in these figures.

## An import that initializes MPI

PtyPy reads `COMM_WORLD.size` while it is imported, which happens in the process that forks the ranks.

| Option | Why not |
|---|---|
| `mpi4py.rc.initialize = False`, and initialize after the fork | The module's own call aborts |
| Raise an exception in the import, and load again in each rank | A bare `except:` turns it into a solver without MPI, which is the original bug |
| **Fork inside the import** | Chosen. Each rank continues the import, and what was imported before stays shared |

Any other `MPI_Init` before the fork reaches the worker, because that process has the variables too, and fails the attempt with the remedy.

## Network cuts

The worker cannot see when a rank starts Gloo, so it now watches the ranks' TCP connections in every gang on several machines. That found a cut between two leaves of the tree after 8.2 s.
`MPI_Init` also starts the probes between all pairs of nodes, which found it after 2.3 s.

## GPUs

Device 0 and device `LOCAL_RANK` cannot both be a rank's own in one list. Showing all of the node's GPUs by default would silently put every program that follows the earlier manual on one GPU. So the
default stays one rank's GPUs, and such a rank is told that it is alone on its node. `--gpu-visibility node` is the view of `torchrun`.

## Trials with established solvers

Each ran as a pipeline's `solver_command` on 4 ranks, with 400 simulated frames of 64 x 64 whose noise floor is 0.00205. A worker was killed in round 25 of the first scan, and both resumed from round 20.
The errors were recomputed from the result files.

| Solver | Lines of glue | Error without and with the fault |
|---|---|---|
| PtyPy, difference map, 50 rounds, on Open MPI. Also as a `--solver` function | 20, several of them very long | 0.00317, 0.00316 |
| Pty-Chi, LSQML, 30 rounds, on PyTorch 2.12 and the backend `lockstep` | 17, likewise | 0.00221, 0.00222 |

Neither gave the same bits after the fault; the glue saved their arrays but not all of their internal state. The glue's `error` was not the project's, so PtyPy's run had a false warning of a poor fit.
So `Solution.error` became optional, and is then computed from the frames. Pty-Chi's launcher code demands a GPU for each rank, so the glue replaced that method.
