# A gateway on a worker with a full disk was never replaced

**Found by** the tester of the fix that lets a launch wait for disk space. `pipeline start` succeeded, but the pipeline had no standby and no warning.

**Cause.** A worker ends a stateful instance's attempt at its sixth failure in 10 s. With the wait, each failure took 10 s, so the worker restarted it forever.

**Fix.** A stateful service does not wait for space, so it moves to another worker as before. It costs nothing.

**Test.** `StatefulServiceDoesNotWaitForSpace`.
