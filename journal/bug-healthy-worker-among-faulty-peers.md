# A healthy worker can be blamed if several of its peers are faulty (open)

**Found by** the simulator, in 3 of about 34,000 seeds with the model of commit 33fc039. All three clusters had at most six workers.

| Seed | Faults of the peers | Effect on the healthy worker |
|---|---|---|
| 7031279 | One link had failed shortly before, and another peer became partly reachable | Quarantined for its two failed links |
| 7029979, `--storage-faults` | Cut links and faulty disks | Quarantined because it could not store its blocks |
| 7031621, `--storage-faults` | All four peers had lossy or slow links | Replaced as a straggler |

**Cause.** The leader blames the common end of bad links, and here that is the healthy worker. It costs capacity or one restart, never a result.

**Fix.** Not attempted. The simulator still reports these cases, but a seed reproduces only with the same protocol messages.

**Test.** Expected failure: `SimulatedReservationTest.DoesNotQuarantineTheHealthyPeerOfFaultyWorkers`. It has the first form, in which the leader's evidence equals that
of one faulty worker, so it may have no fix. The other two forms have no directed test.
