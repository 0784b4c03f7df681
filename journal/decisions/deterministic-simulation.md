# What the simulator finds

## Problem

The dangerous states of the control plane need several faults in a certain order, such as a failover while a replica holder is down
and a commit is in flight. Real processes reach about one fault a second. The simulator runs about 90 clusters a second on one core,
each with about 30 scheduled faults.

## First 100,000 seeds

The first 2,000 seeds were clean, which proved little. 100,000 seeds (37 s on 32 cores; each crash ended its batch of 500) gave 28
failures:

- **27 crashes of the leader.** A gang's commit also commits its ancestors. One of them was itself a job output, and after a failover
  the new leader knew a task's fingerprint but had discarded its data. The stage was published without that data. Now no stage
  commits, and no gang starts, while an ancestor's output is missing.
- **One stale job list**, a defect of the model: its client sent requests before `OpenSession` was answered, which the real client
  does not.

## Second 100,000 seeds

After these and later changes, 977 million steps (33 s) gave no crash and no wrong result, and **one violation of P3**.
In seed 93,583 a worker lost power. The root of the gang's tree lost power 5.5 s later, before it could pass on the
abort. The only coordinator was paused for 12 s. The other nodes count their own timeout of up to 6.5 s from the second
failure, so they still ran 10 s after the first. [Heartbeats now spread the longest silence](heartbeat-timeouts.md), and a third run
of all 100,000 seeds gave no violation.

## Removing safety checks

`tests/simulation/remove_safety_checks.py` removes one check at a time. The seeds change with the code.

| Removed check | First failing seed | Violation |
|---|---|---|
| The start fence waits for every node | 0 | P1: user code ran with 1 of 2 nodes |
| A peer's message has this attempt's identifier | 41 | P2: a fence returned another round's value |
| A worker aborts when a peer is silent | 45 | P3: ranks ran 10 s after the failure |
| An attempt is durable before its launch | 7 | P3: an attempt number was reused |
| A commit is durable before its acknowledgement | 7 | P4: an attempt followed an acknowledged output |
| A fenced attempt's commit is not applied | 453 | The checkpoint was unreadable, and the job never ended |
| A retry waits for the last checkpoint | 17 | P4: round 0 was restored after round 6 was acknowledged |
| A write requires the leader's epoch and its predecessor | 17 | An assertion: two jobs had one identifier |
| A write with an unknown outcome is repeated | 1 | A job never ended |
| Recomputed output is compared with the old | 0 | P5: an output mixed two attempts |
| A commit waits for earlier output stages | 5,353 | The crash above |
| A running attempt's blocks are not collected | 0 | Committed output was unreadable |
| Segment recovery distrusts a restarted replica | 2 | P5: a wrong result |

One further removal went undetected in 5,000 seeds: answering a fenced attempt's next commit with success. By the code, `AbortGang`
precedes that answer on the same connection, so the worker ignores it. The check is redundant, and it stays.

## What it missed

Tests on real processes found defects outside the model: a rollback of a single etcd member, deletion of a dataset that an active job
needs, and replica holders that stay away for more than 30 s (simulated faults last 15 s). One was inside the model but hidden by a lenient
check: a new leader discarded a gang's input when one of its two replicas was missing, and the checker accepts any failure that names a
nondeterministic stage. The simulator has no CPU limit either, so it could not show the [collapse under overload](overload-collapse.md).

## Real transfers, stragglers and smaller gangs

Workers' reads and writes were instantaneous, so the simulator never ran the code that decides whom a failed transfer implicates.
It now runs the production `range_fetch`, `replicated_write` and `peer_pool`. An interface for the event loop and the connections would have changed
most of `src/net`; instead the simulator defines those few functions itself, and the linker takes them from there. A seed costs about three times as much as
at first.

- **A healthy reader was quarantined** when three holders were paused at once (1 of 6,000 seeds). The leader now ignores a failed link while it
  does not hear one of its ends, or has only just heard it again.
- **A healthy worker of a small cluster was quarantined** when two partly reachable workers both lacked the link to it (3 of about 3,000 seeds). It is then the
  common end of two links that really are cut, which a defect of its own would produce too. The checker now accepts exactly this case.
- The next 11,000 seeds gave three violations. In one, the leader confirmed links to paused workers as cut. It compared their silence with its own
  active time, which omits its pauses and starts at its election; it now uses the real time. In one, a closed connection counted toward a
  quarantine just before the peer's crash was known. In the third, injected slow transactions caused a failover, which the checker did not count as a cause.
- Two defects of the network model: a frame could arrive sooner than the link's delay, and a connection kept delivering without acknowledgements.

The removal of "a commit waits for earlier output stages" had gone undetected in 1,500 seeds. With the real transfers, it crashed the leader in seed 3,780.
The seeds change with the code, however: on the final build, 5,000 seeds missed it, and a longer run found nothing before we stopped it after 7 minutes.
Random seeds reach that state too rarely, so it needs a directed scenario. The other 12 removals were each detected within 200 seeds.

## Seeds with the stricter causes

Batches of 500 seeds alternated between the default faults and `--storage-faults`.

| Code | Seeds | Violations |
|---|---|---|
| Before 33fc039, with drafts of its model | 7000000 to 7007499 | 3, all errors of the model |
| 33fc039 | 7007500 to 7042999 | 7: two [false losses of a worker](../bugs/gangs/congested-worker-sends-no-probes.md); one missed acknowledgement, and one that looks like it; three [healthy workers blamed](../bugs/gangs/healthy-worker-among-faulty-peers.md) |
| 6b2d76e | 7043000 to 7048999 | None |
| ec525c1 | 7049000 to 7054999 | 2 healthy workers quarantined for two failed links: 7051544 and 7054735, with `--storage-faults`. Both are [fixed](../bugs/gangs/healthy-worker-among-faulty-peers.md) |
| 3c2677f | 8,000 from 8000000 | 1: [new witnesses aborted a gang](../bugs/gangs/new-witnesses-abort-gangs.md) |
| 3c2677f with the checker of ba8695a | The next 7,000 | None |
| b9d6d95 | 8018500 to 8021999 | None |

## Removals at commit b9d6d95

The simulator detected all 13, each within 3,000 seeds. The latest were a worker's abort for a silent peer (seed 1423), a fenced attempt's commit (1003) and the wait for earlier output stages (319).
The last two failed an assertion of the leader. The other ten needed at most 50 seeds.
