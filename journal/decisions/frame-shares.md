# Frame shares that follow each machine's speed

## Problem

With equal shares, the mean machine of `facility` computed for 7.2 s and the slowest for 13.2 s. On 25 machines the times were
7.0 s and 8.7 s. Once the rounds are pipelined, the slowest machine's total sets the time of the scan.

The calibration and the second division of the next sections were built first, and are deleted; commit cec181f has them.
[Borders](#borders-frames-that-two-nodes-hold) replaced both.

## Where the shares are applied

| Option | Outcome |
|---|---|
| Read unequal ranges of the input | Not built. Every attempt would make other requests and miss the [input cache](input-reuse.md), and rejected frames would count |
| Read equal ranges, then send the screened, compressed frames | Chosen. The reads are unchanged, shares are exact to one frame, and the same code serves later moves |

In a timeline of 100 machines this added about 0.16 s to the input phase: 27 ms for the counts, 38 ms of calibration, 25 to 37 ms
for the table of positions and 40 to 80 ms for the frames. A node also keeps its compressed frames, 13 KB each on `facility`.

## The shape of a share

Ranges of a Hilbert curve are often L-shaped, and a change of one share shifts all later ones. Recursive bisection gives rectangles.
Object tiles of a node, computed for 400 equal shares:

| Scan | Hilbert ranges: mean, maximum | Bisection |
|---|---|---|
| `host` | 164, 196 | 151, 168 |
| `facility` | 358, 403 | 323, 358 |

Each cut takes the direction, and in a nearly square area the axis, that leaves most frames on their side.

Nodes on one host are not timed. If they are bound to cores, a node's weight is the inverse of its core's node count, because
cores with 12 nodes [waited for those with 13](solver-round.md). Neither this nor the smaller regions has been timed by itself.

## Calibration does not balance well

Each computing rank runs the kernel on one synthetic frame for 30 ms, and the node adds the ranks' medians of five samples.
I expected this to remove most of the imbalance. It does not: on 100 machines the slowest node still took 1.37 to 1.43 times the mean.
No run with equal shares was made on those machines, so **the gain of the calibration is not shown**.

The remainder is persistent. Outside their waits, the slowest nodes spent 27 to 30 ms a round throughout, the mean 21 ms and the
fastest 13 ms. The cause is unknown. The synthetic frame stays in the cache, the network is idle during the measurement, and 30 ms is
short: even the ranking from 10 real rounds is unreliable, as the next table shows. Timing the workers during the scan remains to be tried.

## Dividing again during the rounds

All nodes learn each other's frame times from the probe's allreduce, so they reach the same decision without a message. The gang stops
after a checkpoint, moves the frames, passes the checkpoint to the new owners with one region allreduce, and resumes from it. That reuses
the restore code, but repeats the whole set-up. From the phases of the same timeline, a move should cost about 0.9 s at 100 machines.

That timeline was replayed with one division between rounds 20 and 90. The slowest node's mean for the remaining rounds, 30 ms without one:

| Speeds from the last | Projected ms a round |
|---|---|
| 10 rounds | 25 to 31 |
| 20 rounds | 25 to 31 |
| 40 rounds | 26 to 28 |
| 60 rounds | 25 to 29 |

So my first rule, which reacted to 10 rounds, would have chased noise, and an ordinary imbalance saves about what the move costs.
The rule now takes shares from 2 or 4 checkpoint intervals and scores them on the following 2 or 4. It moves if the saving exceeds 1.2
times the cost of 0.4 s and 20 rounds, and that factor doubles after each move. A cheaper set-up would make smaller gains worthwhile.

Seconds in single runs on a machine with a load of 25 to 58 on 8 cores. Two runs that made no move differed by 4 s, so only the
direction is meaningful. In the first four rows, sleeps in a signal handler halved the speed of one of four threads,
in steps that were too coarse for the calibration.

| Slow node | Equal shares | Calibration | And moves |
|---|---|---|---|
| From the start | 29.0 | 28.4 | 28.4 |
| From the start | 25.3 | 26.3 | 22.8 |
| From the start | 22.5 | 23.9 | 22.1 |
| After 2 s | 25.6 | 33.1 | 26.3 |
| One of three real workers, stopped for 80% of the time | | 34.5, without checkpoints | 30.3, 26.9 |

The runs on real workers gave the same image hash. Moves have not been measured on separate machines.

## Borders: frames that two nodes hold

On 404 machines the second division cost 0.96 s, and the slowest machine still computed for 7.5 to 8.4 s against a mean of 5.8 s.
The timeline of 100 machines shows why. The machines take 14 to 30 ms a round, and one of them moved from 1.0 to 1.5 times the mean and back to
1.2 within the scan. No division that is made once or twice can follow that.

| Option | Outcome |
|---|---|
| A cheaper second division | Not built. Every move changes the regions, and so needs a new plan, new weights and a transfer of the state |
| Move frames in the background | Not built, for the same reason |
| Let each node read the input partitions around its share | Not built. The partitions do not align with the object's tiles, so regions would grow by 20% by arithmetic, and the few holders would send 55% more |
| Copy the frames near each edge to the neighbour during the first exchange | Chosen |

A frame is twice as wide as a `facility` share, so the regions of neighbours already overlap almost wholly, and a copied frame adds few tiles. Either node can
then process it. The sums are integers, so the image keeps its bits. All nodes get each other's times with the probe's sum, and compute the same new split of
every border without a message. Nothing stops and no data moves.

I replayed the timeline's busy times before building it, with ideal shares between two bounds. The table has the projected seconds of 296 rounds, whose mean is 6.26 s.
The estimate is a moving average with a weight of 0.25 for each 4 rounds, and is used 8 rounds late.

| Bounds of a share | Slowest node | Sum of the slowest node of every 4 rounds |
|---|---|---|
| Fixed, from the calibration | 9.00 | 10.01 |
| 80% to 120% | 7.33 | 8.59 |
| 66% to 134% | 6.39 | 8.36 |
| Unbounded | 6.32 | 8.35 |

Weights of 0.1 and 0.5 gave the same to 0.05 s, and 1 was 0.35 s worse. What remains is noise that no estimate predicts.

A node borrows frames within a margin of its rectangle, which ends at a tile boundary where it can. Computed for the positions of `facility`, with 364 frames and 325 tiles in a mean share:

| Margin, of the longer side | Tiles | Frames that a node can give away: minimum, 5th percentile, median |
|---|---|---|
| 1/6 (chosen) | 356 | 73, 136, 190 |
| 1/7 | 350 | 48, 121, 173 |
| 1/8 | 347 | 46, 102, 155 |

I had expected the tile rounding to make the margin almost free. It costs 10% more tiles, and half as much memory again for pixels. The compressed frames are no longer kept.

Measured in seconds on one cluster of 100 machines, with seed 404 and two runs each. The later commit also has other changes, including one to the kernel.

| Commit | Mean node's frames | Slowest node's | Sum of each interval's slowest | Rounds | Second division |
|---|---|---|---|---|---|
| e464229 | 5.74, 5.74 | 7.64, 7.71 | 8.84, 8.61 | 9.82, 10.05 | 0.77, none |
| 95e551c | 5.64, 5.64 | 6.19, 6.11 | 7.58, 7.78 | 8.75, 8.33 | |

The slowest node fell from 1.34 to 1.09 times the mean. The old run that divided again was no better balanced than the one that did not.

Every node computes the whole division. For 150,000 frames and 400 nodes that takes 10 ms of CPU time, or 17 ms with `std::nth_element`, and the borders 6 ms.

Limits:

- A machine that is more than about twice as slow as its neighbours stays the slowest. [Straggler replacement](worker-health.md) handles it.
- A refined position exists only on the node that processes its frame, so the splits are frozen when the refinement begins at round 20. An attempt that restores a later round has equal shares.
- Nodes on one host and users' own solvers get no borders.
