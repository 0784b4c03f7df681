# Sums whose contributors and owners change

## Problem

At any moment 2% to 6% of 400 machines have less than half of their CPU time, and the cores were idle for half of the rounds. A node could give
away frames, but it kept its tiles and its position in the trees, because the planned region allreduce and the node allreduce fix both. They also
need every node in every call, in one order, and a send waits for its receiver. The new sums had to let any holder compute an item, take all duties from a slow node
without a collective, and never wait for it.

## What the traces allow

A NumPy model replayed three recorded scans round by round: 400 nodes, rounds of 22 ms with 12% of lognormal noise, an object delay of 1, and any node
able to take any frame. A node's share is the square of its lowest speed in the last 2 s. These are **projected** efficiencies.

| Rule | Scan 1 | 2 | 3 |
|---|---|---|---|
| New shares every 4 rounds, 7 rounds late | 0.83 | 0.87 | 0.88 |
| Every round, 3 or 4 rounds late | 0.85 | 0.88 | 0.88 |
| Every round, 2 rounds late | 0.83 | 0.86 | 0.87 |
| 3 rounds late, and ideal takeover after 1.5 rounds | 0.85 | 0.88 | 0.89 |
| 3 rounds late, and no share below 70% of the full speed | 0.79 | 0.85 | 0.86 |

I had expected the delay to dominate, because seven rounds at a quarter of the speed take 0.6 s. It does not: most slowdowns begin gradually, on machines that
were already doubtful. The shortest delay loses more to its global wait than it gains. So the speeds can travel with the probe's sum, a slow node should keep a small share,
and I concluded that takeover matters only for a sudden fault. That last conclusion was wrong: the model's takeover began far too late to absorb the noise of a round, which is
where [handoffs gain most](work-balancing.md).

## How an item enters a sum exactly once

| Option | Outcome |
|---|---|
| Plan the messages from each round's assignment | Not built. Every owner must know every change, so passing an item needs a handshake with them |
| Send the terms of fixed groups; an owner keeps the first copy | Not built. Four groups of a node cover 2.8 times its area, and the dense sum cannot drop a duplicate inside a tree. A duplicate gains nothing while the late node owns tiles |
| **Count the items of each tile** | Chosen. The exchange knows no assignment. An item passes to another holder with one message that nobody answers |

The count is a check only in one direction at a time. An item that is added twice can complete a tile before another item arrives; the error follows when that one does.
A machine that is wholly paused cannot pass on its items, so a pause still stops its neighbours.

## Who sums a tile

An owner used to be a contributor of the tile. Now the shared tiles are bisected into fixed cells of equal traffic, each with an ordered list of nodes, and the
roles select the first relay. An owner accumulates in its own buffer, so it need not hold the tile, and a change of roles moves whole cells and costs a scan of a few lists.
A tile that one node holds is never sent. Each cut takes the axis that divides fewer areas, which needs no assumption about the tiles' shape.

`counted_sums 20 FRAME MARGIN NODES_PER_OWNER 0 ...` counts a region sum of 400 nodes on a regular grid. The planned allreduce sent 31 messages on `facility` and 7.9 on `host`.

| Geometry | Nodes per owner | Messages of a node: mean, maximum | Tiles that it sends: mean, maximum |
|---|---|---|---|
| `facility`, with a margin of half a share | 1 | 34, 55 | 803, 1,337 |
| | **2** | 20, 47 | 798, 1,499 |
| | 4 | 13, 51 | 801, 2,587 |
| `facility` without a margin | 2 | 16, 34 | 573, 989 |
| `host` | 2 | 9.5, 19 | 243, 394 |
| | **8** | 5.0, 29 | 271, 1,207 |

Two nodes per owner save 40% of the messages for 12% more on the busiest link. With four, an owner would send about 2 MB a round, which is half of a round at 165 MB/s. This
choice has not been timed on separate machines; `SharedRegion::nodes_per_owner` overrides it. A node computes the layout in 0.7 ms at 400 nodes and 7 ms at 3,249.

## Trees that need no new link

The first packet to a new peer can take seconds, so a tree must not change its links when a node becomes slow. Renumbering the relays changes nearly all links, and a
substitute for one position needs 20 new ones. Instead, each node connects to its row and column of a square grid when the exchange is created. A node reaches a root through
either of two corners, so one slow corner costs nothing, and two cost one more level. With 15% of the nodes slow, the test's trees of 400 to 3,200 nodes use no other link.
Large sums use one tree for each column, as the node allreduce does.

## Followers

| Choice | Alternative | Reason |
|---|---|---|
| Own connections, read eagerly, with a queue for what the socket refuses | The collectives' connections | A follower's backlog would delay every later collective, and a posted receive must know its size |
| A thread flushes the queue, even without background progress | Flush in `poll` | A relay that waits for a commit would hold the results that the follower needs for its vote |
| A follower replays its results | Copy the state to it | Following costs about 2% of a round's CPU time, so a slow CPU catches up. The engine need not know the state |
| Detaching is permanent, and drops the queue | Return with a copy of the state | Only a slow link needs it, and it costs one node's share. Not built |
| A node measures its link by the median round trip of its own messages, from two one-way times whose clock difference cancels | The kernel's RTT; the owners' view of who is last | A shaper that drops packets leaves the RTT low, and lateness spreads to healthy nodes |

## CPU time

`counted_sums` and `round_exchange` ran alternately on two cores, with threads on Unix sockets and 6-bit terms. Microseconds per node and round, three runs:

| Case | Region: planned | counted | Probe: node allreduce | dense sum |
|---|---|---|---|---|
| 49 nodes, frames of 256 | 1190, 1434, 1534 | 1051, 1153, 1328 | 580, 696, 711 | 615, 694, 804 |
| The same with a margin of half a share | | 1681, 1595, 1604 | | |
| 100 nodes on one host, frames of 128 | 541, 554, 522 | 517, 508, 493 | 167, 175, 161 | 198, 190, 178 |

The counted sum also clears the terms. Its first version was 20% slower than the planned one. I suspected the copies into and out of the message buffers, but a profile showed
`std::ranges::copy`: with g++ 12 and a const source it is a loop over single bytes. The copies take 5% of the samples. The largest part is now the unpacking, which waits for the cache
lines of the result.

On 25 four-core machines, ten scans that sent 8 to 20 MB/s from each machine spent 8% to 12% of the cores in the kernel and in other programs: roughly 5%, and 0.4% for each MB/s. The exchange's own code had 2%.
By my estimate, an entropy coder would save a fifth of the bytes, and a preview that only node 0 receives a hundredth. Neither was built.
