# One subscriber's unreadable spool blocked the other's intact copy

**Found by** the beamline tester.

**Cause.** Of two subscribers, the second uploads only if the first lacks frames or is unreachable. A first that could write its spool but not read it was neither.

**Fix.** A read that hangs or keeps failing for 5 s raises an alarm, and the gateway counts as blocked, as after a failed write. The spool tracks each failed
position, because the indexing reader can succeed on new records while the uploading one fails on old ones.

The spool itself repeats a failed read. The controller withdraws a blocked gateway's route, so no upload would ever end the alarm. An alarm that simply expires would
start a new version of the scan each time.

**Cost.** One idle thread for each spool.

**Test.** `test_unreadable_spool_of_one_subscriber_blocks_no_result`.
