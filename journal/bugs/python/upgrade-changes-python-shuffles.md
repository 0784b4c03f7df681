# An upgrade fails a running Python job as nondeterministic (open)

**Found by** the clients tester. A job of release 9997787 had two outputs after one `reduce_by_key` with `datetime64` or enum keys. One was committed before the upgrade.
Afterwards the job failed with "its recomputation gave different content". Integer keys pass.

**Cause.** A restart loses a shuffle's unreplicated blocks, so they are computed again. The fixes for equal keys and for redefined classes changed the hash of times and the
pickle of the script's classes, so the new blocks differ from those that the committed output used.

**Not attempted.** A job would have to keep the old hash and pickle, and with them the wrong results that they caused. It fails with an error, and succeeds if it is submitted again.
The changelog has the upgrade step.

**Test.** The expected failure `test_time_key_keeps_the_partition_of_release_9997787` shows the cause.
