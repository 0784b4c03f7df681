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

## Large outputs

The stage's record, the ended job's record, the archive's retention and each `GetOutput` handled all blocks of a replicated output in one step: 1.5 to 1.8 s for 200,000. Saving 100,000 took 1.4 s, and
reading their manifest 1.5 s. Retaining the archive's blocks in pages had been built alone and removed again, because the two records took as long.

| Part | Change |
|---|---|
| The stage's record | It reuses the commit of a prefix that open streams have. The backlog writes the pages while each plan confirms that a commit is possible, and a last, small record publishes them |
| The ended job's record, the archive | The pages outlast the job, and the archive shares the stage's dataset, so nothing is copied or retained again |
| A saved dataset | The job passes pages to a draft in the catalog. A new leader already deleted parts without a record |
| Reads | A cursor, which the client must ask for: one of an earlier release would take the first page for the whole output |
| The client's lease, renewed every second | Above 5,000 writers it stays a sorted list, which is searched instead of counted |
| Durability in each plan | A flag for each fragment instead of two hash lookups |

The longest step at the end of 200,000 tasks fell from 1,469 to 22 ms, on a host with a load average of 30 to 150. The parts were changed together. Two further long steps appeared only when the
benchmark also read the output: 100 leases of pages expired in one tick (257 ms), and pages of 5,000 blocks took 160 ms, at 30 us for each block with its locations and grant. They now have 700.

## What stands in the way

- **A job's input** from a saved dataset or a sealed stream is copied, fingerprinted and retained in one step. So is the manifest of a stream that is open or not yet compacted, when a client reads it.
- **A worker's loss or registration** visits all its resident replicas, which [paging](paged-datasets.md) bounds except for those of jobs.
- **One reduce task of very many blocks,** and the list of a shuffle's blocks, are each built in one step.
- **A plan** visits all tasks of its job: 35 to 50 ms for a million.
- **Deleting a million blocks** has single steps of 66 to 79 ms, and 134 ms with three replicas. The likely cause is `malloc` sorting the chunks that were freed just before, many of them by the
  benchmark's own workers. That is not established.
- **Reading an output of a million blocks** had one request of 295 ms, measured before the pages became smaller. It was not attributed; the lease's list of 8 MB is the other candidate.
- **A gang on 3,200 of 10,000 workers** has steps of 60 to 70 ms for checkpoints of 9,600 replicas, mostly in the block table. Its retry after the loss of 1,000 workers takes 110 to 134 ms: about 50 in the
  scheduler's pass and 47 in building the launches, which share one step. A hash index of the catalog's workers changed neither measurably.
