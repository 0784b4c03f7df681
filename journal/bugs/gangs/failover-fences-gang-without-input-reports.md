# A failover fenced a gang whose producer had restarted

## How it showed

The history tester restarted a worker that had produced a running gang's input, and later killed the leader. The gang
started again although every block had all replicas.

## Cause

Until the gang's first commit, the manifests of its input existed only in the memory of the leader and of the producing
worker.

## Fix

A launch stores the records of the gang's ancestors, marked as uncommitted. The next leader restores them as ordinary
results, which can still be recomputed.

## Cost

The launch's transaction grows by the input's manifest and 16 bytes for each task.

## Tests

`FailoverStateTest.GangContinuesAlthoughNoWorkerReportsTheProducersOfItsInput`.
