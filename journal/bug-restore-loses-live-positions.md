# A restore loses the live positions of the scan that was in progress at the backup

**Found by** the tester of the operator's tools. **Open.**

**Symptom.** The scan has its frames, but fails with "cannot read dataset 'PIPELINE/positions/N'". The positions that predated the backup are lost.

**Cause.** `delete_stored_acquisitions` deletes the stream of an acquisition once the scan's description has a copy. The restore discards that copy,
and the restored stream has no blocks.

**Fix.** None was attempted, for lack of time. A backup can have any age, so the stream must stay until its scan is deleted. That changes the listing
of unused positions, the withdrawal of positions and the deletion of scans, which all rely on the stream's absence.

**Test.** `test_scan_that_was_in_progress_at_the_backup_keeps_its_live_positions` is expected to fail.
