# After a restore, a job handle returned another job's records

**Found by** the second tester of the procedures: `collect` on a handle from before the restore returned, and deleted, the output of a newer job.

**Cause.** The restore rolled back the job counter, and a handle is only that number.

**Fix.** After a recovery, job IDs continue from its Unix time in milliseconds. A fixed increment was rejected, because two restores of one backup would repeat IDs.
The **cost** is IDs of 13 digits.

**Test.** `test_latest_backup_is_restored_twice_and_a_later_rollback_is_detected`.
