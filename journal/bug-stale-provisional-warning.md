# A final result keeps the warning that it is provisional

**Found by** the tester of the pipeline's fixes, who aborted a scan while one gateway was paused. The image is right. The bug is open.

**Cause.** The warning is written with the result. If the gateway returns without further frames, only the status changes.

**Not built.** Delivering the result again needs the job's output, which may have expired, so that could fail a correct scan. It would have to read the saved result instead.

**Test.** `test_final_result_file_is_not_called_provisional`, an expected failure.
