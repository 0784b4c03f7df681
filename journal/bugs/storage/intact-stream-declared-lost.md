# Segment recovery declared an intact stream lost

## How it showed

The operator tester exchanged the workers' directories. The engine tester started workers before their disks were
mounted, restored a backup after disk replacements, and wiped disks that held only empty segments. Each time a stream
with an open writer stayed unreadable.

## Cause

The recovery inferred a loss from the disk IDs, not from the records, stored the error for good and released the
segments.

## Fix

Records are missing only if the recovery ends below the acknowledged sequence number. It asks every worker that reports
a replica. If records are missing, the segments stay open and protected, also after a seal, and each new inventory
repeats the recovery. A writer that resumes after the loss of unacknowledged records gets an error, but the stream stays
readable.

## Alternatives and wrong guesses

Leaving such a stream unsealed is simpler, but blocks whoever waits for the seal. A repair's copy can have the first
sequence number 0 in its header, so it is used only if that number is known to be right.

## Cost

While records are missing, a new writer with the same name is refused, and the remaining replicas of those segments are
not repaired. A stream that an earlier release marked as lost stays lost, because that release deleted its segments.

## Tests

`StorageCatalogTest.LossOfEmptySegmentsLosesNoRecord` and `SealedStreamIsReadableAgainWhenItsAcknowledgedRecordsReturn`.
