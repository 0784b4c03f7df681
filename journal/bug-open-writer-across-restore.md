# A writer that stayed open across a restore lost records silently

## How it showed

The tester of the restore fixes kept a writer open from before a backup until after the restore. Every call succeeded,
and the stream had 10 of its 40 records.

## Cause

The restored catalog still knew the writer. It took seals of unknown segments for repetitions, and the close discarded
the segments that were open at the backup.

## Fix

An update repeats the sequence number and segment index that the catalog has confirmed. If the catalog has less, or a
close would discard acknowledged records, it fences the writer and recovers the backup's segments. The writer continues
if they have all its records, and otherwise gets `data_loss`. That no longer makes the stream unreadable.

## Cost

Records written after the backup can be missing, as after any restore. Only the writer is told.

## Tests

`StorageCatalogTest.WriterThatIsAheadOfARestoredCatalogIsRecovered`.
`WriterThatResumesBeyondItsRecoveredRecordsReportsTheirLoss` now expects the error in the writer's response instead of
the stream.

A reviewer noted a cost of recovering a writer that is ahead of the catalog. If it resumes beyond the recovered records, only the writer gets the error; readers get
the shorter stream, where they used to get an error. That is right after a restore, but the code does not check that there was one, so a
[rollback that goes unnoticed](bug-20-single-member-rollback-unnoticed.md) has the same effect. `WriterThatResumesBeyondItsRecoveredRecordsReportsTheirLoss` is weaker in that respect.
