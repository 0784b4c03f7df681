# Workers that started late failed a checkpointed job

## How it showed

The storage tester and the operator tester restarted a cluster, with both holders of a gang's input 35 s late. The job
failed as nondeterministic and lost its checkpoint.

## Cause

The recomputation of the input needed an unreplicated, random ancestor. Its divergence failed the job after 30 s,
because only the diverged stage's own replication was considered.

## Fix

The 30 s do not apply while needed replicated output of a later stage is unreachable. The job names that block and waits
for its queue timeout. Recomputation still starts at once.

## Cost

If those disks are destroyed, the job fails after its queue timeout instead of 30 s.

## Tests

`LateWorkerTest.DivergedAncestorDoesNotFailAJobWhoseReplicatedInputReturns`.
