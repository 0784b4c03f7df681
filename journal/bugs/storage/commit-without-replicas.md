# A commit was acknowledged although its blocks lacked replicas

## How it showed

The storage tester and the history tester replaced disks one at a time while a gang or task that had already written
output kept running. `underreplicated_blocks` stayed 0, the job succeeded, and its output had one replica or none.

## Cause

A block had a replication requirement only from its commit on, and the commit trusted the holders that the writer had
seen earlier.

## Fix

A worker reports the checksum of a replica that it knows to be complete. If no manifest names such a block after 2 s,
and an attempt or lease protects it, the catalog repairs and counts it; a new leader learns this from the inventories. A
gang's commit waits until the catalog sees all its blocks durable, and fails the
attempt if one is unreadable or after 60 s. Task output and saves wait likewise, up to the queue timeout.

## Alternatives and wrong guesses

The writing worker could announce its blocks, but it does not know when a later checkpoint has replaced them. Surplus
replicas of an unpublished block are not deleted: a slow writer would see each new target vanish.

The first version only waited for the ordinary repair, which starts after 10 s. The tester of the fix thereby failed a finished job
with a queue timeout of 5 s. Awaited copies now start at once, and have at least 10 minutes
(`LateWorkerTest.OutputThatACommitAwaitsIsRepairedAtOnce`).

After a pause of 3 s, a commit also waited behind the verification of a worker's 4.2 GB, and its attempt was fenced. An awaited
copy now overtakes that queue (`StorageCatalogTest.ExpeditedRepairRepeatsAQueuedCopyAsUrgent`).

A first checkpoint also waited for the second replica of the gang's input. On nearly full disks the tester's gang could then never
save one. The checkpoint does not name those blocks, which are counted and repaired anyway, so they only have to be readable.

## Cost

A commit waits for the holders' reports, which they send before they acknowledge the write. If a holder fails just then,
it also waits for the detection and one copy.

## Tests

`CommitDurabilityTest` and `UnpublishedBlockTest`.
