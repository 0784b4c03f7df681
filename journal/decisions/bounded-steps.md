# Bounding the leader's steps

## Problem

One thread runs the leader's state machine and sends its election heartbeats, and a standby takes over after 2 s. A longer step therefore causes an election,
and the next leader usually repeats that step. Below that, every step delays all users' requests. The goal is 0.1 s.

Nothing measured it. `bench-leader-steps` now drives the production core with scripted workers and takes the CPU time of each call, and the server exports its longest step.

## Options

| Option | Why not |
|---|---|
| Heartbeats from another thread, or a longer timeout | A hung leader would stay in office, and requests would still wait |
| A time budget for each step | The core would read a clock, and the simulator would no longer be deterministic |
| **A count of items for each activity, with `has_backlog` to request the next step** | Chosen. A job of up to 1,000 tasks behaves as before |

## What was long

Longest step in ms, with 1,400 workers, on a 32-core host with a load average of 45 to 200.
The first column already has the [shuffle's index in its blocks](shuffle-index.md). One run for each figure.

| Step | Before | Now | Change |
|---|---|---|---|
| Accepting the reported results after a failover, 200,000 tasks | 1,950 | 30 | 1,000 in each step, producers first |
| Ending that job | 1,230 | 33 | The fragments go to the `Backlog`, and the catalog releases and examines 1,000 blocks in each step |
| Its tasks' reports | 85 | 11 | Hash tables of retentions and writers are sharded |
| Launching 11,200 tasks at once | 36 | 23 | A scheduling pass ends after 1,000 tasks |
| Losing 1,000 of 10,000 workers | 208 | under 102 | 100 in each tick |
| Any registration or loss | All witness lists, each by a pass over all workers | | Only the lists that name the worker, or all after a 32nd of the workers has changed |

These were changed together with smaller pages of inventories and finished tasks, and with glibc's fast bins switched off, so the rows are not gains of one change alone.
[The manual](../../docs/performance/scheduling.md#longest-step) has the current figures at full size.

## Wrong guesses

- Sharding a hash table did not remove its pauses: steps of 141, 276 and 412 ms remained at a million tasks. Consecutive identifiers fill all shards equally,
  so all grew within 256 insertions. With a different load factor for each shard, the longest was 46 ms.
- Bounded steps do not bound a *turn* of the event loop, which runs up to 128 of them. That caused [its own elections](overload-collapse.md#elections-that-cause-elections).
- The deterministic simulator cannot run a gang on 3,200 nodes: its workers passed 35 GB before the phase ended. Hence the scripted workers.

## What stands in the way

- **Replicated output.** Its stage record, the ended job's record, the archive's retention and each `GetOutput` handle all its blocks in one step: 1.5 to 1.8 s for
  200,000. Retaining the archive's blocks in pages was built and removed again, because the two records alone took as long. All four need pages, and so does the client's lease.
- **A worker's loss or registration** visits all its replicas. That needs the [catalog on demand](dataset-compaction.md#a-plan-for-loading-on-demand).
- **One reduce task of very many blocks,** and the list of a shuffle's blocks, are each built in one step.
- **A plan** visits all tasks of its job: 35 to 50 ms for a million.
- **Deleting a million blocks** has single steps of 107 to 214 ms, in the examination of 1,000 blocks; at half a million it has 22 ms. Disabling the heap's trimming did not remove them. The likely
  cause is `malloc` sorting the chunks that were freed just before, many of them by the benchmark's own workers. That is not established.
- **A gang on 3,200 nodes** has steps of 65 to 102 ms, for its launch and for checkpoints of 9,600 replicas.
