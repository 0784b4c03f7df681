# Distinguishing a cut from a slow peer

The [link monitor](link-monitor.md) has since replaced the timeouts and the TCP probes. The gang lease remains.

## Problem

Over one TCP connection, a cut link, a retransmission backoff and an overloaded peer are all silence, so
[one timeout](heartbeat-timeouts.md) had to suit the slowest of them. A cut between two workers aborted a gang after up to
4.2 s, and after 6.5 s from 90 nodes. A worker that was cut from its peers took 10 s to fail a read, and one such job took 13.4 s.

## Options

| Evidence | Judgement |
|---|---|
| Shorter timeouts | Tried earlier: two false aborts in 60 s on saturated links |
| Ask a third worker or the coordinator whether the peer answers | Shows that the peer is healthy, which it also is during a backoff on this one connection |
| UDP heartbeats | No backoff, but a second protocol for firewalls and authentication, and an overloaded process still answers late |
| New TCP handshakes to the existing port | Chosen. Each is an independent packet, the kernel answers it, and none is sent while heartbeats are punctual |

Only the last was built. Seven handshakes in 1.75 s must all fail, in addition to the connection's own retransmissions.
CPU overload cannot cause that, and workers of one host are not probed. A network with queues of seconds would defeat the probes, so one path that recovers after 1.25 s disables the rule for
the attempt.

We first kept the heartbeat timeout of 2 s plus 50 ms per node beside the probes. On 12 machines it then aborted a healthy gang
of 5 nodes over a link of 10 Mbit/s, although the probes had found no cut. Between hosts it is now always 6.5 s. The cost is
that the coordinator detects a paused worker, after 2.5 s instead of 2.2 s. A probe that also waits for the process's
challenge would recover that difference, and was not built.

A path that was never used is different: among several hundred machines, its first packet can take seconds, and nothing
distinguishes that from a cut. Its timeout therefore still grows with the gang and exceeds 3 s from 67 nodes. For the
same reason a read keeps its 10 s while the worker is in a running gang, which would end if the worker were cut off.

## Further causes of added time

| Cause | Change |
|---|---|
| An isolated worker blamed a healthy peer, so the retry could use it again | A worker to which several hosts are silent names itself |
| Its task failed to write after 4 s, and the retry then waited 3 s for that worker's earlier output | The first failure discards that output |
| Each other worker found the isolated replica holder by its own timeout of 1 s | The catalog avoids it for 10 s |
| A leader that heard no worker resigned after 4 s, and the standbys then waited 2 s for its heartbeat | It empties the leader key, and a standby takes over within 0.25 s |
| Workers returned to that leader and waited 1.5 s for the connection | They skip a silent leader for 3 s instead of 1 s |

These were made together, so there is no figure for each alone. A resignation after 3 s was tried and rejected: a leader
must survive a cut of 3.5 s without an election, so it is 3.7 s.

## Chained failures

Without a coordinator, a node can fail just before it would have passed on an abort, and its neighbours then start a
new timeout. Spreading the longest silence bounded two such failures, but its minimum of 2 s for each hop still added up, and it
ignored transit times. The gang lease inverts the question: a node may run only while it has proof that all nodes ran
within the last 9.5 s. No sequence of failures can extend that.

The lease needs pings that arrive during a large message, so pings now overtake fragments, and `TCP_NOTSENT_LOWAT` keeps the
kernel's queue short. Parents send their own pings instead of answers, because an answer can precede the first tick
after a pause and would then understate the age.

With four workers on links of 8 Mbit/s, a fence of 7.2 MB took 30 s and completed in the first attempt.

## The abort after a crash

A killed rank of 3,200 was fenced within 0.03 s, but all ranks had exited only after 0.335, 0.300 and 0.134 s. The exiting
ranks have a low priority and competed with the launch of their successors. A retry now waits up to 250 ms for their exit,
unless a worker is suspect: 0.212, 0.127 and 0.167 s, on another host of the same type. The retry is wired up after 0.44 to
0.52 s instead of 0.41 s. The remaining time was not profiled.
