# After a restore, spooled series were solved with the backup's options

**Found by** the operations tester, who restored a backup from before a `pipeline update`.

**Cause.** A series got the options of the job that ran at its start time, according to the controller's record. The restored record lacked the update.

**Fix.** The name of a spool's directory has its job and a digest of that job's settings and files, and the gateway reports both. A series of a job that the controller does not
know gets the options of a known job with the same digest. That is the usual case, because the restore procedure ends with an update from the current pipeline file.
Otherwise the scan is stored without recorded options, and fails with the cause. A controller leaves the series of a later job's gateway in the spool, since it cannot tell
an update in progress from a lost one.

The job ID alone would have failed every such scan, even with unchanged options. Keeping the options themselves beside the spool would need a copy of the uploaded files on each gateway.

**Cost.** Any difference between the two definitions, even of `ranks`, fails those scans; `reconstruct` solves them. A series that begins during an update waits for the new controller.

**Test.** `test_spooled_series_does_not_get_the_options_of_the_backup`.
