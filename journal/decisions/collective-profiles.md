# Profiles of the collectives that were slower than Open MPI

## Problem

The goal is never to be slower than Open MPI, and twice as fast from 1 MB. In [the published run](../../docs/performance/collectives.md),
an 8 B all-to-all between one-rank workers had 0.32 to 0.39 times its speed, other cells had 0.48 to 0.95, and a heap all-to-all
within a node had 0.70 to 0.74 from 16 MB.

## Method

The machine was an 8-core EPYC virtual machine with a load average of 40 or more, so wall times were useless. A temporary patch read each
rank's thread CPU time and tracepoint counters around the timed calls, and selected a variant per case. Every result was checked.
Figures are per rank and call, averaged over the ranks. CPU times are medians of 3 alternating runs, with the range in parentheses.
Profiles are from `perf record -e cpu-clock` and include each case's first call, with its page faults.

CPU time is the total work. It predicts the time of 400 workers on 32 cores, but not the latency with a core per rank. Lockstep slept
when idle. Open MPI polls, so only its counts are comparable. Equal code took twice the CPU time under a different load.

The limit is the CPU time of plain `send` and `recv` over loopback TCP, in 8 processes that each own both ends and so never sleep: 4.5 us
for a small message, 6.9 us for 40 kB, 7.9 us for 64 kB and 3.5 ms for 14 MB. It ran alternately with the 8-worker cases.

## Between workers: counts and profiles

8 workers of one rank, before any change. Sends are system calls, one per message unless a socket is full.

| Case | Steps | Sends | Open MPI 4.1's sends | All system calls | CPU, us | Limit, us | Kernel's share | Socket copies |
|---|---|---|---|---|---|---|---|---|
| All-to-all, 8 B | 1 | 7 | 7 | 14.6 | 63 | 13.5 (3 messages) | 81% | |
| Skewed all-to-all, 8 B | 3 + 1 | 13 | 7 | 25.9 | 103 | 32 (7 messages) | 79% | |
| Skewed all-to-all, 1 MB | 3 + 1 | 13 | 9.6 | 33.8 | 190 | 48 (7 of about 40 kB) | 80% | 14% |
| Reduce-scatter, 8 B | 3 | 3 | 3 | 7.8 | 33 | 7.9 (1.75 messages) | 81% | |
| Broadcast, 8 B | 3 | 0.9 | 0.9 | 1.3 | 4 | 3.9 | 81% | |
| Reduce, 8 B | 3 | 0.9 | 0.9 | 1.4 | 3 | 3.9 | 70% | |
| Allreduce, 64 kB | 3 | 3 | 6 | 11.0 | 64 | 24 | 77% | 14% |
| Scatter, blocks of 40 kB | 1 | 0.9 | 0.9 | 3.3 | 19 | 6.0 | 77% | |
| Scatter, 16 MB | 1 | 0.9 | 3.5 | 15.1 | 514 | 440 | 82% | 25% |
| Allgather, 16 MB | 3 | 3.9 | 12.9 | 24.2 | 3,710 | 3,500 | 96% | 28% |
| All-to-all, 16 MB | 1 | 7 | 28 | 33.5 | 3,580 | 3,500 | 97% | 35% |

- **Small cases cost what their messages cost,** 8 to 11 us each when the receiver must be woken. The profiles are flat across the TCP
  stack. In the 8 B all-to-alls and reduce-scatter, the largest symbols are `finish_task_switch` and `_raw_spin_unlock_irqrestore`,
  together 13% to 21%. Consecutive broadcasts and reduces share packets and reads, so they can pass the limit.
- **Large cases are at 85% to 98% of the limit.** An allgather or all-to-all copies a remote byte only into and out of a socket, so
  twice the speed is not possible over TCP. A scatter's receiver copies a third time, from the node buffer; `memcpy` is 13% of its profile.
- **The cause of the worst cells is invisible with 8 workers,** because Open MPI changes its schedules with the rank count. With 32
  workers and 8 B, it sent 5 messages against our 31 in an all-to-all, 31 against 41 in a skewed one, and 1.9 against 5 in a reduce-scatter.

## Between workers: remedies

Each row is one change alone. CPU time in microseconds; compare only within a row.

