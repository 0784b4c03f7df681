# After a long cut of a gateway, results lacked some pushed positions

**Found by** the beamline tester. A gateway was cut off from the cluster for more than about 32 scans, and shared a `pull+tcp://` position source with the other gateway meanwhile.

**Cause.** The controller's record holds 32 series. `retire_oldest_series` dropped older ones with their acquisitions, even if an unreachable gateway held the rest of their
positions. Those then concerned no known series, and the scan even stopped being provisional. If late frames gave it a new version, the pairing saw only the late share, and
refused one that had the end message but not the last samples. For the same reason, a scan that had only the shorter share did not wait for the other.

**Fix.** A provisional scan keeps its candidate acquisitions in its own status, and `has_pending_positions` keeps it provisional. Once the gateway's backlog reaches its time,
or it gets a new version, the series and those acquisitions return to the record. No series is retired while a returned gateway has yet to deliver its part.
A scan whose acquisition lacks its last samples is compared with later messages like one without any.

A larger record was no option: it is written with each report, and the matching is quadratic in its size.

My first version still failed beyond 160 scans, because the other gateway's unclaimed acquisitions displaced the backlog's, and beyond 300, because the controller deferred the oldest
provisional scans. Retiring a series while its successor awaited a new version removed a rival, and gave one seed wrong positions.

**Cost.** The acquisitions in the status of a provisional scan. A failed scan is provisional too while a gateway may hold positions for it.

**A cut of over an hour.** The gateway's report then expires, so the scans stopped waiting and dropped their acquisitions. A finished scan that lacks positions now
keeps them, and waits again when another gateway reports its copy of the frames. `UsesThePushedPositionsOfAGatewayWhoseReportHasExpired` shows this in the model only.

**Still open.** In the model, a cut of 660 scans passes. With 1,000, some scans lack their late positions, which stay stored. The controller tracks at most 900 provisional scans.
The exact cause was not found, for lack of time, but the threshold follows `active_scan_limit`: 250 scans pass with a limit of 160, and fail with 150.
`UsesThePushedPositionsOfABacklogBeyondTheActiveScanLimit` is the expected failure. It has 250 scans and a limit of 100, because 1,000 scans took 35 s of CPU time.

**Test.** `UsesThePushedPositionsOfAGatewayThatWasCutOffForManyScans`, with up to 320 scans. An attempt on the real programs, with a paused gateway
instead of a cut, did not divide the positions, so it showed nothing either way.
