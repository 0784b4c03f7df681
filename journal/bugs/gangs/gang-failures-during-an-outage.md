# An outage of the coordinators timed a gang out, or hid its failure

Found by the tester of request histories.

- `save_checkpoint` waits for the previous commit inside a collective, so a long outage ended the attempt as a failure of the program. The collective
  timeout now runs from the end of the latest wait for a commit (`RunningGangTest.WaitForACoordinatorDoesNotCountTowardsTheCollectiveTimeout`).
- A worker forgot a failed gang as soon as its ranks had exited. After a failover, the new leader recorded a failure of the cluster instead of the
  program's traceback. The worker now keeps the failure until a leader answers a heartbeat (`WorkerMachineTest.KeepsAGangsFailureUntilALeaderHasAnswered`).

Neither fix has a notable cost.
