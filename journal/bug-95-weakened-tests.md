# Other tests lost strength, or no longer run the default settings (open)

A review of the tests' history found eleven. For example, the disk fault tests use two replicas although streams have three, and the test of very large sums uses synchronous rounds.
One weakened test hides a defect: a worker that loses 1% of its packets in one direction is not degraded.

## Cause

When a default or a threshold changed, the test was pinned to the earlier value or given an easier input.

## Fix

Not attempted yet.

## Cost

None yet.

## Test

Expected failure: `WorkerHealthTest.DegradesWorkerThatLosesOnePercentInOneDirection`.
