# The cost of a round

`pipelined-rounds.md` continues this entry.

## Rooflines

- `host`: 18,400 used frames x 300 rounds x 68 us on 32 cores is 12 s, if every virtual CPU were as fast as one alone. With all
  of them busy a frame takes nearly twice as long, which suggests that they are hardware threads of 16 cores.
- `facility` (a projection): 365 frames x 321 us on 4 cores is 29 ms a round, or 9 s. The unpacked 3.4 MB a round would add
  5 to 13 s at 80 to 190 MB/s; see `integer-packing.md`.

## First design

A rank of `host` has 6 frames. A private gradient array per rank would cost more to clear and merge than those frames.
So a node has one copy of the state and only as many accumulators as it can use: at most one per core and per 16
frames. The ranks that wake first take them and steal frames from each other. Integer sums make the result independent of
which rank took which frame. The weights are exchanged only when the probe has changed: in 7 of 300 rounds for a simulated scan.

## What made the first run slow

The first complete `host` scan took 78 s; after the changes below it took 51 to 53 s.

- The benchmark did not pass its initial probe, so the solver searched the defocus: 18.6 s.
- The collectives were never told how many ranks share the host, so 3,200 ranks polled on 32 cores. At 128 ranks on
  8 cores, sleeping took the ranks' CPU time from 57 s to 39 s.
- Packing came in the same interval. Its effect on one host was not separated from the noise of a shared machine.

## Attempts that gained nothing

Scan to image in seconds on 32 virtual CPUs with AVX-512, without background load. Single runs.

| Variant | Quarter scale | Quarter scale, no checkpoints | Full scale, no checkpoints |
|---|---|---|---|
| Default | 10.2 | 9.1 | 35.9 (with a profiler) |
| One accumulator per node | 10.8 | 9.3 | |
| `SCHED_BATCH` for ranks | 11.3 | 9.0 | |
| A node's ranks pinned to 8 or 4 cores | 10.7 | 9.0 | |
| All three | 9.9 | 9.0 | 33.3 |

I had expected cold accumulators and wake-up preemption to matter; a node has about 38 context switches a round.
The profile at full scale is 33% frame kernel, 18% the ranks' time in Linux (the largest items are wake-ups), 19% other
code of the ranks and 19% idle.

## Fixed roles for a node's ranks

A profile of 400 ranks on 8 cores gave 46% of the ranks' time to the frame kernel, 15% to moving sums (merge, tile copies,
packing, update) and most of the rest to Linux. Reading the round's code explained the wake-ups:

- All 8 ranks woke when the region allreduce ended, competed for 20 small update items, and slept again on the latch.
- Each start of an allreduce woke a background thread, although the caller went straight into its wait.
- Two ranks shared 46 frames on a host with 12 nodes per core, and a third rank then read their cold sums.

Now a node has one computing rank per core of its share of the host, and the last of them also executes the region
allreduce. The first rank executes the probe's allreduce in its own thread, and the others sleep once a round. Tiles are
copied by an inline loop instead of 32 calls of `memcpy`, and the updates use AVX2.

The rounds of `host` went from 52.8 to 42.5 s (AVX2 only, background load and checkpoints, one run each). That host withheld
169 CPU-seconds during the pair, so the size of the gain is uncertain. On 128 ranks the ranks' CPU time fell by 16%. The parts
were not timed separately.

## The idle time

With 159 runnable processes, 19% of the CPU time was still idle. I suspected the 18 sequential hops of the probe's tree, each of
which waits in a run queue, and expected short time slices for the ranks that only communicate to cure it. One `host` scan of 1,500
rounds switched the ranks' scheduling every 30 rounds. Milliseconds per round in two passes, and the idle share:

