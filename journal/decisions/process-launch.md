# How a worker creates processes

## Problem

Wire-up of 3,200 ranks has a goal of 1 s while 400 background tasks start each second. The first run at full size (1,400
workers on 32 cores, a barrier that did nothing) had a median of 0.37 s, of which process launch took 0.27 s. In its profile,
the ranks' fork, page faults and exit, and the workers' own work, each took about half of the busy time.

## Shared libraries of the gang's executable

Every library adds relocations to the one exec per node, and about five mappings to each of the 8 forks and exits.

| Executable (3,200 ranks, 70% load) | Runs | Median wire-up | `process_launch` |
|---|---|---|---|
| 16 shared libraries, with OpenSSL and the HTTP client | 5 | 0.546 s | 0.450 s |
| 7 shared libraries | 14 | 0.370 s | 0.268 s |
| 6 shared libraries, static protobuf, `-z now` | 5 | 0.641 s | 0.522 s |

The variants ran one after another, not alternately. `--as-needed` did not remove the client's libraries from a program that
used one object of a static library that depended on them, so the wire-up function became a target of its own.

The third row was a wrong guess: binding all symbols in the template should spare each rank its lazy binding. It showed no
gain, and the run is too short to say that it is really slower. A fully static solver was not tried, because Debian has no
static fmt, spdlog or ISA-L.

## fork, or a child that shares the worker's memory

For a plain gang of 240 `sleep` ranks on 30 workers, the worker's `fork` was 10% of all samples, discarding that copy in `exec`
7%, and the worker's page faults 4%. This cost grows with the worker's heap.

| Option | Assessment |
|---|---|
| `fork` | Copies 112 mappings, and write-protects the worker's heap for every child |
| `vfork` or `posix_spawn` | Not built. Blocks the control thread until exec has read the disk, and a plain rank must wait for the start fence before exec |
| `vfork` on a helper thread | Not built. One more thread for each waiting rank, and the parent-death signal follows the thread |
| `clone(CLONE_VM)` with its own stack | Chosen. Nothing is copied and nothing blocks. The child shares `errno` with the worker, so it needs raw system calls |

Three alternating runs of commits 3bb5878 (`fork`) and 4a2b820 (`CLONE_VM`), each on a new cluster. The commits also differ in
other components, so the gain is not that of this change alone.

| 3,200 ranks | `fork` | `CLONE_VM` |
|---|---|---|
| `lockstep run -- true`, median of 3 commands | 1.19, 1.06, 1.13 s | 0.91, 0.96, 0.95 s |
| Wire-up of the solver, median | 0.349, 0.363, 0.353 s | 0.310, 0.299, 0.324 s |
| Its `process_launch` | 0.206, 0.186, 0.208 s | 0.159, 0.157, 0.166 s |
| Its first run, without a cached program | 0.859, 0.794, 0.942 s | 0.940, 0.967, 0.978 s |

The first run did not gain. It also competes with the start of the background tasks.

## What remains

- The PMIx server is a quarter of the CPU time of a plain launch, also for programs that never use it. Starting it at the first
  connection would need a proxy in front of libpmix's listener. Not built.
- A worker with sleeping tasks has 3 threads and 1.7 MB of proportional memory, and uses 0.9 ms of CPU time a second, or 1.2
  cores for 1,400. The profile is flat and mostly its two heartbeats a second, which run with cold caches. Reading `/proc` to find
  frozen tasks was about a sixth, so that interval went from 6 s to 30 s. Halving the heartbeat rate would save a projected
  0.4 cores, but would take 0.5 s from the margin against false losses of workers. Not done.

At release 0.1.0, the wire-up of 3,200 ranks took a median of 0.310 s, and 0.940 s in the first run. Shortly before commit 453eb69 it took 0.307 and 1.029 s.
