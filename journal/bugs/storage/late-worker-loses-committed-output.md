# A worker that missed a failover failed a checkpointed job

## How it showed

The history tester paused a worker for 9 s while the leader was killed. A later join needed that worker's random shuffle
output, which a checkpoint had fixed, and the job failed as nondeterministic although the blocks were intact.

## Cause

The stage's record had only the fingerprints of unreplicated output. Its manifests came from the workers' reports, which
a leader accepts only during its recovery and which a restarted worker no longer has.

## Fix

The record has the manifests whenever the stage has more than one consumer, because only then can it be needed after a
commit.

## Alternatives and wrong guesses

Accepting late reports would not cover a restart of the worker or of the cluster.

## Cost

Such a commit writes the shuffle's manifest to etcd. Above 250 MiB it is omitted.

## Tests

`FailoverStateTest.CommittedOutputOfALateWorkerStaysReadable`.
