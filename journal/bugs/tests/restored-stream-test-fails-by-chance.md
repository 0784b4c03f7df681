# A test of restored streams failed by chance

**Found by** a full test run on a loaded host. `RestoredStreamThatIsUsedBeforeItsHoldersReturnFindsTheMergedBlocks` expected a writer to time out, but the stream was already sealed.

**Cause.** The test ran two cases on one cluster, and stopped the same holders in both. We infer that the first case let a repair copy the compaction's blocks to another worker,
from which the second case then rightly adopted the index.

**Fix.** Each case has its own cluster, with the same assertions. With six concurrent processes, the old test failed in 17 of 180 runs, and the new one in none.
