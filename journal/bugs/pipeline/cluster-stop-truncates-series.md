# `cluster stop` truncated a series in progress

**Found by** the review of the fix for [`pipeline stop`](restart-and-stop-lose-frames.md).

**Cause.** A gateway that expected no successor closed at the detector's first pause of 0.25 s, even within a series, and closed its position source with it. If the detector
did not pause, the command killed the worker after 10 s.

**Fix.** The gateway waits for the series as it does for `pipeline stop`, and then [for its positions](stop-loses-late-positions.md). Meanwhile it updates its state directory's modification time, and
the command's 10 s count from that time. A plain wait for the worker's `shutdown_timeout` would never end with a hung gateway, whose timeout is a year.

**Cost.** Stopping a cluster during an abandoned series takes up to `idle_timeout`. The command prints the `kill` that ends the wait.

**Test.** `test_cluster_stop_waits_for_the_series_in_progress_and_its_positions`.
