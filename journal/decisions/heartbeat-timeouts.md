# Heartbeat timeouts between workers

[Path probes and the gang lease](path-probes.md) later replaced these timeouts for cut links and chained failures.

The [link monitor](link-monitor.md) has since replaced the timeouts and the TCP probes. The gang lease remains.

## Problem

A cut link must abort a gang within 10 s, with a goal of 3 s, and a slow link must abort nothing. Over TCP, both are silence.

The first version used a fixed 2.2 s. In network namespaces it detected every cut in 2.2 s. On 25 separate machines, whose links
eight bulk TCP streams per machine saturated (33 MB/s, 0.2% retransmissions, deep queues), it aborted a healthy gang twice within
60 s. Retransmissions from a timeout of 0.2 s occur after 0.2, 0.6, 1.4, 3.0 and 6.2 s, so four consecutive losses exceed 2.2 s.

## Options

| Option | Cut between two workers | Drawback |
|---|---|---|
| Fixed 2.2 s | 2.2 s | The false aborts above |
| Fixed 6.5 s | 6.5 s | Always misses the goal |
| A multiple of the connection's own round-trip time | 2.2 s | A connection with four messages a second may see no delay before the burst that silences it |
| Extend while the interface's byte counters grow | 2.2 s | Does not see congestion at the peer or in a switch |
| 2 s plus 50 ms per node; 6.5 s for the whole gang after any late heartbeat | 2.4 s at 8 nodes, 6.5 s from 90 | Misses the goal in large or congested gangs |

Only the first and the last were built. The last uses every link of the gang as a sensor: one heartbeat that takes three ticks sets
a flag, which all later messages carry. The term per node exists because both the probability and the cost of a false abort grow
with the gang. The flag is never cleared within an attempt, because congestion returns with every checkpoint.

The longer timeout applies only to a cut between workers that both still reach the coordinator. The coordinator's own heartbeats
found a paused worker of a 400-node gang in 2.2 s. To keep rotation plus timeout below 10 s, links are probed every 3 s instead of
every 5 s.

The rule has unit tests. The run on 25 machines was not repeated for this entry.

Two consequences appeared later:

- In 1 of 100,000 simulated runs, a worker failed, a second one failed 5.5 s later, and no coordinator ran. The two
  timeouts added up to more than 10 s. The first fix reported each node's own longest wait to its neighbours. It passed a unit test
  but not the seed, in which the second failure is the root, two levels above. The longest wait now spreads through the whole tree,
  and bounds the sum by 9 s.
- A plain gang of 400 nodes on one host, among 45 small gangs a second, saturated 32 cores and did not finish. The likely cause is
  its 80,000 probe connections. A slower rotation would break the 10 s limit on real machines, where a node's 399 probes are cheap.
  Instead, workers with the same host address, which have no link between them that could be cut, no longer probe each other.

## First contact

The first message from a tree neighbour had 8 s, because on a network of several hundred machines the first packet to a new peer
can take seconds. The fault suite showed the cost: a link that was already cut at launch added 8.9 s to a gang of a few nodes. The
timeout is now 4 s plus 50 ms per node, at most 8 s. From attempt 3 on it is 8 s, so a small gang on such a network still starts.
With all packets between 8 workers dropped for the first 2.7 s, a gang wired up in 3.1 s and committed its first attempt.
