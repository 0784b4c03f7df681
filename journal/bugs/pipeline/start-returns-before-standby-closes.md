# `pipeline start` returned while an early standby still had to hand over

**Found by** the search for a failure of `test_one_of_two_subscribers_reads_pushed_positions`, which once used 99 of 100 frames on a loaded machine.

**Cause.** A standby that starts 3 s before its primary takes the PUSH sockets. The command returned when the primary reported, and so just before the standby's close, as
[after an update](series-right-after-update-loses-frames.md). With a primary that was 4 s late, an acquisition that began 0.95 s after the return left 6 frames without a position.
Five other delays lost none.

**Fix.** A start waits for that handover as an update does.

**Not confirmed** as the cause of the test's failure, whose logs are lost. [A primary's needless close](primary-closes-pushed-positions.md) is likelier. Exactly one frame without a position means that two gateways divided its samples. Pausing the primary
for 1.8 s during the acquisition also does that, and cost 4 to 6 frames in four runs. That loss is the stated one of a paused gateway. A coordinator that was paused for 3.3 s during the start cost none in six runs.

**Cost.** A start takes up to 5 s longer if a standby has taken over.

**Test.** `test_start_returns_after_an_early_standby_has_closed`.