| Change | Case | Workers | Sends | Before | After | Kept |
|---|---|---|---|---|---|---|
| Bruck's schedule | All-to-all, blocks of 4 B | 8 | 7 to 3 | 63 (58-63) | 36 (29-36) | Yes |
| | | 32 | 31 to 5 | 643 (634-774) | 221 (197-247) | Yes |
| | Blocks of 256 B | 32 | | 869 (778-877) | 318 (281-357) | Yes |
| | Blocks of 2 kB | 32 | | 861 (812-863) | 396 (392-410) | No |
| One allreduce of the sizes instead of two | Skewed all-to-all, 8 B | 8 | 13 to 10 | 103 (97-112) | 77 (77-81) | Yes |
| | | 32 | 41 to 36 | 995 (483-1,010) | 753 (427-946) | Yes |
| | 1 MB | 8 | 13 to 10 | 190 (179-221) | 142 (140-188) | Yes |
| Reduce, then scatter, over trees | Reduce-scatter, 8 B | 8 | 3 to 1.8 | 33 (33-40) | 22 (21-22) | No |
| | | 40 | | 177 (161-195) | 67 (43-76) | Yes |
| | 16 kB | 40 | | 172 (124-175) | 56 (54-71) | Yes |
| The root sends to every rank | Broadcast, 8 B | 8 | 0.9 | 4 (3-5) | 9 (7-12) | No |
| Receive into the output | Scatter, blocks of 40 kB | 8 | 0.9 | 19 (16-20) | 15 (12-16) | No |
| | 16 MB | 8 | 0.9 | 514 (489-569) | 468 (449-489) | No |
| Binomial tree | Scatter, blocks of 40 kB | 8 | 0.9 | 19 (16-20) | 21 (18-25) | No |
| Ring | Allgather, 16 MB | 8 | 3.9 to 7.5 | 3,710 (3,560-4,710) | 4,200 (3,980-4,440) | No |
| Ring with segments of 256 KiB | | 8 | 3.9 to 56 | 3,710 (3,560-4,710) | 4,910 (4,600-5,310) | No |
| One peer at a time | All-to-all, 16 MB | 8 | 7 | 3,580 (3,260-3,970) | 4,230 (3,920-4,450) | No |
| | Skewed, 1 MB | 8 | 13 | 190 (179-221) | 169 (164-239) | No |

- **Bruck's schedule** applies to one-rank nodes on one host. Between machines, a hop costs more than a message. It stops at 256 B
  because the forwarded bytes grow with the rank count, and it was not timed above 32 workers.
- **Two trees** double the hops, so they apply only above 32 ranks on one host, where the total work decides the time.
- **A skewed all-to-all still sends more messages than Open MPI.** Its allreduce selects the pass count, which bounds memory under skew.
- **Scatter into the output** needs a separate path for one-rank nodes, and its ranges touch those of the old code. With 400 workers the
  root sends 399 blocks of 40 kB on one core, which 8 workers cannot show; the limit above projects 2.8 ms, against the published 9.3 ms.
- **We expected segments to help the allgather,** by keeping forwarded blocks in the cache. They cost a third more here, where other
  processes also use the cache.
- **Not explained:** the published gaps of the large allgather and all-to-all with 32 workers, and of the broadcast and scatter with 400.
  Nothing new was tried for the 8 B reduce (0.95), which is at the limit, or for the 64 kB allreduce (0.91), whose schedules
  [were already compared](collective-schedules.md).

## Heap all-to-all within a node

8 ranks, 64 MB. Lockstep and Open MPI 4.1 both make 7 `process_vm_readv` calls per rank and copy each byte once. Lockstep makes 20
system calls in all, and has no page fault after the first call. Three alternating profiles:

| Library | CPU, ms | Kernel's copy | `follow_page_pte` |
|---|---|---|---|
| Lockstep | 9.6 (9.4-13.9) | 32-35% | 11-13% |
| Open MPI 4.1, with its polling | 13.5 (12.6-16.2) | 28-31% | 9-13% |
| Open MPI 5.0, with its polling | 14.6 (12.0-16.4) | 28-31% | 11-14% |

| Variant | CPU, ms | Share of the limit |
|---|---|---|
| Limit: `memcpy` of 64 MB in 8 processes | 4.8 (4.4-5.3) | |
| Current code | 11.0 (9.9-16.1) | 43% |
| A barrier before each block, so that a process has one reader at a time | 11.4 (9.9-12.9) | 42% |
| `memcpy` instead of non-temporal stores for the rank's own block | 11.0 (9.2-11.5) | 43% |
| Staging instead of `process_vm_readv` | 9.0 (8.2-11.0) | 53% |
| Current code, and the caller's buffers have `MADV_HUGEPAGE` | 5.1 (4.7-5.4) | 93% |
| Current code, shared buffers | 4.6 (4.0-5.0) | 102% |

**The distance from the limit comes from 4 KiB pages,** which the kernel pins and copies one at a time. Huge pages remove it. They are the
caller's choice, so the manual recommends them and the benchmark keeps default pages for all libraries. No change to the library gained
clearly: staging sleeps 54 times per call instead of twice, and with 4 ranks it lost, 17.0 against 12.8 ms.

**The published gap to Open MPI did not appear in CPU time or counts,** and its cause remains unknown. The variants give no support to
our two guesses, contention between readers and the non-temporal copy, but contention needs 8 ranks that run at once, which this machine
could not ensure.
