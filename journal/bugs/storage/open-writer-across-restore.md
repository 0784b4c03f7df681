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

## A regression of that fix

The reviewer of the changed tests saw that only the writer got the error, also without a restore. After a
[rollback that goes unnoticed](../etcd/single-member-rollback-unnoticed.md), readers would silently get the shorter stream.
A writer's record now has the generation of its admission. Unless an operator has accepted a loss since then, missing acknowledged records
are the stream's error again. `WriterThatResumesBeyondItsRecoveredRecordsReportsTheirLoss` has its original assertion, and
`OnlyARestoreAfterTheWritersAdmissionExcusesItsAcknowledgedRecords` covers both sides of a restore.
