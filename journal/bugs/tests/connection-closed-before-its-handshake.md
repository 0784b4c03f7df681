# The scripted detector miscounted its open connections

`test_gateways_take_over_and_restart_while_the_cluster_is_down` timed out in one of three full runs, and in 34 of 96 runs with 48 at a time.

**Cause.** The test's detector subtracted disconnections from handshakes. A standby that is killed while it opens its 32 connections closes some before their handshake, so the count
was negative and never reached 0. The other candidate, a gateway that survives its worker, would have left a positive count.

**Fix.** The detector counts accepted connections. Then 1 of 96 runs failed, because the test listed the gateways before the standby's first report. Its fixture now waits for both.
