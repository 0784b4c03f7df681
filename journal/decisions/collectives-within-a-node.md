# Collectives within a node

The first comparison with Open MPI (8 ranks, 8 cores) showed three gaps: small rooted operations at 0.2 to 0.4 times its speed, a large
heap all-to-all at 0.5 to 0.9, and a 64 MB heap allreduce at 1.85 (goal 2). The experiments below ran on two 32-core virtual machines
with EPYC cores, hosts A and B, with `taskset` to 8 cores. A cell is one run's median of 3 or 5 samples, and equal code varied by 25%
or more between runs. Compare only within a table. [The current figures](../../docs/performance/collectives.md) are from alternating passes.

## Small rooted operations

Every call began with a barrier that compared all local ranks' arguments, whereas an MPI sender returns at once. The barrier also cost
three dependent cache misses per peer: its step counter, its arguments and its data.

Each rank now has a ring of announcements. One slot holds the flag, the arguments and up to 64 bytes, and a rank waits only for the
slots whose data it needs. A reader compares the running hash before it reads, so a mismatch still gives no wrong result. A sender
learns of one within 31 calls, and the ring is twice that long so that the error can still name the first two calls that differed.

Microseconds on host A, for 8 B / 1 kB:

| Version | Broadcast | Reduce | Gather | Scatter |
|---|---|---|---|---|
| Barrier | 1.3 / 1.4 | 1.2 / 1.4 | 1.2 / 1.2 | 1.3 / 1.3 |
| Ring | 0.36 / 0.73 | 0.40 / 1.1 | 0.38 / 0.71 | 0.37 / 0.51 |
| The writer prefetches a later slot (kept) | 0.29 / 0.52 | 0.31 / 1.1 | 0.44 / 0.70 | 0.42 / 0.49 |
| The reader also prefetches its next slot | 0.40 / 0.51 | 0.52 / 1.2 | 0.48 / 0.96 | 0.52 / 0.58 |
| Open MPI, the better of two runs | 0.28 / 1.9 | 0.43 / 1.6 | 0.29 / 1.2 | 0.43 / 0.9 |

At 8 B our own instructions now dominate. A gather with a single rank took 0.22 to 0.24 us on a loaded machine, and its profile is
flat: 18% validates arguments, 26% is the dispatch and the wait, 15% the ring, 8% the status page that the worker reads, 7% the mutex
shared with the background thread and 5% the coroutine's frame. A call that completes at once now skips the wait; that was not timed alone.

One promise needed care: a collective must not write a node buffer that a late rank may still read. Node buffers now come from their
own range of the memory file, and only an output in that range makes a receiver wait for all ranks.

## Large heap buffers

Milliseconds at 1 MB / 64 MB. Host A:

| Version | Allreduce | Reduce | Broadcast | Allgather | Scatter | All-to-all |
|---|---|---|---|---|---|---|
| Staging, 256 KiB rounds, two barriers in a reduction's round | 0.54 / 41 | 0.53 / 35 | 0.21 / 22 | 0.17 / 22 | 0.14 / 11 | 0.42 / 33 |
| One barrier | 0.46 / 40 | 0.39 / 28 | 0.17 / 21 | 0.14 / 19 | 0.12 / 11 | 0.39 / 32 |
| One barrier, 1 MiB rounds | 0.48 / 35 | 0.41 / 27 | 0.15 / 16 | 0.13 / 18 | 0.13 / 9.9 | 0.36 / 28 |
| The same, non-temporal stores to the output | 0.47 / 38 | 0.44 / 26 | 0.16 / 17 | 0.13 / 21 | 0.12 / 11 | 0.37 / 30 |
| `process_vm_readv`, operands of 64 KiB | 0.64 / 46 | 0.51 / 37 | 0.65 / 25 | 0.18 / 23 | 0.088 / 3.1 | 0.20 / 25 |
| `process_vm_readv`, operands of 256 KiB | 0.49 / 42 | 0.32 / 36 | 0.64 / 29 | 0.17 / 21 | 0.091 / 2.5 | 0.21 / 20 |
| Open MPI, default | 1.0 / 103 | 0.72 / 182 | 0.75 / 23 | 0.41 / 27 | 0.088 / 11 | 0.24 / 18 |

Host B, with `process_vm_readv` for scatter and all-to-all only:

