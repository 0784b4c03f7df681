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

## The remaining duration

Two starts of a coordinator with the 300,000 keys of `bench-catalog --scans 50000 --compacted --store-in` took 57 and 62 s, at a load average of 135 on 8 cores.

| Part | CPU time |
|---|---|
| etcd, which serves the pages through its JSON gateway | 21 to 22 s |
| The coordinator, until it leads | 11 s, of which the benchmark attributes 4 s to loading the catalog |
| The inventories of 404 workers afterwards, in the benchmark | 7 s |

Parallel reads or a binary protocol were not built: even a read that took no time would leave the catalog and the inventories, 11 s in sequence.
A failover of 2 s needs standbys that keep both current, or a leader that [loads old datasets in the background](../../decisions/dataset-compaction.md#second-step-the-cost-of-a-failover).

## Tests

`test_new_leader_finishes_its_read_while_etcd_compacts_revisions`.
`FailoverStateTest.RecordsThatPrecedeLeadershipDoNotGrowWithTheSealedDatasets` is the expected failure for that duration.
