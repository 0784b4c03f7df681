# Use of a restored dataset before its holders return keeps it unreadable

## How it showed

The tester of the restore fixes restored a backup from before a compaction, and started the holders of the merged blocks
a few seconds after the first client. A stream that got one new record stayed unreadable. A job on a sealed stream
blocked all its readers while it waited, and a job on a saved dataset kept waiting for the deleted blocks.

## Cause

The catalog adopts a compaction's index only if it covers all parts of the dataset and no job has pinned it. A job keeps
the manifest that it saw first.

## Fix

Open. The merged blocks stay on their disks. Start all workers before clients after a restore, and cancel and resubmit a
job that waits for such blocks.

## Alternatives and wrong guesses

Considered but not built: keeping the new parts after those of the index. The index has no sequence numbers, so records
that a writer repeats after the restore would appear twice. Adopting despite a job changes that job's partitions.

## Tests

`DatasetCompactorTest.RestoredStreamThatIsUsedBeforeItsHoldersReturnFindsTheMergedBlocks` is the expected failure for
the two stream cases.
