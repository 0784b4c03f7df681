# One link monitor per worker

## Problem

A link of 10 Mbit/s aborted healthy gangs in two ways ([finding 17](promise-audit.md)): by the heartbeat timeout between workers, and by the
leader's. Both listened to one TCP connection, which is silent for seconds while it retransmits. Each detector belonged to one attempt or
one transfer, so nothing could say which end of a link was at fault, or test a link before a launch.

## Reproduction

The kernel had no netem, so the link was a token bucket, without the 100 ms of delay. A gang of 32 ranks ran on 8 workers in network
namespaces, on a heavily loaded 8-core machine.

| One worker's link | Jobs with an abort at 3e4afda | First version | Final version |
|---|---|---|---|
| 10 Mbit/s, queue of 1 s and of 3 s, MTU 1,500 | 0 of 2 | 0 of 2 | Not repeated |
| 5% loss each way | 0 of 1 | 0 of 1 | Not repeated |
| 10 Mbit/s, queue of 5 s, MTU 60,000 | 4 of 5 | 1 of 5 | 0 of 5 |

We expected a long queue to suffice. The abort appeared only with the test network's large MTU as well: the initial window of one connection
is then 0.5 s of the link, so a few connections fill the queue at once.

A second version also aborted 1 of 5 jobs. Its witnesses confirmed a failure after hearing nothing for 1.25 s, and a worker reported an idle
inbound link even while probes reached it. The final version requires no packet for the whole worker timeout, and makes that report only
when it hears nobody. We did not determine which of the two caused the abort. Five runs cannot exclude a remaining rate of one in five.

## Options

| Question | Option | Judgement |
|---|---|---|
| What is a probe? | A TCP handshake, as before | The kernel answers it, so it shows no pause, and it gives no loss rate |
| | A UDP datagram | Chosen. It costs a firewall rule, and removes the probe connections: 80,000 for an MPI gang of 400 nodes |
| When is one link cut? | Only after the link timeout, as first designed | Would raise the abort from 2.3 s to 6 s, also for a machine that reaches half of its peers |
| | After 2.5 s if a witness hears the peer | The first version. Wrong: messages arrive steadily through a queue of any length. A unit test reproduces its abort |
| | After 2.5 s if the peer answers a witness's probe within 0.25 s | Chosen |
| A peer sends but does not answer | Wait for the link timeout | A cut inbound link would take 6 s instead of 2.5 s |
| | The peer reports whether its interfaces receive bytes | Chosen: 2.8 s |
| The leader is silent | Leave after 3 s and skip it for 3 s, as before | Closing the connection made the slow worker `lost` |
| | Stay for 8 s, and send datagrams to all coordinators | Chosen. Only a leader without this worker answers, so a failover needs no timer in the worker |
| A blocked connection | `TCP_USER_TIMEOUT` | Also fails a receiver that does not read |
| | The worker keeps a duplicate descriptor and reads `TCP_INFO` | Chosen. It also counts retransmissions |

`TCP_RTO_MAX_MS` bounds the backoff to 1 s on control connections and 2 s on ranks' connections. By calculation, 1 s for the latter would let
20 connections fill a 10 Mbit/s link with retransmissions of 60 kB. These changes were made together, so there is no figure for each alone.

The gang lease stays. No rule about single links bounds a chain of failures in which each node fails just before it would pass on the abort.

A failure that the monitor remembers does not fail a new attempt during its first 1.25 s. Earlier, a count of silence across attempts had failed
[five attempts at their start](facility-runs.md).

## Abort times

Single runs of the first version in network namespaces, beside the published medians of 3e4afda, in seconds:

| Fault | Before | After |
|---|---|---|
| Worker paused | 2.1 | 2.1 |
| Worker cut off; cannot send; cannot receive | 2.2; 2.2; 2.5 | 2.3; 2.2; 2.8 |
| Worker cut from the other workers | 2.2 | 2.4 |
| One link cut; in one direction | 2.2; 2.2 | 2.6; 3.2 |

The throughput test measured 6.3 MB/s on a link of 50 Mbit/s in 0.66 s, and 2.7 GB/s on the loopback.

On 28 healthy machines under load, TCP retransmitted about 0.5% of its segments, and reporting these as loss degraded healthy workers.
Retransmissions now count only above 2.5% of 200 segments, so only probes can show a loss of 1%. That run was not repeated for this entry.

## What was missed

- The worker's detection has more code, not less: about 1,250 lines with its sockets, against 747. Witnesses, loss and rate statistics,
  authenticated datagrams and connection progress are new. Neither count includes storage's or the leader's detectors.
- The bytes in flight on ranks' connections are not bounded. A queue that grows by 2.5 s at once on a worker's outbound link looks like a cut.
- The state machines were tested with 400 nodes, but real processes with only 8 workers. The overload of 1,400 workers was not repeated.

# Second design: the leader confirms a cut

## Problem

