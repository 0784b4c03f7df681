# A job got another job's modified or corrupt copy of its uploaded file

The storage, crash, client and gang testers each found it. A program ran `sed -i` on its `--file`, and the next job with the same upload read the
edited text. A flipped bit in a cached `stages.pickle` changed a sum. Both jobs succeeded.

## Cause

The worker gave every job the cache's own writable directory, selected by the declared hashes, and never read it again.

## Fix

User code never gets the cached directory. Each executor, and each node of a gang attempt, gets a new copy, whose size and CRC32C are checked
while it is copied. A mismatch deletes the cached file and fetches it again. An executor whose copy was modified is not reused.

A read-only mount needs namespaces, and file modes do not stop root. Hard links would still share an append. Only the executable of a runtime
program is linked, after its check, because the kernel refuses writes to it while it runs.

## Cost

A launch reads the program once and writes its other files once, on the worker's disk thread.
The first fix also copied a Python job's code for each executor. The tester of the fix filled a disk with that, so those files are now checked and linked.

## Test

`ProgramCacheTest.ModificationOfOneCopyDoesNotReachTheNext`, `FetchesACorruptFileAgain`, and `test_each_job_gets_its_uploaded_file_unmodified`.
