# Rack-safe replica placement

## Problem

Replicas went to a worker and its successors in ID order, and consecutive IDs usually share a rack. Cutting off eight
neighbouring machines of 106 made both the frames and the checkpoint unreadable.

## Options

The counts are calculated, for 100 workers and three replicas. There are 161,700 triples of workers.

| Placement | Triples whose loss is fatal | Survives 8 neighbours | Load |
|---|---|---|---|
| Successors, as before | 100 | No | Even |
| Random | Eventually all | No: 1 block in 2,900 is lost | Uneven, and new connections for each checkpoint |
| Disjoint sets of distant workers | 34 | Yes | Two workers get twice the load unless 3 divides the count |
| Each worker with those a third and two thirds around the ring | 100 | Yes | Even |

## Decision

The last row. Disjoint sets were the first plan, but a checkpoint waits for its slowest disk, and with the default four
workers two of them would have stored every block.

One ordered penalty selects targets, spares and repair targets: failure domain, avoided or full, rack, degraded, distance,
membership of the set. Rack precedes degraded, because a slow replica only costs time. Substitutes come from a fixed
pseudo-random order for each set; the nearest acceptable worker would put all of them on the edge of a rack.

Consecutive segments first advanced by the golden ratio of the ring. That was wrong: 0.618 is near 2/3, so each segment
landed beside the previous one's set, and with four workers and two replicas on the same set. A test of full disks showed
it. The step is now that ratio divided by the replication factor.

Frames get three replicas. Gang input stays at two: the gang's first commit waits for those copies, and two distant
replicas already survive a rack.

## Limits

- Existing blocks are not moved. Raising `stream_replication_factor` gives old frames a distant third replica.
- The ring has only connected workers, so the sets shift when one leaves, and more triples become fatal over time.
- Twelve workers on one host lose four neighbours in a test. Unit tests cover 25, 100 and 404 workers.

## Repair on many workers

The substitutes of a set had one order, so one or two workers received all blocks of a lost one, at 50 MB/s each. Each block now selects one of 8
orders, and one of the remaining holders as its first source. A random target for each block would use the whole cluster, but after a few repairs every triple
of workers would be fatal. With 8, the loss of a worker adds at most 24 sets. Urgent copies keep the set's own member, to which the writer has a connection.

One of 24 workers was killed, with blocks of 4 MB. One run each, on one busy host, polled every 0.5 s.

| | Lost replicas | Largest receivers | Time after the delay of 10 s |
|---|---|---|---|
| 9bbc7da | 204 MB | 204 MB | 4.6 s |
| Now | 176 MB | 31, 24, 24, 19 MB | 0.9 s |

**The sources then limited it.** A worker shares its blocks with only 2 to 6 others, whatever the size of the cluster. On links of 165 MB/s that is at
most 0.3 to 1 GB/s, and it competes with those workers' gangs. A rate that grows with the cluster needs more sets for each worker, and so more fatal triples.

The choice of targets also made seven passes over all workers, for each writer every 2 s. It now examines the set, the workers halfway between its members
and 128 others, and goes on only while the best one would share a rack or is avoided.

## More sources

Among 100 workers each had four peers. Bytes can only be read from their holders, so no schedule of copies helps, and more peers mean more fatal triples. These counts are calculated.

| Streams and compacted datasets, on 100 workers | Peers | Their links of 165 MB/s | Fatal triples | A random loss of 10 workers destroys data |
|---|---|---|---|---|
| Equal distances, as before | 4 | 0.66 GB/s | 100 | 7% |
| One layout with unequal distances | 6 | 0.99 GB/s | 100 | 7% |
| **One layout for each 40 workers, at most 8** | 16 | 2.6 GB/s | 300 | 20% |
| Random | 99 | 16 GB/s | Eventually all | Nearly certain |

The second row reaches 1 GB/s only by saturating six machines that also run gangs, and does not grow. With independent failures, the rate of loss is proportional to the triples and to the square
of the repair time, so the third row is safer there. It is worse for a simultaneous loss of scattered workers, and equal for a rack: every layout keeps a sixth of the ring between its members.

Each set now has 3 substitutes instead of 8 where there are several layouts, so a repair adds a similar number of triples as before. Up to 40 workers nothing changes. Checkpoints and task outputs keep
the writer's own set, to which it has connections. A large saved dataset that needs no compaction is therefore still repaired from four peers.
