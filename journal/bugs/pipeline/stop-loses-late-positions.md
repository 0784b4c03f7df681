# `cluster stop` lost positions that followed their series by over 5 s

**Found by** the beamline tester. `cluster stop` began during a series, whose positions arrived 7 s after its end, within `idle_timeout`. The stop returned 0, and after `cluster start` the
scan failed with "no positions arrived".

**Cause.** Without a controller, a gateway did not know whether a series had its positions. It waited for the fixed `kShutdownPositionTimeout` of 5 s.

**Fix.** After those 5 s, `are_positions_pending` compares the newest series with the acquisitions in the gateway's spool and in the controller's last record. The gateway keeps the
position source open, and extends the shutdown, until one of them is complete, at most for `idle_timeout` after the detector's last message. Always waiting that long would delay
every stop after a scan by a minute.

The tester of this fix found that a standby that took over after the series did not wait, because it had no message and its process was older than `idle_timeout`.
The timeout now also counts from the start of the capture.

**Cost.** The stop takes up to `idle_timeout` if the newest series is unpaired and its positions never come, or all came before its start.

**Test.** `test_cluster_stop_waits_for_late_positions`, `test_standby_without_frames_awaits_the_positions` and `StopConditionsTest`. The tester's script passes.
