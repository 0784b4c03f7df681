# With enough metadata, no new leader finished reading it

## How it showed

The crash tester slowed etcd's responses, and queued jobs with records of 640 KB. Each read ended in a compacted
revision or a timeout, and started over.

## Cause

All pages were pinned to one revision, which etcd compacts after a minute, and each had 1,000 keys of any size.

## Fix

Only the leader writes these keys, so it reads them without a common revision; the digest verifies the result. Pages
start at 16 keys, aim at 3 MiB and have at most 250 keys. A failed page is repeated with one key.

## Cost

More requests for the same keys. The duration of a failover still grows with the stored scans.

## Tests

`test_new_leader_finishes_its_read_while_etcd_compacts_revisions`.
`FailoverStateTest.RecordsThatPrecedeLeadershipDoNotGrowWithTheSealedDatasets` is the expected failure for that duration.
