# A scan's deletion changed later scans

**Found by** the detector, capture and clients testers. A repeated series got the old position file or the name of a stored scan, `watch_scans`
skipped it, `reuse_probe` fell back silently, and a late end message created an empty scan. The operations tester showed that `data delete` of the
frames alone blocked the next series of that name.

**Cause.** The stored scans were the pipeline's only memory, and generations were counted up to the first gap.

**Fix.** The times of each series number's last two scans, the latest start message and the latest probe are kept apart from the scans. My first
attempt kept one entry per number, which the new scan overwrote before it had read it. A new generation follows the highest one with any dataset. An
end message of a recent series without a scan is released. `watch_scans` identifies a scan by its creation time too.

**Cost.** Two attribute writes per scan with `{series}` files, and one small stream per scan with `reuse_probe`. If the earlier scan never read its
file, one that is written within `idle_timeout` of it and before the new series is refused.

**Tests.** `test_scan_independence.py`.
