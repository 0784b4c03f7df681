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

That version stayed off by default. It caused no abort in 9 scans on 100 machines that had up to 59% of their time stolen, and fenced a stopped machine after 1.14 s. But a sudden queue on a machine's link is silent toward the leader
and its peers alike, and nine scans say little about a rule that is wrong by design.

## A rule that can be the default

| What looks like a failure | Options | Chosen |
|---|---|---|
| A queue toward the machine, or a retransmission: without acknowledgements, TCP sends no further heartbeat | The existing `LeaderProbe`, which begins up to 1.35 s after the queue; TCP heartbeats in each tick | A datagram in each tick. It also dates the silence to within 0.25 s, without rounding to the peers' ticks, so the timeout fell to 1 s |
| A queue from the machine | A timeout that grows with the round trip, which a sudden queue precedes; peers report the data that they receive, which misses replicas and MPI | The leader asks all workers 0.2 s before the timeout, and each reads `tcpi_last_data_recv` of all its sockets. A full queue is delivering to somebody |
| A process without CPU time on an overloaded host | No early fence on one host | The peer on that host reads the process's state |
| A whole machine that does not run for 0.75 s | None: it is a pause | Only gangs that lose at most 10 s of work, and have no `max_attempts`, take that risk. For a gang without checkpoints, 1.5 s sooner is worth nothing |

At first only a sign of life was answered, and the leader waited 150 ms for one. Seed 87 of the simulator then fenced a worker that paused for 0.5 s while its queue jumped by 0.7 s. That had two causes. The simulated queue
delivered its bulk data to nobody; it now goes to two workers, like replicas. And their answers can be late too, so the leader now waits for every worker that is not silent itself, which also removed that timer.

The query costs two messages for each worker, and only when a peer has missed a node and its beacons have stopped. Data to a client is not seen. After a pause of the leader all evidence is discarded: the simulator fenced a worker for a cut that had ended 10 s earlier.

Seconds from the fault to the next allocation:

| | Before | Now |
|---|---|---|
| Simulator, 24 nodes: 1, 4 or 5 machines cut off, 12 cases | 2.5 by default | 0.80 to 1.00, with one restart |
| 8 workers in network namespaces: cut off; stopped | 2.5 by default | 0.90, 1.00; 1.02, 0.94 |
| The same, with the leader killed too | 2.5 to 2.6 | 2.48, 2.58 |

In those namespaces, a gang with an allreduce of 4 MB and a checkpoint every five rounds had one link limited at a random moment. At 20 Mbit/s with queues of 0.05 and 3 s, and at 5 Mbit/s with 3 s, the beacons sufficed.
At 10 Mbit/s with 1.5 s, another worker's sign of life prevented the fence. Each is one run.

**Racks.** The heartbeats of machines that fail together are up to 0.5 s apart, so a retry at the first one's timeout could choose the others, and wait for their loss. An early fence therefore suspects every worker that has been silent for 0.7 s.

## The wait for the previous ranks

On 100 machines, a killed rank was fenced after 32 ms, the retry waited 146 ms for the other ranks' exit, and its wire-up took 76 ms. The fence and the allocation can share one etcd transaction, so that wait was the engine's largest part.
It [shortens the exit](path-probes.md#the-abort-after-a-crash) of 3,200 ranks on one host by about 0.1 s, but a killed worker never had it. A retry after a killed rank now starts at once, unless the ranks request GPUs or memory.

## On 100 machines

One run each, beside 8.3 to 8.6 s without a fault. All three resumed from round 90, and the three scans without a fault had no abort.

| Fault | Added time; goal | From the last round to the allocation | Launch | Until the first round |
|---|---|---|---|---|
| One machine cut off | 2.0 s; 1.8 s | 1.12 s | 0.18 s | 0.33 s |
| 10 consecutive machines cut off | 2.1 s; 2.5 s | 1.06 s | 0.18 s | 0.33 s |
| The leader paused, and a machine cut off | 4.5 s; 3.5 s | About 3.3 s from the fault, estimated from the slots' time in the first run | 0.17 s | 0.38 s |

The rest of each is the rounds since the checkpoint, and the variation between scans.

In the last row, the reason `did not report to the new leader` is the same whether or not a peer's report ended the wait. One must have: without it the election's 2 s and the minimum of 3 s follow each other.
By the constants, the election takes 2.0 to 2.25 s, loading follows, and the new leader then waits 0.6 s and for every other worker's inventory. A peer's silence of 2.5 s arrives with a heartbeat, after at most 3.0 s.
The leader's log of that run was not kept. The largest part is the election: 5 missed heartbeats instead of 8 would save 0.75 s, but its false elections have not been measured.

## Spares

A spare with reserved slots would cost every gang a node. Tasks of lower priority can be evicted at once, so a spare only fetches the program, and the retry prefers it. Its gain is one download, and was not timed.

A node used to leave its worker after any failure of a process, and thereby lost its retained memory. It now stays after the first kill by a signal.

## What remains

- If the leader fails with a rack, the nodes that have only each other as peers are not reported, and the new leader waits for them. In the simulator, whose gangs have only the tree's links, the retry followed
  after 4.8 s for 5 or 10 of 100 nodes, and 9.8 s for 40 of 400. With a leader that survives, all four cases took 0.9 to 1.0 s.
- A worker that can send but not receive still sends beacons, so the fence timeout does not help.

The default fence timeout is now 1.5 s, because [1 s aborted a gang for a pause together with a queue](../bugs/gangs/early-fence-with-a-pause-and-a-queue.md). The figures above for 1 s need that setting.
