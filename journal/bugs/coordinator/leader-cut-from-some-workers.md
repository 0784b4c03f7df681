# A leader that was cut from up to half of the workers never resigned

**Found by** the history tester. The workers stayed lost, and gangs that needed them waited, although a standby reached all workers.

**Cause.** A standby heard only the workers without a leader, and the leader resigned only if those outnumbered its live ones.

**Fix.** A standby that hears such a worker now probes all workers, and publishes how many answer. The leader hands over to the standby with the highest
count if that exceeds its own.

Three cases would have made the leadership alternate:

| Case | Prevention |
|---|---|
| A worker that receives nothing is heard by every standby, and is live under no leader | Only an answer to a probe counts |
| The other standby wins the election, and is as badly connected as the old leader | The resignation names the successor |
| Two workers answer every coordinator, but each can connect to only one | A coordinator that has resigned claims no more workers than it had, for 10 minutes |

**Alternatives.** Resigning for any cut-off worker alternates as soon as each coordinator misses one. Permanent probes from all workers to all
standbys add traffic to a healthy cluster.

**Cost.** One cut-off worker can cause a failover. A leader that is elected while it is cut from all workers resigns about 1 s later than before.

**Tests.** `test_leader_that_one_of_three_workers_cannot_reach_yields_to_the_standby_that_all_reach`, `WorkerReachabilityTest` and
`LeaderElectionTest.NamedSuccessorTakesOverBeforeTheOtherStandby`.
