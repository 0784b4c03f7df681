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

This was not built. With a delayed sum, the whole exchange already overlaps the next round. In a synchronous round of `facility`, a
frame is twice as wide as its node's range of positions, so most tiles receive terms until late in the round. Sending the
others early would split messages, whose number is the larger cost.
