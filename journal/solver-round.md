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
