# A stop after a handover truncated a paused series

**Found by** the beamline tester. A series paused after half of its frames. In that pause, `pipeline update` replaced the gateway, and `pipeline stop` or `cluster stop` then returned at once.
Nobody read the other frames.

**Cause.** `GatewayInstance::is_series_in_progress` consulted only its own spool, which had no message of the series yet.

**Fix.** A capturing gateway reads the status of the newest active scan with each view of the cluster. If another gateway has messages of that series, and neither the status nor
the own spool shows its end, a stop waits for it, at most for `idle_timeout`. The read cannot wait for the stop, because the coordinators may end first.

The first fix read the status only until the process's first message. That missed a primary that gets its socket back, and a standby that takes over for the second time.

**Cost.** One status read for each view while a scan is active. A stop after a handover in an abandoned series waits for `idle_timeout`, as it does without one.

**Tests.** `test_stop_waits_for_a_series_that_pauses_during_an_update`, `test_stop_waits_for_a_series_that_returns_to_the_primary` and `StopConditionsTest`. The tester's script also passes with `cluster stop`, and with a drain.