| Policy | Unbound | Node on 8 cores | On 2 cores | On 1 core | On 1 core, neighbours apart |
|---|---|---|---|---|---|
| Default | 146, 128 (18%) | 130, 140 (19%) | 138, 131 (19%) | **122, 116 (7%)** | 120, 117 (8%) |
| `SCHED_BATCH` | 129, 140 (19%) | 125, 130 (19%) | 132, 133 (19%) | 115, 123 (11%) | 113, 125 (11%) |
| Slices of 10 ms to compute, 0.2 ms for the others | 139, 136 (19%) | 132, 135 (19%) | 133, 145 (21%) | 120, 123 (8%) | 122, 141 (12%) |
| Both | 132, 130 (20%) | 129, 128 (19%) | 125, 124 (18%) | 115, 115 (9%) | 115, 118 (9%) |
| Slices of 20 ms for all | 125, 133 (18%) | 132 (20%) | 122 (20%) | 112, 121 (12%) | 122, 126 (10%) |

The guess was wrong: no policy matters. The idle time appears as soon as Linux has any choice of core, even between two, so
it comes from this kernel's placement of tasks and not from the solver's dependencies. Another kernel may behave differently.
The earlier attempt had tried 8 and 4 cores, but not 1. Binding gains 11% over all rows. About 4 points of the remaining idle
time are the cores with 12 nodes waiting for those with 13. That loss grows with fewer nodes per core, so binding starts at 8.
A bound node cannot leave a core that another program also uses; that case was not measured.

## Overlap of the object's allreduce

Frames that touch a shared tile go first, and the interior frames run during the exchange. The sums are integers, so the bits
do not change. Splitting the pass exposed three races, all caught by the reproducibility tests or their hang:

- The update waited for the region allreduce, which no longer implies that the node has finished its frames.
- The latch compared its count for equality. A slow rank missed its value once the others could enter the next pass.
- A rank without a boundary frame could finish the interior and merge it while another rank was still in a boundary frame.

With 4 ms added to each hop, the overlap alone shortened the rounds of `small` by 18% to 21% in three alternating pairs, and the
wait for the object by 9 to 16 ms a round. Without added delay it gained 13% to 26%, because the host was contended and the
interior frames also absorb the neighbours' jitter.

By their geometry, about 40% of the frames of `small` are interior. A node of `host` or `facility` has none, so there only the
probe's allreduce overlaps. `solver-step-rule.md` says why a stale object gradient is not used instead.

## What remains on `facility`

One warm scan on 400 machines after all of the above, with the nearest tile owner (`region-owners.md`):

| Seconds in 300 rounds | |
|---|---|
| All rounds; 27.6 on an earlier cluster before these changes | 26.3 |
| Frames of the mean node | 7.7 |
| Frames of the slowest node | 12.1 |
| Frames of each round's slowest node | 14.8 |
| First node's wait for the object, which includes its slower neighbours | 9.3 |
| Its further wait for the previous round's probe | 7.8 |

The two clusters differ, so no gain is shown. The wait for the probe was 0 on 4 machines, and I had not expected it: at 400 that
allreduce, with its wait for the slowest node, often outlasts a whole round. Two changes are left to try:

- Apply the probe's step two rounds late. That could save up to 7.8 s, but it needs a shorter step and a second pending sum in checkpoints.
- Give slow machines fewer frames, for up to 4.4 s. Shares that follow measured speeds would change between attempts, and
  surviving workers could then no longer reuse their input.

## Where the CPU time of `host` goes

These are milliseconds per round on each of 32 virtual CPUs (Zen 3), after the kernel's third design and the changes below. The ranks' parts are
their threads' CPU time, from timers in an experimental build. The rest comes from `/proc/stat`. The goal of 20 s allows 62 ms.

| Work | Milliseconds | Seconds in 300 rounds |
|---|---|---|
| Frames; the kernel's benchmark predicts 44 | 47 | 14.1 |
| Allreduces: packing, TCP and wake-ups; Linux has 5.5 of the ranks' time | 10 | 2.9 |
| Updates of the object and the probe | 3 | 0.9 |
| Checkpoints, previews and reports in the computing ranks | 2 | 0.6 |
| All other processes | 15 | 4.5 |
| Idle | 5 | 1.5 |
| Total | 82 | 24.5 |

