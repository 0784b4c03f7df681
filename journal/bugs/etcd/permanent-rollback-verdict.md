# One worker's file, or a documented recovery, stopped the cluster for good

**Found by** the tester of the operator's tools, in three ways: a flipped bit or another cluster's position in one worker's `write-position`,
the procedure for two lost etcd disks, and a new worker that registered while etcd ran on an old disk. Every coordinator then exited with
`etcd has lost acknowledged writes`, and no command cleared that.

**Cause.** The leader believed any single unchecked file and recorded its verdict permanently. The only way to accept a loss was to delete
a file on every worker, including those that were switched off. An unverified leader also handed out positions.

**Fix.** The file has a checksum and the cluster's ID. A worker gets its first position only after the witnesses have verified the store.
`--force-new-cluster` writes a request, from which the next leader starts a new *generation*; positions of earlier generations are accepted.

| Option for the generation | Result |
|---|---|
| A counter | Rejected: a second restore of one backup repeats the number that the workers already hold |
| A random ID with a list of ancestors | Rejected: the second restore does not know the first one's ID, which looks like a real rollback |
| The time of the request, and above every generation seen | Chosen. With a wrong clock the coordinator stops once more, and the next override succeeds |

Running workers would have rejected the restored leader's lower epoch, so epochs are ordered by generation too.

**Cost.** A file of an earlier release has no checksum, so it takes two such workers to stop the leader. The override now also disables the detection of that one rollback.

**Tests.** `tests/integration/test_recovery_procedures.py`: the survivor, the latest disk, the corrupt position and the other cluster's directory.
