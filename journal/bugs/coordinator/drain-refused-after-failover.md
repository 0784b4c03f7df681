# `drain` was refused just after a failover

**Found by** the history and operator testers: "worker 4 is not connected", for a running worker.

**Cause.** A new leader answers clients before all workers have registered, and its catalog knew only the registered ones.

**Fix.** The catalog also accepts the previous leader's workers, until they are declared lost.

**Alternative.** Accepting every identifier during the recovery would have stored a drain for a mistyped one.

**Test.** `StatefulServiceTest.NewLeaderDrainsAWorkerThatHasNotRegisteredYet`.
