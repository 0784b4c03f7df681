# A scan without its start message got an older series' geometry

**Found by** the beamline tester, during a backlog.

**Cause.** The controller remembered only the scan that it had sealed last. Short series upload concurrently, so a scan was sealed and planned before its
predecessor, or was first seen after a later scan's seal. The copy for a deleted predecessor had the same mistake: it was that of whichever scan had finished last.
A start message that arrived late was not found either, because only the first version's description was read.

**Fix.** `scan_order.h` orders the series by the sequence numbers of a shared spool, and otherwise by time. The controller selects the last described scan before each
scan without a start message, among the active scans and the 16 that began last. Such a scan is not sealed while a reachable gateway holds an earlier start message. If an
unreachable gateway delivers a nearer one afterwards, the scan gets a new version. The copy names its scan, and is used for no other.

Start times alone would not do: the messages of one read have equal times, and the gateways' clocks differ.

My first version began that new version at once. After a long cut, each start message of the backlog then solved all later scans again, so it now waits for the backlog to reach the scan.

**Cost.** Up to 16 entries in the controller's record, and one attribute write per scan. If the predecessor is unknown, or was deleted and has no copy, the scan is
stored without a result.

**Tests.** `test_lost_start_in_a_backlog_gets_the_geometry_directly_before_it`, and `check_previous_scans` in the seeded `PipelineSimulationTest`.
