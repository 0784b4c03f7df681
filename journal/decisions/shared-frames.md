# Shared frames

## Problem

At full size the cores were idle for half of the rounds, because 2% to 6% of the machines have less than half of their CPU time at any moment and every round waited for
them. With [borders](frame-shares.md) a node could give away at most half of its frames, [offloading](frame-offloading.md) waited for its message in every round, and it kept its tiles and
tree positions. This entry replaces both. [Counted sums](counted-sums.md) and [work balancing](work-balancing.md) describe the engine's side, and
[the runs on machines](shared-frames-on-machines.md) what a real network adds.

In the three recorded traces of 399 machines, most slowness lasts for seconds. A machine falls from over 90% to under 50% within 0.2 s about once in 10 s, and to under 70% about once a second.

## How a frame's terms enter a sum exactly once

A `facility` node has 375 frames of 256 x 256 on 128 x 128 positions. Its terms cover 384 x 384 pixels, at about 1.5 bytes each. These are counts, not timings.

| Option | Terms sent per round | Outcome |
|---|---|---|
| Each fixed group of frames is sent by itself, and an owner takes the first copy | 4 x 320 x 320 pixels: 2.8 times | Not built |
| A node's merged terms, or else its pieces from idle holders; each owner picks one cover | 1, and 0.7 for each piece that is repeated | Not built. Owners pick different covers, so the probe's tree, the errors and the positions each need the same logic. It helps only if the late node owns no tile and relays nothing |
| Owners hold the object and send its values, so that no node has state to catch up on | The results grow from 1.75 to 8 bytes a pixel | Not built |
| **A late node sends a list of frames to another holder. Each tile is complete when its frames are counted** | 1, and one more batch if the holder has already sent its own | Chosen |

The list is a token: nobody answers it, no frame is computed twice, and the exchange needs no assignment. It requires that the late node runs now and then. A machine that
is frozen for 0.5 s still delays the gang by that time, as it would through its tiles.

The receiver may already be in the next round. Refusing would need an answer, so each node keeps the object, the probe and the corrections of the last `object_delay` + 1 rounds
(`RoundViews`). It cannot be further ahead, because its own sum lacks those frames. For the same reason its part of the probe's sum is complete only when that round's object sum is, so the probe's sum
starts then, two hops later than before. If the probe's delay is no longer than the object's, probe rounds hand off nothing.

The speeds travel with the probe's sum. A table in every round would react three rounds sooner, but handoffs cover that time without a message in the normal case.

## Holders

Each share is cut into 4 x 4 parts, and each part gets the three nearest other nodes that have the memory and the area for it. That needs no regular grid, so edges and spirals have four holders too.
Computed with `plan_holders` on synthetic positions:

| Scan | Tiles of a node's own frames | With its borrowed ones: mean, maximum | Holders of a frame | Frames with one holder | Nodes that share frames with a node |
|---|---|---|---|---|---|
| `facility`, 400 nodes, halving the nodes at each cut | 323 | 642, 777 | 4 | 0 | 11.2 |
| The same, **cutting between columns of a grid of squares** | 312 | 564, 744 | 4 | 0 | 8.0 |
| 404 nodes | 317 | 585, 736 | 4 | 0 | 8.8 |
| `pinned` | 311 | 610, 806 | 4 | 0 | 8.2 |
| Spiral, 400 nodes | 294 | 563, 1,032 | 4 | 0 | 11.7 |
| The positions of `small` on 2 machines | 899 | 1,540 | 2 | 0 | 1 |
| The same on 4 | 524 | 778, 792 | 1.7 | 46% | 3 |
| 37,500 frames on 12,000 x 12,000 positions, 100 nodes | 4,212 | 6,314, 7,168 | 1.7 | 48% | 6.8 |

Borders had 356 tiles on `facility`. I had expected the old bisection to be near the regular grid's 561, but its bricks do not meet at corners. The plan takes 30 ms on each of 400 nodes, of which 13 are the bisection.

