# A restore lost a scan that got another version after the backup

**Found by** the tester of the operator's procedures, with late frames before a backup and again after it.

**Symptom.** The restored scan was listed as `succeeded`, but its exports failed with "no intact replica". The late frames that predated the backup were lost.

**Cause.** From version 3 on, the pipeline deleted the previous version. The restore discarded the new one, as it did with the [copy of live positions](restore-loses-live-positions.md).

**Fix.** A backup can have any age, so all versions stay until the scan is deleted.

**Cost.** Each version is a complete copy. A scan with N versions needs up to N times its size, instead of twice. A series that often pauses beyond `idle_timeout` has many, which [can fill the disks](versions-fill-the-disks.md).

**Test.** `test_every_version_stays_for_a_restore_until_its_scan_is_deleted`.
