# After a restore, a queued scan with `reuse_probe` blocked the pipeline

**Found by** the tester of the operator's tools, with a backup that was taken while a scan waited for its turn.

**Symptom.** That scan stayed `reconstructing`, and all later ones waited for it.

**Cause.** The pipeline had deleted the scan's `probe` stream after the backup. A restored stream accepts no record until its blocks have replicas, so the
controller repeated the append of the previous scan's probe without limit. It never saw that the scan's job had already failed with `data_loss`.

**Fix.** The controller appends the probe only while the job is active. It then sees the failure, deletes the stream and retries the scan, as it does without `reuse_probe`.

**Cost.** One request for each scan with `reuse_probe`. An append that began before the job failed must first time out.

**Test.** `test_scan_that_was_queued_at_the_backup_is_solved_with_reuse_probe`.
