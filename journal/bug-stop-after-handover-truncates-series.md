# A stop after a handover truncated a paused series

**Found by** the beamline tester. A series paused after half of its frames. In that pause, `pipeline update` replaced the gateway, and `pipeline stop` or `cluster stop` then returned at once.
Nobody read the other frames.

**Cause.** `GatewayInstance::is_series_in_progress` consulted only its own spool, which had no message of the series yet.

**Fix.** Until its first message, a capturing gateway reads the status of the newest active scan with each view of the cluster. If that series has not ended on its socket, a stop waits
for it as for the gateway's own, at most for `idle_timeout`. The read cannot wait for the stop, because the coordinators may end first.

**Cost.** One status read for each view, while a gateway has no message and a scan is active. A stop after a handover in an abandoned series waits for `idle_timeout`, as it does without one.

**Not covered.** A successor whose process has captured messages before, such as a standby that takes over for the second time, still consults only its spool. This has no test.

**Test.** `test_stop_waits_for_a_series_that_pauses_during_an_update`. The tester's script also passes with `cluster stop`, and with a killed gateway.
