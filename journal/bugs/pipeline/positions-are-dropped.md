# Positions were dropped, and the scan succeeded with a part of its image

**Found by** the detector and capture testers, in eight ways. Up to half of the frames were `no_position`, without a warning.

**Cause.** Positions were decided once. The clean-up deleted a stream that had been sealed after it was read. A later version saw only unclaimed
parts, so the tail of a paused scan fitted nothing, and it never read a file again. Late positions caused no version. A short head from before a
handover passed for a backlog. A file was checked against the announced count only. Combined scans took the first one's positions. The gateways
divided a PUSH source, and closed the source at a stop.

**Fix.** A stream is deleted only if the description has each of its samples. Claimed parts stay in the controller's record, and the
[pairing](other-scans-positions.md) is repeated with each report; further samples give a new version. A file must cover the highest received
index, and is read again when frames exceed it. A combined frame has the position of its own scan. One gateway reads a PUSH source, and a stop waits
for the positions. Any `no_position` frame gives a warning with the count.

The tester of this fix showed that a handover still left the shorter share of a PUSH source unused. A share that has exactly the missing number of samples is
now claimed too (`UsesBothSharesOfAPushSourceDuringAHandover`).

**Cost.** The clean-up reads the positions again. Samples without `series_id` that a paused gateway delivers in one backlog with their frames'
beginning cannot be dated, so they stay unused and stored.

**Tests.** `test_live_positions.py` (paused gateway, combined scans), the two file tests of `test_scan_independence.py`,
`LatePositionsGiveANewVersion`, `ScanKeepsItsPositionsThroughAPauseBeyondTheIdleTimeout` and `UsesTheShortHeadFromBeforeAHandover`.
