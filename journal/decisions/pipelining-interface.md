# What the engine offers to pipelined solvers

## Problem

A solver that applies its sums late met four obstacles. Executions of one region plan ran one at a time. Every rank had to enter
every allreduce, although one of eight computes on `host` and four on `facility`. Progress needed a thread that competes with the
computing ranks. Each checkpoint waited for the previous commit, which is a barrier every 10 rounds.

The alternatives below were rejected by reasoning, and were not built.

| Choice | Alternative | Reason |
|---|---|---|
| `run_on_first_ranks`: idle ranks skip the operations, and adopt the first rank's sequence number and hash afterwards | Subcommunicators | Each would need its own sequence in the status page, the votes and the stall diagnosis |
| The worker sees an idle rank as a waiting copy of local rank 0 | Show its own last call | After the collective timeout it would be reported as missing |
| Idle ranks wake to send their own checkpoint vote | Local rank 0 votes for them | The worker reads the ranks' sockets in any order, so a proxy vote could pass the rank's own earlier or later one. The cost is a wakeup every 10 rounds |
| One plan with an offset for each array | One plan per array | Planning is a global allgather, and the routes are equal |
| `advance_requests` between frames | A progress thread of higher priority | Unprivileged ranks cannot raise a priority, and each message would still cost two context switches |
| Local rank 0 executes node and region allreduces | The last rank executes the regions | That rank may be idle. One rank also needs only one set of connections |
| The worker queues up to 4 checkpoints per rank, and commits one at a time | Concurrent commits | The commit protocol stays unchanged. A queue absorbs jitter, but not a commit that always outlasts the interval |
| That queue is opt-in | On by default | Programs may rely on the previous checkpoint being acknowledged when `save_checkpoint` returns |

Idle ranks save 36% of the collectives' CPU time (`node-allreduce-messages.md`). The other parts have no timing of their own here.

## Tiles sent as they are finished

| Choice | Alternative | Reason |
|---|---|---|
| Start first, then finish rectangles | One plan for each stage of the computation | The order in which tiles finish differs between nodes, and may differ between rounds |
| A message leaves when all its tiles are finished | A message for each call | The number of messages is a large part of the cost |
| Each rank reports tile indices to the first rank through the node's message rings | Flags in shared memory | Their size would depend on the plan and on the executions in flight |
| Each node chooses the form | One form for the gang | The messages between nodes are the same, and only some nodes have work to overlap |

The solver uses it in synchronous rounds. It processes the frames that can reach a shared tile, merges, finishes those tiles, and processes the interior frames
during the exchange. That needs at least 32 interior frames. A node of `facility` has none, because a frame is twice as wide as the node's range of
positions, so the gain is for scans on a few large nodes. Several modes and refined positions are such a case, and are always synchronous.

**Its gain is not shown.** I alternated builds with and without it on two nodes, with 800 frames and 2 ms added to each hop. All runs gave the same bits. The machine's
load was 8 to 52 on 8 cores, and the frames alone took from 3 to 10 s. Only the first pair was fairly quiet: there the wait for the object fell from 3.1 to 1.9 s.

| Seconds of the rounds | 8 ranks | 5 ranks |
|---|---|---|
| Without | 7.6, 10.7, 12.3 | 13.4, 14.2, 16.9 |
| With | 6.7, 11.8, 16.9 | 13.2, 12.4, 18.2 |
