# Fencing a gang before its worker is lost

## Problem

A silent machine cost a gang the worker timeout of 2.5 s before anything else began. When the leader failed at the same moment, three waits followed each other: the election,
the workers' search for the new leader, and that leader's 3 s for missing workers. On 400 machines the next attempt began after 7 s.

## Evidence from peers

Tree neighbours ping each other every 0.25 s, so they know of a silence before the leader does, and they keep that knowledge across a failover. Their reports of silent links began only after
1.75 s, and fed the health table. A heartbeat now also lists each watched peer that has missed one probe, and an extra heartbeat is sent when a silence reaches the fence timeout. Only watched links count,
because a worker probes the previous address of a restarted peer for 20 s.

Requiring three peers was considered. A leaf of the tree has one neighbour, so it would never be fenced early on one host. The leader and one peer already use two different paths.

## The leader and a node fail together

Seconds from the fault to the fence, in the simulator with 24 nodes, three phases of the ticks each:

| Change | Leader killed | Leader paused |
|---|---|---|
| None | 4.9 to 5.0 | 4.9 to 5.0 |
| A peer's report replaces the new leader's wait | 3.0 to 3.2 | 2.5 to 2.6 |
| Also, workers without a connection probe all coordinators in each tick | 2.5 to 2.7 | 2.5 to 2.6 |

Seconds until the next attempt's allocation on real processes: 10 workers and 3 coordinators on two cores of a busy host, one worker stopped with SIGSTOP, three alternating runs.

| | 9bbc7da | Now |
|---|---|---|
| Leader killed | 4.93, 5.05, 4.89 | 2.56, 2.49, 2.62 |
| Leader paused | 4.92, 4.83, 5.09 | 2.74, 2.88, 2.58 |

What remains is the election. No timeout became shorter: the peer has missed the worker for the whole worker timeout.

## The fence timeout

With the worker alone stopped, the next attempt was allocated after 2.32, 2.17 and 2.51 s by default, and after 0.98, 1.13 and 1.12 s with `fence_timeout_milliseconds = 1250`.

A minimum of 1 s was tried first. It fenced as early as 0.65 s after the fault in the simulator, because the silence starts at the last ping and is counted in ticks. That left too little room above the
pause of 0.5 s that must abort nothing. With 1.25 s the range is 0.9 to 1.25 s.

The default stays at the worker timeout. A machine with a tenth of its CPU time, or a sudden queue on its outgoing link, is silent toward the leader and its peers alike, and only separate machines can show how often
that lasts for 0.9 s. To measure it, run the main job with the setting and count the abort reason `has answered neither the leader nor its peers`.

## Spares

A spare with reserved slots would cost every gang a node. Tasks of lower priority can be evicted at once, so a spare only fetches the program, and the retry prefers it. Its gain is one download, and was not timed.

A node used to leave its worker after any failure of a process, and thereby lost its retained memory. It now stays after the first kill by a signal.

## What remains

- A failed rack whose nodes have only each other as peers is not reported, so a new leader waits for it as before.
- A worker that can send but not receive is heard by the leader until its connection stalls, so the fence timeout does not help.
