# `cluster stop` loses positions that follow their series by over 5 s

**Open. Found by** the beamline tester. `cluster stop` began during a series, whose positions arrived 7 s after its end, within `idle_timeout`. The stop returned 0, and after `cluster start` the
scan failed with "no positions arrived". Its frames stay stored. `pipeline stop` keeps such positions, so run it first.

**Cause.** Without a controller, a gateway does not know whether a series has its positions. It waits for the fixed `kShutdownPositionTimeout` of 5 s.

**Fix.** Not attempted. Waiting for `idle_timeout` would delay every such stop by a minute, so the gateway must compare the series and the acquisitions in its own spools.

**Test.** `test_cluster_stop_waits_for_late_positions` is an expected failure.
