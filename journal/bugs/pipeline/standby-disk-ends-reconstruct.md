# A standby's failed spool disk ended `reconstruct tcp://` in mid-series

**Found by** the beamline tester.

**Cause.** The job of a single scan kept the default limit of three failures for all its stages. A standby that could not open its spool reached it within
seconds, and the job's failure killed the primary.

**Fix.** Gateways have no failure limit, as in a standing pipeline. That limit had also been the only report of gateways that cannot start at all. A start now fails
with their error if they have failed three times and none has reported. `pipeline start` used to wait without limit in that case.

Rejected: an engine rule that failures end a stateful stage only while no other instance runs. A gateway that is cut off does not count as running, but still captures.

**Cost.** None.

**Tests.** `test_reconstruct_outlasts_a_standby_that_cannot_open_its_spool`, `test_reconstruct_fails_if_no_gateway_can_open_its_spool`.
