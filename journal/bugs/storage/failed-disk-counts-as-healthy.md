# A disk that failed under a running worker was never repaired

## How it showed

The storage tester made a worker's file operations return EIO. No copy started, the worker stayed healthy, and the next
lost disk lost the dataset.

## Cause

A verification that could not open the file reported the replica as durable again, and nothing examined the disk as a
whole.

## Fix

A replica that cannot be read does not count until it is read. Each worker writes and syncs a small file every 5 s; after
two errors the catalog counts none of its replicas, repairs them elsewhere and warns. From the tester's leads: a
transient read error no longer shortens a replica, and a verification rewrites a corrupt header.

## Alternatives and wrong guesses

Marking the replica as corrupt would destroy it after a mere shortage of descriptors.

The first probe only synced the directory. The tester of the fix showed that this can succeed while all file operations fail
(`BlockStoreTest.DiskProbeFailsIfOnlyFilesFail`).

## Cost

One small synced write for each worker every 5 s. A disk that works again is read completely.

## Tests

`test_failed_disk.py`, and `BlockStoreTest.ReplicaThatCannotBeOpenedIsNotDurableUntilItIsRead` with the two tests after
it.
