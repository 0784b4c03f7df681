# Retention deleted a version that was not archived

**Symptom.** Late frames arrived while a retention pass worked through 100 older scans. The pass then deleted their scan, with the new version, and no archive file had them.

**Cause.** The pass decided from one listing at its start. The deletion itself listed the scan's datasets again, so it also found those of the new version.

**Fix.** The deletion names the scan's stream as the decision saw it, and the leader refuses it if the stream's attributes have changed. The controller saves a new version there before that version
gets a stream. If the deletion comes first, that save fails, and the frames become a new scan. A lock in the controller would not have stopped a controller that was replaced.

**Tests.** `DatasetPagerTest.DeletionFailsIfItsPreconditionHasChanged` and `test_late_frames_that_arrive_during_a_retention_pass_reach_the_archive`.
