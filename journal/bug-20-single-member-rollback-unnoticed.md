# A single etcd member with an old disk can lose recent writes unnoticed

## How it showed

The audit of the promises saw an idle leader continue after its only etcd member had returned with an old disk, and
deduced the other case.

## Cause

A leader noticed only at its next transaction. Witnesses store a write's position up to 0.5 s after its acknowledgement.

## Fix

Partly fixed: an idle leader now checks the store every 2 s. Still open: if the witnesses also lose power, and the old
disk lacks only the writes of their last 0.5 s, nothing notices. Three etcd members prevent this.

## Alternatives and wrong guesses

Not built: acknowledging a write only after a witness has synced its position. No submission or cancellation could then
be acknowledged without a live worker. A rollback of all disks together leaves no evidence at all.

## Cost

One read-only etcd transaction every 2 s.

## Tests

`MetadataIntegrityTest.IdleLeaderNoticesARollback`. `RollbackIsNoticedIfAllWitnessesLoseTheirUnsyncedPositions` is the
expected failure.
