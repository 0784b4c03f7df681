# Use of a restored dataset before its holders returned kept it unreadable

## How it showed

The tester of the restore fixes restored a backup from before a compaction, and started the holders of the merged blocks
a few seconds after the first client. A stream that got one new record stayed unreadable. A job on a sealed stream
blocked all its readers while it waited, and a job on a saved dataset kept waiting for the deleted blocks.

## Cause

The catalog adopted a compaction's index only if it covered all parts of the dataset and no job had pinned it. A job kept
the manifest that it saw first.

## Fix

The outcome no longer depends on who comes first. Writers and new jobs wait until a restored stream has adopted an index, or has a
replica of each of its own blocks, which shows that it was not compacted. Its record stores that, so later failovers do not wait again.
A restored job that reads a compacted stream fails at once: it had ended, or the stream would not have been compacted. A stage that has
not started gets the new manifest of a saved dataset, which has the same partition count, and the job's record is written again.

## Alternatives and wrong guesses

Considered but not built: accepting records at once, after those of the index. The index has no sequence numbers, so records
that a writer repeats would appear twice; with them, new records that reuse a number of the lost history would be dropped.

## Cost

A restored stream whose blocks are gone accepts no records; its writers time out with that reason. One etcd write and up to 0.1 s for the first use of a restored stream.

## Tests

`RestoredInputTest` and `DatasetCompactorTest.RestoredStreamThatIsUsedBeforeItsHoldersReturnFindsTheMergedBlocks`.
