# Series were merged, split, exchanged or discarded as copies

**Found by** the detector and capture testers, with repeated series identifiers and a paused or failed gateway.

**Cause.** A part continued across a pause and a falling index. A start message that was read 5 s late was refused. A tie between two overlapping
scans went to the later one. Equal unique IDs made the frame hashes irrelevant. A standby's frames continued a scan after any pause.

**Fix.** A falling index after 5 s begins another series. After a gateway failure, a start message joins the scan with its unique ID that lacks one.
Ties go to the nearest start time. Different first frames prove another series, for which the hashes now cover pixels instead of encoded bytes. A
gateway that replaces a failed one may have missed a start message, like one that has restarted.

**Cost.** Without a unique ID, a gateway failure during a pause of over 5 s splits one series into two scans, which `reconstruct` can combine; so does
a start message that is read over 5 s late.

**Tests.** The last four of `scan_selection_test.cpp`.
