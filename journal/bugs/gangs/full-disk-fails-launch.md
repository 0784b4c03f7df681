# A full disk failed a gang with "No such file or directory"

**Found by** the tester of the promises. Another program had filled the file system of a worker that a gang needed. The job used its 20 attempts in 27 s and failed with an error about a missing temporary file.

**Cause.** The download of the program ignored the error of creating its directory, and reported that of the following `open`. The copy for each attempt reported a full disk as `unavailable`. Neither waited for space, as a block write does.

**Fix.** Both report the real error. After `resource_exhausted`, the worker tries again each second for 10 s. The wrong error had at least quarantined the worker, so a repeated launch
failure on a full disk still counts against it. The first version relied on the worker's reported free space instead, which was 1.65 GB during the tester's fault.

**Cost.** The first attempt on a full worker takes 10 s before it is retried elsewhere, and the quarantine takes three such attempts.

**A plain program.** Its PMIx server cannot create its directory. That counted as a rank's failure, so the worker stayed in service and the job failed after 20 attempts. An exit of that server before it is
ready now counts against the worker. Only a run on a full ext4 file system showed this, before and after the change.

**Tests.** `StorageServiceTest.ProgramFetchReportsTheErrorOfItsDirectoryCreation`, `ProgramCacheTest.WaitsForSpaceOnAFullDisk` and `HealthServiceTest.RepeatedLaunchOnAFullDiskQuarantinesTheWorker`.