- **Sparse scans.** A node receives and updates its whole region in each round. A follower on `pinned` needed about 3 ms of CPU time for that, or 10 ns a pixel, against 5 ns for a frame's pixel. Borrowed frames may therefore
  add 1.5% of the pixels of a node's own frames, and always an eighth of its side. Where a pixel lies under fewer than about 200 frames, a slow node keeps the centre of its share.
- **Memory.** A borrowed frame stays compressed, at a tenth of its size, until it is first computed. `pinned` peaked at 6.3 to 6.8 GB for the whole cluster. The bound is read from `MemAvailable`, so it does not see a cgroup's limit.
- **Neighbours.** Shares get their nodes with a stride of 0.38 times the node count, so that no 10% of consecutive nodes hold all copies of a frame. Nearly all frames then cross the network once more.
- The owners' shares still follow the nodes' core counts. On one host that is the only balancing, and it gives the nodes on a core with 12 more frames than those on one with 13.

## The node's ranks

The ranks used to run the same loop and meet in barriers, each of which cost a starved machine a time slice. Now the first rank drives the round, and the others claim items of one job at a time. A job waits only for a rank that has claimed an item.
The first rank sends a round's terms after it has started the next round's frames, and copies checkpoints while the others compute.

## Results on `pinned`

A quiet 32-core host with AVX2, in seconds from scan to image. The old rules ran on another such host a few minutes earlier, so these are single runs that did not alternate. All versions gave the same bits for a seed.

| Seed, trace | Borders and offloading | Prediction alone | Handoffs alone | Both |
|---|---|---|---|---|
| 901, none | 41.7 | | | 41.1, with a `frame_time_share` of 0.897 |
| 901, first | 83.0 | 73.4, with a restart for a straggler | 48.3 | 48.1 |
| 902, second | 58.4 | | | 49.2 |
| 903, third | 54.1, with such a restart | | | 47.0 |

The first trace grants its 27 machines 85% of their time on average. I had expected prediction to carry the gain and handoffs to matter only for sudden faults, as did a replay in which a node's time varied by
12% a round. But speeds change within a round of 130 ms, and prediction is five to seven rounds late. Handoffs alone moved 29% of all frames, both together 16%, and 11% moved without any trace. Prediction stays, because only it moves a node's roles,
and each late batch costs messages.

| Where the time goes: seed 901, seconds | No trace | First trace |
|---|---|---|
| Frames' CPU time, per core | 36.9 | 34.5 |
| The rest of the mean node's frames, mostly time that it was denied | 0.5 | 5.5 |
| Sums, updates and checkpoints; with the trace also the followers' idle time | 2.7 | 6.2 |
| The first node's waits | 0.05 | 0.3 |
| Before the first round; after the last | 0.7; 0.3 | 1.1; 0.4 |

## What the first run on machines showed

One-core nodes with bursts of 3 ms hid three defects, which timelines of 25 four-core machines showed.

| Observation | Cause | Change |
|---|---|---|
| All nodes idled for 100 to 300 ms while a starved one computed frames that it had been handed | With few frames it looked like the earliest holder, and it could not hand them on | Only fast nodes get handoffs, and may pass them on |
| Starved nodes kept returning to work | Such a machine runs one thread, or a short burst, at full speed. I had timed single frames, and a follower's on one rank | The speed is the duration of the whole job, and a node without frames runs a whole share on all ranks |
| 1.2 to 2 ms of each round lay between two runs of frames on healthy nodes | Each attempt to hand off waited for the frames in progress | Unclaimed frames are taken out and put back without a wait |

With these changes, five pairs on 25 starved machines took 10.2 to 11.8 s, against 19.6 to 25.4 s with the old rules. In one of their timelines, the gaps between runs of frames had fallen to 0.03 ms a round.

## Other scans