A `perf` profile at 9% of the size, scaled by the worker count, divides the other processes into the workers' control threads (44%), their storage
threads (23%), the background tasks (21%), the coordinator and etcd (9%) and the 2,800 idle ranks (3%). An idle worker uses 1 ms of CPU time a second and a worker of the
gang 2.8 ms, with a flat profile. Without background load and checkpoints, the rounds took 24.6 s instead of 28.0 before these changes.

Each gain is the `perf` samples of the affected functions, in one pair of runs at 9% of the size in which the ranks had 4,500 samples. The image has the same bits.

| Change | Before | After |
|---|---|---|
| Few nodes own large areas (`region-owners.md`): `sendmsg` and `recvmsg` | 394 | 308 |
| Packing compiled for each bit width; that file's code is now 0.15 MB | 298 | 176 |
| The object's update prefetches its next row | 170 | 145 |
| The checkpoint's conversions are vectorized: the slowest of three formats | 20 | under 11 |

The following changes gained nothing. One scan switched between them every 40 rounds, and each figure is the milliseconds of one period's mean round.

| Change | Without | With |
|---|---|---|
| `SCHED_BATCH` with slices of 20 ms | 87, 85, 83 | 89, 80, 87 |
| No polling between frames | 87, 85, 83 | 87, 92, 88 |
| A tree of radix 20 instead of 2 for the probe, and a fifth of the polls | 83, 83, 84 | 81, 84, 81 |
| The same with `SCHED_BATCH` | 83, 83, 84 | 81, 85, 82 |
| Pages of 2 MiB for frames and state; CPU time of the frames | 48.0, 48.1, 47.4 | 47.9, 47.6, 48.0 |

Rank 0 waits 4 to 5 s for the probe's sums, so I had expected the flatter tree to remove the idle time. But other nodes use the core during that wait.

Giving frames to only one node per core would remove most of the allreduces and updates, and probably reach the goal. It was not built, because `host`
stands in for 400 machines and would then measure 32.

## Spinning on a shared host

The two computing ranks of a node of `small` slept at once when one waited for the other, several times a round. One scan switched between four
variants every 40 rounds. Its virtual CPUs waited for their host for 15% of the time, which probably exaggerates the cost of a wake-up.

| Variant | Median of 8 periods, ms a round |
|---|---|
| Sleep at once | 27.8 |
| **Spin for 0.2 ms first, as on a node with its own machine** | 26.2 |
| Bind each computing rank to one core | 26.1 |
| Both | 24.5 |

Binding was not kept. It would apply to every reconstruction on a workstation, where a rank could then not leave a core that another program uses.

## 300 rounds of `small` beside Open MPI, at release 0.1.0

`taskset -c 0-7 benchmarks/solver/compare_mpi.py`, reduced to these variants: three alternating runs each. Open MPI 4.1 runs
the same solver code with a dense allreduce, a copy of the state in each rank and no checkpoints. Rabenseifner's algorithm
had been the fastest of three in an earlier comparison. Lockstep's times include checkpoints. Every run checks its image.

| Variant | Placement | Median (s) | Maximum (s) |
|---|---|---|---|
| Lockstep, region allreduce | 4 nodes of 4 ranks | 6.62 | 6.67 |
| Open MPI, default algorithm | 4 nodes of 4 ranks | 13.77 | 13.97 |
| Open MPI, Rabenseifner | 4 nodes of 4 ranks | 13.44 | 17.53 |
| Open MPI, Rabenseifner | 1 node of 8 ranks, no TCP | 8.53 | 11.82 |

With the same placement Lockstep is 2.03 times as fast as tuned Open MPI. That meets the goal of 2 by less than the
variation between runs. Against Open MPI on one node the ratio is 1.3.
