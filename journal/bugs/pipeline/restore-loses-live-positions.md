# A restore lost the live positions of the scan that was in progress at the backup

**Found by** the tester of the operator's tools.

**Symptom.** The scan had its frames, but failed with "cannot read dataset 'PIPELINE/positions/N'". The positions that predated the backup were lost.

**Cause.** The pipeline deleted the stream of an acquisition once the scan's description had a copy. The restore discarded that copy,
and the restored stream had no blocks.

**Fix.** A backup can have any age, so the stream stays until its scan is deleted. It gets the scan's name as an attribute, because the status of a scan of
an earlier release names a deleted stream, whose name a later acquisition can have.

**Cost.** One more small dataset for each scan with live positions. `data list PIPELINE/positions/` also lists the used acquisitions.

**Tests.** `test_scan_that_was_in_progress_at_the_backup_keeps_its_live_positions`. `test_positions_survive_the_gateway_and_the_controller` required the early deletion,
and now requires the deletion with the scan.