`pinned --scale 0.32` on a shared host, with 100 rounds and the third trace, whose two slowest rows then hit 2 of only 8 nodes. Single runs, with equal bits: the spiral took 9.6 s without the trace and 11.3 s with it,
and the wide probe 9.9 and 13.2 s.

**`host` is slower.** `--scale 0.1` on four cores, beside 9bbc7da on four others of a shared host, took 3% to 7% longer in four pairs (17.3 to 17.9 s against 16.4 to 17.2 s), and up to 19% in pairs that were disturbed. It shares no frames, and
other changes came between the two versions. Of about 3,000 more profile samples in 25,000, some 1,900 were in the frame kernel and 450 in the exchange's copies. I suspected cold arrays, because the terms had their own, and moved them back into the array of their sums.
That is safe, since a tile's result follows its last frame, and saves 16 bytes a pixel, but **it gained no measurable time**. The context switches are equal.
Two pairs each, with the cores swapped, gave 16.9 s for 9bbc7da against 17.3 s for ba9b684, which precedes shared frames, and 15.0 s for that commit against 15.6 s for e10fdf4. The choice of cores changed a time by more
than that, so the cause is not found. It needs alternating runs at full size on a quiet host.

## A node that cannot follow

A follower gets each sum and repeats the update, so it needs no catch-up while its link carries 20 MB/s. Otherwise it lags, and its late votes would stop the gang after four checkpoints. After about 20 rounds it is detached for the rest of the attempt:
it is sent nothing, and only votes. That loses one node's share, so a return through a snapshot was not built. Node 0 is never detached, because it writes the shared state, the progress and the summary; straggler replacement still covers it.

- Checkpoints, previews and the result take each tile, and each group's refined positions, from a holder that works. This removed the election of tile owners.
- A node's errors of past rounds were the last thing that only it knew. They are summed when it becomes a follower, and the gang waits for that sum before it detaches a node.
- A refined position goes to the other holders as a message, and is awaited with the round's object sum. A checkpoint stores positions by group, and a restore reads only the groups of nearby owners.

With 9 machines in network namespaces, one of which was limited to 20 Mbit/s in round 35, the rounds stalled for about 1.5 s. The node was a follower for 32 rounds and then detached, in one attempt with the same bits.
The goal is 0.5 s. What remains is the five to seven rounds in which the others wait for its terms and tiles before its report takes effect.

## What stands in the way

- The sums of a region of 1.8 times the tiles cost about 2% of the cores on the test machines.
- The set-up sends four copies of each frame, and waits for the slowest receiver: 0.4 s more on those machines. Loading during the scan would hide it.
- The first 25 rounds on those machines took 49 ms each, and the later ones 31. The first speeds take effect in round 6; the scan could supply them earlier.
- A rank that loses its CPU within a frame delays its node's merge. Its accumulator cannot be merged while it may still write.
- Frames received for an earlier round are not handed on.

For a retry that keeps the layout, `HolderPlan` depends only on the positions and the nodes' capacities, and a lost node is one that starts as detached. `WorkBalancer` cannot start so yet, and
the input's exchange still needs all positions at once.

## The comparison at 4f6ada8

[The manual](../../docs/performance/scan.md#separate-machines-on-one-host) has three alternating runs of `pinned`, with and without traces, and of `host`.

- Without a trace, `pinned` fell from 40.5 to 34.9 s in the median. The earlier version took 41.1 s on another host; I have not isolated which later change gained that.
- The traces cost a factor of 1.06 to 1.49, where the single runs above had suggested 1.17. The runs with a trace take about as long as those on average, so it is the baseline that moved. They need no restart, where the old rules needed two in two of three runs.
- `host` lost 0.3, 3.1 and 2.5 s. Rank 0's `compute` rose from 17.3 to 18.5 s to 19.8 to 21.9 s, and its `checkpoint` from 0.45 to 1.0 s to 1.1 s. One known part is the 3% that the kernel lost at a side of 128.
