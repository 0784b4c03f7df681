# A healthy worker can be blamed if several of its peers are faulty (partly fixed)

**Found by** the simulator, in 5 of 55,000 seeds with the models of commits 33fc039 to ec525c1. All five clusters were small.

| Seed | Faults of the peers | Effect on the healthy worker |
|---|---|---|
| 7031279 | One link had failed shortly before, and another peer became partly reachable | Quarantined for its two failed links |
| 7029979, `--storage-faults` | Cut links and faulty disks | Quarantined because it could not store its blocks |
| 7031621, `--storage-faults` | All four peers had lossy or slow links | Replaced as a straggler |
| 7051544, `--storage-faults` | One link was cut, and another peer lost power | Quarantined before the leader had noticed the power loss |
| 7054735, `--storage-faults` | One peer restarted without being declared lost, and 3 s later another link was cut | Quarantined for its two failed links |

**Cause.** The leader blames the common end of bad links, and here that is the healthy worker. It costs capacity or one restart, never a result.

**Fix.** In the last two seeds, a peer's crash counted as a failed link of the worker that reported it. A failure now counts toward one end's quarantine only if the leader has since heard the
other end, and has not suspected it in between. My first version looked for a changed incarnation instead. It missed the power loss, after which the peer had not yet registered.

The first three seeds no longer reproduce, because a seed depends on the protocol's messages, so it is unknown whether this covers any of them. One form has no fix: if several faulty peers each
lack only the link to the same worker, every observation equals that of a fault of this worker.

**Cost.** A quarantine for failed attempts can come one heartbeat, 0.5 s, later.

**Tests.** `FailedLinkCountsTowardAQuarantineOnlyOnceThePeerIsHeard` and `RestartOfAPeerThatWasNeverLostDoesNotQuarantineTheReporter`.
Expected failure for the remaining form: `SimulatedReservationTest.DoesNotQuarantineTheHealthyPeerOfFaultyWorkers`. The second and third seeds have no directed test.
