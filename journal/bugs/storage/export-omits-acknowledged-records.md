# An export omitted acknowledged records

## How it showed

The storage tester killed a writer and the holders of its open segment. `data export` succeeded with 0 of 100
acknowledged records.

## Cause

A read returned the sealed segments without regard to the writers' acknowledged sequence numbers.

## Fix

A read of an open stream waits until the sealed segments reach those numbers, and fails after 15 s. The catalog asks
live writers to seal their current segment.

## Alternatives and wrong guesses

Refusing only while a recovery is reported as stalled leaves the first 35 s after a writer's death wrong.

## Cost

Reading a stream that is being written takes up to one writer heartbeat, 0.5 s, longer.

After a writer's failure, reads fail until its segments have all their replicas, which needs as many workers as the replication factor.

## Tests

The two `StorageCatalogTest.ReadOfAnOpenStream` tests. `StorageClientTest.EndSegmentPublishesExactlyTheEarlierRecords`
had asserted that a read omits a flushed record; it now checks the published count, and that the read is complete.
