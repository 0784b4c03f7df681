# A detached node saved stale sums in a checkpoint

With `--object-delay 2`, a retry could restore a checkpoint with wrong pending sums, and then gave another image without an error. It was found by reading, and no random run hit it.

## Cause

A node stores its tiles of the checkpoint of round c, and copies their pending sums in rounds c and c + 1. The gang detaches a node only after it has that node's errors, which a new follower sends
`object_delay` rounds later. That order protected the copy. But when any node was detached, `handle_role_changes` completed all errors up to the current round. A node that became a follower in round c + 1, by the
report that detached another, thus sent its errors before the copy. If it then paused until it was detached too, `save_remaining_checkpoints` saved its incomplete tiles.

## Reproduction

It needs a changed build, because measured speeds rarely give this sequence. On 8 nodes, with `--rounds 65 --object-delay 2 --probe-interval 4 --checkpoint-interval 33`:

1. `apply_probe_sums` replaces the reports by equal ones. It adds a link delay of 100 s for node 2 from round 8 and for node 5 from round 32, and omits the reports of followers.
2. In round 34, node 2 is detached and node 5 becomes a follower. Node 5 sleeps for 1.5 s after `apply_gradients`, and is detached in round 58.
3. Rank 1 kills itself after the last round, so the retry restores round 33.

The object differed in three of three runs. It was right with `--checkpoint-interval 34`, and in three of three runs with the fix.

## Fix

At first the gang waited only for the errors whose sums had started anyway, which kept the order. No test could force that sequence.

Now the errors protect nothing. A follower announces each round that it starts, and is [detached](../../decisions/detachment.md) only after it has itself passed the round in which it copies its last part of a checkpoint.
`save_remaining_checkpoints` checks that the copy is complete.

## Test

`DetachmentTest.WaitsUntilTheFollowerHasPassedItsPendingRounds` scripts the rounds of a follower and of its reporter.
