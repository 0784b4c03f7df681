# New witnesses from a stale leader aborted healthy gangs

**Found by** the simulator, at seed 8002124 of commit 3c2677f. The leader of 100 workers was paused for 10 s, and an outage of etcd prevented a failover. The gangs ran on, as they should.
When the leader resumed, a healthy worker aborted its gang because "most other workers confirmed no outage of the coordinators". It was not reproduced on real processes.

**Cause.** With more than 16 workers, each change of the membership selects other witnesses. The resumed leader sent the new list, but could not renew the worker's lease, because etcd had not
confirmed its leadership. In the next tick the worker counted the answers of witnesses that it had not yet asked.

**Fix.** While a worker's lease depends on the answers of its witnesses, it defers a new list. That equals the case in which the leader has stayed paused.

**Cost.** None.

**Test.** `SimulatedCoordinatorOutageTest.GangSurvivesNewWitnessesFromAStaleLeader`.
