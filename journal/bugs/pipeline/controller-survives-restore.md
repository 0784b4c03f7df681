# A controller that survived a restore dropped the unfinished scans of the backup

**Found by** the tester of the operator's tools, who left the workers running during a restore, as the manual recommends.

**Symptom.** A scan that was unfinished at the backup stayed `receiving` or `reconstructing` for ever, without an error.

**Cause.** The restored store still had the controller's epoch, so the process continued with a memory in which that scan had finished.
Its next save replaced the restored list of active scans.

**Fix.** Each save increases `save_number` in the record. The controller reads the record before each save, and whenever its watch shows a lower number
than that of the last acknowledged save. If the stored number is lower, it exits, and its successor starts from the restored record.

Adopting every unfinished scan when a controller starts was rejected: it lists all scans, and would revive those of a cancelled pipeline.

At first the check and the save were independent requests, so a save that was pending through the whole restore still replaced the restored record. This
followed from the code and was not reproduced. The save now has the record that was checked as its `expected_value`, which `SetsAnAttributeOnlyIfItHasTheExpectedValue` covers.

**Cost.** One read before each save, whose request has twice the size.

**Test.** `test_controller_that_survives_a_restore_finishes_the_scans_of_the_backup`. Two earlier versions, with a scan that was still receiving
at the backup, passed without the fix, probably because the restored report of the gateway led the controller back to that scan.
