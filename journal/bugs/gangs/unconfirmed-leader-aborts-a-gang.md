# A leader without etcd aborted a healthy gang

**Symptom.** In 1 of 12,000 simulator seeds, a gang was aborted although only the link between the leader and etcd had failed.

**Cause.** A standby had taken over, and the old leader did not know that. A worker closed its connection to move to the successor. The old leader declared it lost, and sent the abort to the workers that it still had, because aborts do not wait for etcd.

**Fix.** A closed connection makes a worker only suspect while etcd has not confirmed the leader for half the worker timeout, as it already did after a pause of the leader.

**Test.** `UnconfirmedLeaderTest.KeepsAGangWhoseWorkerMayHaveLeftForASuccessor`.
