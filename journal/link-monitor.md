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
