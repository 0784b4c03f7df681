# A final result kept the warning that it is provisional

**Found by** the tester of the pipeline's fixes, who aborted a scan while one gateway was paused. The image was right.

**Cause.** The warning is written with the result. If the gateway returned without further frames, only the status changed. `reconstruct tcp://` had the same mistake.

**Fix.** A scan stays provisional until the step `kFinalizeResult` has written its file again and removed the warning from its status. Delivering the result again would need the job's
output, which may have expired, so the step reads the saved result. It leaves a file that a user has moved or replaced, and its failure does not fail the scan.

**Cost.** One more write of the result file for such a scan.

**Test.** `test_final_result_file_is_not_called_provisional`.
