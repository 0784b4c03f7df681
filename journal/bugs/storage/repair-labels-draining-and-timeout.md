# Three mistakes in the repair of replicas

**Found by** the tester of the storage fixes, by reading the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An upload could be copied to a worker without the job's `required_labels` | Until the job is submitted, the catalog knows only the client's lease, which had no labels | The lease and its record have them | `UploadIsRepairedOnlyOnWorkersWithItsLabelsAlsoAfterAFailover` |
| After a draining worker's pause or restart, commits waited although it had the last needed replica | Only a repair verifies a returning replica, and repair skipped draining workers | They verify a replica of a block that is not durable | `DrainingWorkerVerifiesItsReplicaAfterItsReturn` |
| A job whose output could get no further replica waited 10 minutes, whatever its `queue_timeout` | That minimum was meant for slow copies | It applies only while a worker copies one of the blocks. Otherwise the minimum is 10 s, in which a silent holder is declared lost | `OutputThatCannotBeCopiedFailsAfterTheQueueTimeout` |

**Cost.** A lease lists each labelled upload twice.