| Version | Allreduce | Reduce | Broadcast | Allgather | All-to-all |
|---|---|---|---|---|---|
| 1 MiB rounds | 0.49 / 39 | 0.49 / 28 | 0.26 / 16 | 0.14 / 20 | 0.19 / 20 |
| 2 MiB rounds | 0.48 / 36 | 0.46 / 27 | 0.15 / 16 | 0.13 / 16 | 0.20 / 20 |
| 1 MiB, non-temporal stores to the staging slot (kept) | 0.37 / 33 | 0.30 / 23 | 0.10 / 14 | 0.093 / 16 | |
| The same, and to the output of an exchange | | | 0.11 / 24 | 0.13 / 22 | |
| Reads into a 256 KiB buffer, then non-temporal stores | | | | | 0.21 / 20 |
| Open MPI, default | 1.0 / 94 | 0.72 / 167 | 0.67 / 22 | 0.41 / 25 | 0.22 / 23 |

Host B slowed during the last variants. Repeated at the end, the 64 MB allreduce of the first row took 50 ms, and Open MPI's 167 ms.

- **We expected a single copy to win everywhere.** It wins only where each rank reads different pages and the data goes straight to the
  output. The kernel pins and copies 4 KiB pages: one core read 2.5 GB/s that way on a loaded machine, against 13 GB/s with `memcpy`.
  In a broadcast, seven ranks pin the same pages. Small blocks lose too: a 16 kB allreduce took 37 against 11 us.
- **`process_vm_writev` was not built.** A rank that is paused could later write into a peer that has returned an error, or into
  another process that has its pid.
- **Non-temporal stores were first tried in the wrong copy.** Commit e72ac64 used them for results, which was slower (allreduce 47
  against 43 ms, all-to-all 40 against 34), and they were removed. They help when they write the staging slot. Our explanation is that
  a modified line moves between EPYC's core complexes more slowly than from memory; we read no hardware counters. We had no other
  processor, so only AMD's stage that way.
- They also help where one rank copies whole blocks to an output of several MB: a shared 64 MB all-to-all went from 21 to 13 ms and a
  heap gather from 7.2 to 5.7 ms. With a 2 MB output, a scatter went from 0.15 to 0.37 ms, hence the threshold of 4 MiB. Dividing
  `memcpy` into 128 KiB calls gained nothing (25 ms).

Reviewing direct reads exposed an older defect with shared buffers. A rank that timed out in the closing barrier could modify its
input while a delayed rank still read it, and that rank then passed the barrier. A failing rank now revokes its arrival.

## Two polling ranks on one core

The first cases of a job often took 11 or 22 us, and later ones 1.3 us. That is a multiple of the 5 us that a rank polls before it
yields. The first remedy published each rank's core in shared memory, which cannot show the ranks of another worker. Now a rank whose
`sched_yield` took more than 5 us moves to a core that follows from its rank and the attempt, and restores its affinity; permanent
binding would collide with other jobs. On host B the first case, an 8 B allreduce, took 1.0 to 1.7 us in six of seven jobs and 6.7 us
in one. Without any move it took 10 us in one of two jobs. [Between workers](collective-schedules.md) the gain is larger.

## The goals that are still missed

In the published run, `memcpy` on 8 cores read and wrote 50 GB/s. The limit below is that rate applied to one read of each input and
one write of each output. It is not a strict bound: the shared all-to-all, with non-temporal stores, took 16.1 ms at 64 MB.

| 64 MB, heap | Lockstep | Best Open MPI | Limit | Share of the limit | Profile (host B, before non-temporal staging) |
|---|---|---|---|---|---|
| Allreduce | 38.6 ms | 73.0 ms | 20.3 ms | 53% | The copies to and from staging take over 2.7 times as long as the reduction |
| Broadcast | 17.3 ms | 25.3 ms | 10.2 ms | 59% | `memcpy` is the largest symbol |
| Allgather | 19.8 ms | 30.1 ms | 11.4 ms | 58% | Not profiled; it runs the broadcast's code |
| All-to-all | 29.6 ms | 20.7 ms | 20.3 ms | 69% | Of the copying, 74% is the kernel's copy, 16% pinning and 10% the rank's own block |

The first three copy every byte twice, and the single copy above was slower. Open MPI's all-to-all is at the limit, so the goal there
is parity. Ours took 20 against 23 ms and 32 against 31 ms on host B, but 29.6 against 26.8 (4.1) and 20.7 ms (5.0) in the published
run, and 109 against 80 ms at 256 MB. [A later profile](collective-profiles.md#heap-all-to-all-within-a-node) explains the distance from the limit, but not that difference.
At 1 MB, scatter and all-to-all are level with Open MPI, not twice as
fast. The shared 1 kB allreduce took 7.4 us in the published run and 2.6 to 2.8 us in three earlier ones; it is among a job's first cases.
