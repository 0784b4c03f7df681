# A cancelled drain left two instances of a stateful service

**Found by** the history tester, who cancelled a drain before the replacement had reported its process. Both instances ran on with one index.

**Cause.** Only an instance on a draining worker, or one that a returning worker reported, was ever asked to stop.

**Fix.** Each placement keeps one active attempt of an index, preferably one whose process runs, and relocates the others. It costs nothing.

**Test.** `StatefulServiceTest.CancelledDrainLeavesOneInstance`.
