# Passing frames to a neighbour within a round

## Problem

On 400 machines the rounds took 10.1 s, the mean machine's frames 5.8 s, and the first node waited 2.4 s for the probe's sum. I set out to
shorten that allreduce and the CPU time outside the kernel. Timelines refuted both. A round spends 0.2 ms on the merge and about 0.3 ms on the
update, against 18 ms of frames. The wait for the probe is a wait for the slowest machine.

[Shares that follow the speeds](frame-shares.md) then equalized the machines' totals: 6.1 s for the slowest of 100, 5.6 s for the mean. The
rounds still took 8.3 to 8.8 s. A machine's time for one round lies between 0.79 and 1.22 times its median (5th and 90th percentile), and above
1.6 in one round of 100. A sum waits for about 50 machines, so most rounds meet such a delay. The median round took 24.5 ms, of which 19.7 were work.

## A model to choose with

I replayed the busy times of a 100-machine timeline, in four shifted copies, on a grid of 20 x 20 nodes with two hops of 5 ms for each sum.
The model gives 10.25 s for the scan's measured 10.4 s. These are **projections**, in seconds:

| Option | Pipelined | Synchronous |
|---|---|---|
| Fixed shares | 10.25 | 14.8 |
| Fixed shares, probe delay 7 instead of 3 | 10.24 | |
| Fixed shares, hops of 2 ms | 10.20 | 13.0 |
| Shares from the probe's sums, which act about 7 rounds late | 8.20 | 13.0 |
| The same with an object delay of 2 | 7.56 | |
| Pairs adjust their border in each round, from speeds sent with the object's sums | 7.84 | 12.8 |
| The same, also from the time that each node waited | 7.87 or more | |
| Shares from the probe's sums; a late node offloads frames, announced with the object's sums | 7.39 | |
| The same with a message of its own, at the start of the round | 7.07 | 13.0 |
| After **a quarter** of the round | **6.93** | 12.2 |
| After **half** of the round | 7.10 | **11.6** |

The model charges nothing for messages or for the second barrier. It also assumes that a machine keeps its speed when it idles less, which is false
for hardware threads of one core.

## The protocol

A request from an idle node would cost a round trip when time is shortest. Instead the late node decides alone, and needs no common clock. Both ends of a
border send one message at the same point of their pass. If the neighbour's message has already been there for 5 ms, this node is 5 ms late. It claims
frames of that border as its own ranks do, and lists them in its message. The receiver processes them after its own. Each end gives only frames that it
would otherwise process, so crossing messages are harmless, and integer sums keep the bits. This changes the engine's use, not the method.

- The engine gained `Request::is_complete`, to see an arrival without waiting for it.
- A node's other ranks first waited for the messages in the solver's own barrier. There they count as user code, so a neighbour that waited 5 s for
  a commit would have caused a stall timeout. I found this by reading; they now wait in `node_barrier`.
- Refined positions are not offloaded, because a frame's correction would have to travel with it.

## Measurement

`facility` on 40 machines, pipelined, in three alternating runs with equal bits. The two commits also differ in other ways. Seconds:

| | Rounds | First node's waits | Mean node's frames |
|---|---|---|---|
| Without (95e551c) | 7.12, 7.60, 8.05 | 1.18, 1.49, 2.15 | 5.63, 5.64, 5.57 |
| With (0f1d105) | 7.59, 7.08, 7.84 | 1.32, 0.91, 1.63 | 5.91, 5.71, 5.78 |

The waits fall by 0.3 s and the frames take 0.2 s longer, so **the net gain of 0.1 s is within the noise**, and far below the projection. The model omits exactly that
cost. It also describes 400 machines, whose rounds lose 2 s to waits; these 40 lost about 1.6 s, and no run compares the two at a larger size or with synchronous rounds. It stays
because its worst run is the better one and the waits grow with the gang. If a comparison on 100 or more machines shows no gain, delete it.

## What remains

Two timelines of 100 machines, without offloading, had these losses besides the ordinary variation. Offloading cannot remove them.

- Three stalls of 200 to 370 ms in which no node was busy, 0.8 s in all. I suspect the network's tunnel; no counter was read.
- Periods of 5 to 20 rounds in which a few machines were two or more times as slow, about 0.9 s. A node can give away only about 40% of its frames.

In synchronous rounds on 20 machines, the shortest exchange of a round took a median of 7.5 ms, against 2.5 ms for its two hops. That alone is 2.3 s a scan.
BBR's pacing may be a part of it; CUBIC was not tried.
