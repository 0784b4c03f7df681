# A leader that was cut from the workers never resigned

## How it showed

The history tester let a coordinator win the election while it was cut from all workers. The cluster stopped, although
two standbys reached everything.

## Cause

A leader resigned only after it had heard several workers and then none.

## Fix

Workers without a leader probe all coordinators. Each standby publishes how many it hears, and the leader resigns if
that exceeds its own live workers for 4 s.

## Alternatives and wrong guesses

Resigning whenever no worker registers would rotate the leadership forever in a cluster whose workers are stopped.

## Cost

Workers send probes from 4 s after their last contact with a leader, also if their connections are refused.

## Tests

`test_leader_that_no_worker_reaches_yields_to_a_standby`.
