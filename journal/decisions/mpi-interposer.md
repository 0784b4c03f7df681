# Lockstep's collectives under unmodified MPI programs

## Problem

An MPI program got none of the engine's collectives, although a 64 MB allreduce took half of Open MPI's time. [The figures](../../docs/performance/adapters.md) are those of the result.

## One library for both MPIs

The worker must select the preloaded library before it knows the program's MPI: mpi4py loads it late, with `RTLD_LOCAL`. Building one interposer for each MPI would need that choice, and both
sets of headers in every build. Instead one interposer takes each handle as a pointer-sized integer, and finds the library and its constants in `MPI_Init`. Datatypes are identified by name and size.
It links libstdc++ statically, because a preloaded one would replace the newer one of a conda environment, and it loads `liblockstep_rank.so` only in `MPI_Init`.

The worker's socket has one reader. A program that also opens its `Gang` has a second, static copy of the runtime, which therefore asks the shared library for its handle. That passes C++ objects
between the two, and only the runtime's protocol version guards it: a release that changes `Gang`'s or `Communicator`'s virtual functions must raise that version.

## Progress of point-to-point messages

| Option | Why not |
|---|---|
| `MPI_Barrier`, and then a blocking collective | A rank can leave the barrier while its last message is still queued in user space. It also makes small calls slower |
| A thread that polls MPI | Violates the program's thread level |
| **Alternate `advance_requests` and `MPI_Iprobe`** | Chosen. Like MPI, it never sleeps |

`create_group` blocks, so a polled barrier of the members precedes it.

An idle poll yields the core. Without that, two workers took 58.3 instead of 58.1 ms for 64 MB. With a busy process on each core, both were slower than Open MPI: 0.72 times its speed with the yield and
0.84 without, in runs that varied by a factor of 3. The engine's pipeline probably waits for each preempted rank at every segment; that was not profiled.

## Which calls are served

Ratios of the library's median time to the engine's, for Open MPI and MPICH, with 8 ranks on a shared host. Open MPI's small allreduces are omitted where they took milliseconds,
probably because two polling ranks shared a core.

| Call | Workers | 8 B | 1 KiB | 16 KiB | 128 KiB | 1 MiB | 8 MiB |
|---|---|---|---|---|---|---|---|
| Allreduce | 1 | -, 1.8 | -, 1.5 | 1.5, 2.7 | 1.8, 2.2 | 3.7, 3.1 | 2.2, 2.0 |
| | 2 | -, 0.3 | -, 1.0 | 1.2, 1.3 | 1.5, 1.8 | 1.7, 4.2 | 1.4, 4.6 |
| Reduce | 1 | 0.5, 50 | 1.3, 94 | 1.3, 1.7 | 1.1, 3.5 | 2.8, 3.5 | 4.7, 4.4 |
| | 2 | 0.6, 4.5 | 0.9, 9.3 | 1.0, 1.3 | 0.9, 2.3 | 1.3, 4.9 | 2.8, 4.0 |
| Reduce-scatter | 1 | 1.0, 1.9 | 1.3, 1.6 | 1.3, 2.4 | 2.2, 1.8 | 5.3, 1.1 | 4.1, 1.8 |
| | 2 | 0.9, 0.2 | 1.0, 0.6 | 1.2, 0.9 | 1.3, 2.0 | 3.6, 1.3 | 1.7, 1.1 |
| Broadcast | 1 | 0.4, 1.0 | 1.5, 1.4 | 2.5, 1.8 | 1.3, 2.2 | 8.4, 9.0 | 3.4, 4.1 |
| | 2 | 1.1, 0.1 | 0.9, 0.2 | 1.0, 0.9 | 2.2, 1.0 | 1.6, 1.1 | 2.1, 1.7 |
| Allgather | 1 | 1.0, 1.9 | 3.0, 2.4 | 4.4, 3.3 | 3.7, 3.8 | 2.2, 1.5 | 1.3, 1.1 |
| | 2 | 1.0, 0.2 | 0.9, 0.4 | 1.6, 0.9 | 0.9, 1.2 | 1.0, 1.3 | 1.3, 1.4 |
| All-to-all | 1 | 2.2, 3.4 | 2.3, 2.1 | 0.6, 0.7 | 1.2, 1.1 | 0.8, 0.8 | 0.9, 1.1 |
| | 2 | 2.3, 0.3 | 1.2, 0.3 | 0.3, 0.3 | 0.3, 0.6 | 0.3, 0.6 | 0.3, 0.6 |

`MPI_Alltoall` was built and removed. A later run of the 128 KiB allreduce on two workers gave 1.0 against Open MPI, so that threshold has no margin. All thresholds come from one host, where MPICH uses shared
memory even between workers. Measure them again on a quiet host and between machines, where one copy per node should gain more.

Under `MPI_THREAD_MULTIPLE`, threads may use different communicators at once, and the engine is not thread-safe. Only the world is then served.

## Check with mpi4py's tests

With a minimum size of 1 byte, 3 ranks on 2 workers and `MPI_THREAD_SERIALIZED`, its tests of collectives, communicators, attributes and operations passed: 450 with Open MPI 4.1, and 374 each with
Open MPI 5.0 and MPICH 5.0. Each timeline had over 10,000 served calls. With Open MPI 5.0, `TestIntercomm.testSplitTypeShared` hangs with and without the interposer, so its file was left out.
