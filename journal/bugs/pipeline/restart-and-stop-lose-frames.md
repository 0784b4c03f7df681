# A rolling restart or a stop lost frames

**Found by** the detector and capture testers: 72 of 75 frames after a rolling restart, 83 of 200 after `pipeline stop`, and half of the positions
after a stop that directly followed a scan.

**Cause.** A shutdown waited at most 2 s for a successor, and a stop 1 s for a pause. The position source closed with the detector.

**Fix.** A leaving gateway needs recent evidence of a successor until it closes, and stays if that evidence ends. Only a stop of the whole cluster needs
none. The gateway recognizes that by the absence of coordinators or of other workers, because a signal from `cluster stop` would not cover systemd. A stop waits for
the series that had begun, and keeps the position source open until that scan is paired.

**Cost.** SIGTERM to the only worker that can run a gateway waits for another one, a stop or a second signal. Stopping during an abandoned series takes
`idle_timeout`. `cluster stop` takes up to 4 s longer with a single gateway.

**Limits.** A series that follows the one in progress without a pause of 0.25 s is truncated, since a stop would otherwise never end.

**`job cancel`** killed a gateway during a series without a word. A gateway now reports the metric `active_captures` while a series or its positions are incomplete, and the command
refuses then, names `pipeline stop`, and needs `--force`. The metric lags by about 0.1 s.
The tester of this fix found that a command issued during a failover reached the new leader before the metric did. It now waits until `capture_reports` counts every gateway.
A first attempt counted only the running instances, which a recovering leader does not know yet.
After 3 s it decides without the others, because the gateways of earlier releases and of `reconstruct` never report; their cancellation takes that much longer.
`Client::cancel_job` and the job of `reconstruct` have no such check.
Two designs that wait were examined, and neither was built:

- The gateway outlives its job until the series ends. The socket's claim ends with the job, so after an abandoned series it would take half of the next pipeline's first scan.
- The job stays until the gateway returns. That is `pipeline stop`. It would leave no command that frees a socket from an unreachable gateway, and would refuse the documented
  `pipeline start` directly after a cancellation.

**Open.** A second SIGTERM kills a gateway during a series. No change was attempted: the manual promises that this signal ends the wait, and `cluster stop` prints it as the way to do so.
`test_second_sigterm_waits_for_the_series_in_progress` is an expected failure.

**Tests.** `test_cancellation_is_refused_during_a_series`, `test_cancellation_during_a_failover_is_refused`, `test_worker_shutdown_waits_for_a_successor`, `test_shutdown_of_all_workers_needs_no_successor`, `test_stop_waits_for_the_series_in_progress_and_its_positions`.