The design above had 1,244 lines, and its safeguards defeated its goal. Any of five signs of overload, such as one lost probe, turned
2.5 s into 6 s for all links of a worker. Eight machines that failed together counted as an overload at the leader. A block read from
a new peer took 8 s to fail, against 3 s at 3e4afda.

Witnesses needed so many rules because they know little: three workers that may never have heard of the peer. The leader exchanges
heartbeats with every worker anyway.

## Options

Only the chosen options were built.

| Question | Option | Judgement |
|---|---|---|
| Who shows that a silence is no delay? | Nobody: one timeout that grows with the link's round-trip time | The shortest code, but a queue can fill before any round trip has shown it |
| | The leader lists slow workers, and all others get 2.5 s | The news takes about 2.3 s, and losing it causes an abort |
| | The leader confirms that the peer completed a round trip that began after the first probe | Chosen. It needs no threshold, and without a confirmation the long timeout applies |
| Link and connection timeouts | 6 s and 8 s, plus an allowance per node and a background mode | Replaced by 8 s from the last answer. Without a leader, a cut now takes 8 s instead of 2.5 s |
| Overload or failed rack? | The number of silent workers | Cannot distinguish them |
| | Also whether one has just returned, or half are silent | Chosen. A stall that stops 8 or more workers equally for over 2.5 s now loses them |
| Clients | A monitor of their own | Deleted. A client has no heartbeat, so only its connection's timeout applied |
| Registration timeout | 3 s, doubling | Deleted. The datagrams to all coordinators find the leader sooner |

The round-trip time was measured and never read, so it is gone too.

## Wrong guesses

- A link that recovers from a cut first counted as "recently late". A second cut of it then took 7.6 s on real processes. Only a
  silence that did not become a failure counts now.
- A sudden inbound queue of 3 s made links fail in the simulator. We blamed a delayed confirmation of an earlier silence, and moved the
  check for a late link into the worker, which excludes that race. The failure stayed: the simulator's connections let a frame
  arrive directly after its predecessor, sooner than the link's delay. The rule does assume that heartbeats do not overtake probes by 2 s.
- The leader first also confirmed the silence of a lost peer. That is redundant, because the loss aborts its gangs and the catalog fails its reads.

## Results

Single runs on 8 workers in network namespaces, on an 8-core machine with other load:

| Fault | Abort, in seconds |
|---|---|
| Worker paused; cut off; cannot send; cannot receive | 2.4; 2.6; 2.6; 2.6 |
| Worker cut from the other workers; one link cut | 2.1; 2.2 |
| TCP blocked on one link while datagrams pass | 8.1 |

The last time stays. By calculation, a connection with 5% loss each way is silent for 5 s once in 100,000 retransmission timeouts.

`tests/faults/packet_delay.py` now adds real delay through a TUN device. `faults.campaign slow-links` ran 7 gangs without an abort: four at
10 Mbit/s with 100 ms each way and queues of 0.1 s or 5 s, two without the delay, and one with 5% loss. On 32 cores, 40 more had none, nor
had 90 s of `saturation`. `docs/performance/faults.md` has the abort times of 339 faults.

## Lines of code

| Job | 3e4afda | Lines | Now | First design | Now |
|---|---|---|---|---|---|
| Links | `peer_monitor`, `path_monitor` | 296 | `link_monitor`, `timeouts.h` | 553 | 220 |
| A gang's use of them | `gang_machine_detection.cpp` | 144 | `gang_peers` | 134 | 88 |
| Lease | `gang_lease` | 98 | `gang_lease` | 90 | 90 |
| Connection to the leader | `coordinator_session` | 158 | `coordinator_session` | 183 | 185 |
| Sending probes | `path_probe` | 51 | `datagram_socket`; earlier also `probe_socket`, `client_link_monitor` | 217 | 127 |
| Blocked connections | | 0 | `connection_progress` | 67 | 38 |
| Total | | 747 | | 1,244 | 748 |

**The aim of less code than 3e4afda is not met.** These lists are equal, and they favour the present: about 95 of the old lines report stalled
ranks, and about 100 present lines are in other files (`gang_machine`, `gang_network`, `health_reporter`, `endpoint` and the leader's
confirmation). With those estimates it is about 650 against 850. Authenticated datagrams and the detection of blocked connections, which
3e4afda lacked, are about 170 of the difference. Deciding which end is at fault and what is slow takes a further 1,950 lines and is new.

## Review of replaced tests

- `DetectsThatARequestedLinkIsAlreadyCut` had been relaxed from 2.25 s to 3 s. It requires 2.25 s again, now with a leader.
- The check that a read of recomputable data fails after 3 s had been dropped, and the read took 8 s. The simulator now requires the
  recomputation to start within 3 s, for a paused holder and for a cut one.
- The unit tests of witnesses went with them. `tests/simulation/failure_detection_test.cpp` has their faults and slowdowns, with the real leader.
