# The fault suite on real processes

## Problem

The simulator runs the state machines, but not the sockets, processes, disks and etcd around them. We needed
evidence that P1 to P5 hold on the real system, in phases that last a millisecond.

## Design

| Question | Options | Choice |
|---|---|---|
| How to hit a phase | Random times; a signal from the workload | The workload connects to the injector's socket at the chosen phase. It either waits there while its peers are inside, or races with a delay of 0.1 to 10 ms. 17 of the first 314 faults came after the stage's end. The image scenario has only random times, and at first 116 of 223 came too late |
| How to see a stale message | Compare final results; put the attempt into the data | A deterministic job computes the same values in every attempt, so a stale message would be invisible. Each process adds a random nonce |
| How to record a 2 MB result | A hash; a linear pattern | Element i is `base * (2i + 1)`. Sums of patterns are patterns, so the rank verifies each element and records one number, which Python checks without NumPy |
| How to cut a link | nftables; routing rules | `ip rule ... blackhole` in a router namespace is silent and one-way, and needs only iproute2 |
| How to clean up | Track pids; a PID namespace | With a namespace nothing outlives a campaign, and a leaked process is any unexpected entry of `/proc` |

## Defects found

No run has shown a wrong result or a lost acknowledged write. Every defect was a stall or a needless abort, and
nearly all came from partial partitions, in which the failed machine still reaches someone.

| Fault | Symptom | Cause | Fix |
|---|---|---|---|
| Leader cut off for 2 to 3 s | Healthy gangs aborted, even after a successor was elected; 7.5 s added | The leader counted its own isolation as the workers' silence, and its aborts arrived when the cut healed | It does not count that time |
| Leader reaches etcd but no worker | No failover; 24 s for a cut of 20 s | The election observed only etcd | The leader resigns: 8 s for a permanent cut |
| Worker cut from the other workers, in a gang | 12.5 s added | If it reported the failure first, only its healthy peer became suspect, and the retry used it again | Both ends become suspect |
| The same, in a task stage | 13 s, and once 67 s | Three read timeouts of 6 s; a write timeout of 60 s | Recompute after one timeout of 3 s; fail an isolated worker's write after 4 s |
| The same, after that fix | 15 to 18 s | Each new replica target reset the isolation timer, and each level of the lineage had its own timeout | Only an answer resets the timer; all stages discard that worker's output at once. Its reads of replicated blocks still take 10 s to fail, because a shorter timeout risks false failures on congested links |
| The same, on a worker with a pipeline service | `reconstruct` failed after 60 s | A storage timeout was reported as an error of the scan | The service restarts on another worker |
| The same, on the holder of an open segment | The scan was never sealed | Recovery selected that replica's longer prefix and tried to copy it forever | After 2 s it uses the shorter prefix of another intact replica |
| Link already cut at the launch | 8.9 s added | The first-contact timeout was sized for 400 machines | It scales with the gang |
| Worker with a user's certificate | Retried forever | The coordinator took it for a client | A node checks its certificate's role at start |

A receiver that fails before the detector's start message is durable loses the scan's geometry, and `reconstruct`
waited indefinitely for another series. We first delayed the scenario's faults until the message was durable, which
only hid the hang. Now each receiver stores a restart count before it connects. `reconstruct` fails if a scan has no
start message and a receiver has restarted, unless the scan was drained before any restart. Comparing the restart time
with the seal time would not work, because the idle timeout can seal the scan before the replacement starts. The cost is
a false error if `reconstruct` joins during a series that has no end message, and a receiver fails before the next
series. The scenario has its earlier window again, and requires the error and a reconstruction with explicit geometry.

A scan whose receiver failed before reporting it stayed `receiving`, because the controller found new scans only in
reports. It now also lists the scans after each receiver restart and at the stop, and ends a scan that no report has
named for the idle timeout. The stream's own idle timeout does not apply to an empty stream.

## Mistakes in the suite

- **A descriptor leak that was none.** Coordinators ended with up to 44 more descriptors. We guessed at connections
  left half-open by partitions and added TCP keepalive; the count did not fall. The cause was the bounded pool of
  etcd connections, which opens on demand and holds two descriptors for each. The check now counts the pool against
  its exact bound. Keepalive stays, because nothing else releases the connection of a client that lost power.
- **A baseline without connections.** On an overloaded machine, the pauses in which the set-up copies the disks caused a
  failover. The leak check then reported exactly the 8 workers' connections as leaked. The set-up now waits for all nodes again.
- **Checks that passed on missing events.** On separate machines we once collected the workers' histories too early.
  Three jobs failed the check, but the later ones, with no rank events at all, passed. A committed attempt now needs
  every rank's events. A review found three similar gaps: stream order, attempts allocated during a fault, and
  restores without an event.
- **Saturation that was not.** With only the gangs' own traffic, links were 27% busy, because the busy loops starved
  the ranks. Separate bulk senders raised that to 89%.
- **The image scenario never hit a receiver**, only the pipeline's controller, so no frame was ever lost. Choosing
  among all running stages exposed the unsealed scan above within 23 trials.
- **A wrong expectation.** A quick test required an abort when a worker loses only the coordinators. A short gang can
  commit through its other nodes before that worker times out, which is correct. The plan now also pauses a rank.

Once, at a load average of 100, a listed trial injected no fault, and the test had already deleted its history. The wait for the
trigger ended when the client's standard error became readable, which was meant to detect its exit. The client also writes there when
an election takes long, which is the probable cause. The wait now uses a pidfd, and the test keeps the history until it has counted the faults.

## Configuration files

48 variants of a client's and an etcd member's TOML file, as editors and people write them, gave 35 equal results and
13 errors that name the line or key. None was misread.
