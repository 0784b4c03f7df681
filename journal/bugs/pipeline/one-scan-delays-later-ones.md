# One blocked rank or absent position file held up later scans

Both were documented limits; the engine and capture testers reproduced them.

- A rank that hung in a user's solver stopped the pipeline for 30 minutes, because scans are solved in order. After the job has named a
  blocked rank for 15 s, the scan now gets that reason as a warning and no longer counts as an earlier scan. A default stall timeout was
  rejected: it would fail correct solvers in which one rank computes for long.
- A scan that waited for its positions kept its reservation after it had lost its turn. A reserving gang that has its input now takes the
  slots of the same user's reservation that lacks its input and runs no task. Without the last condition, a tester saw later jobs evict an
  earlier job's own tasks without limit.

A tester of this fix blocked all ranks, so that none waited and none was named. Ranks that use the runtime are now also named when all of
them sleep in their own code (`BlockedRanksTest.NamesAllRanksIfNoneComputes`). If all loop endlessly, they look like ranks that compute;
`BlockedRanksTest.StallTimeoutEndsAGangWhoseRanksAllLoop` is the expected failure.

The blocked gang keeps its slots, so later scans pass only if another gang fits, as it does with the default size. With `reuse_probe`,
a scan that passes uses an older probe. `test_later_scan_passes_a_blocked_one_if_only_one_gang_fits` is the expected failure.

We wrote no fix for these two cases. Freeing the slots means aborting the gang, and a correct solver whose rank computes or waits for long would then
lose its work to every later scan. Passing a solver that merely reports no round would make `reuse_probe` depend on timing for correct solvers.

Tests: `test_later_scan_passes_one_with_a_blocked_rank` and `StarvationTest.ReadyReservationTakesTheSlotsOnlyOfItsUsersUnreadyOne`.
