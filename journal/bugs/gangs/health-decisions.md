# Health decisions stopped gangs that could not restart, and missed a throttled worker

Found by the tester of scheduling, and in a recheck of earlier fixes.

- A straggler replacement counted all other nodes as available for the retry. But a draining worker takes no work, and a waiting job of higher
  priority takes the slots first. The gang now keeps running in both cases (`HealthServiceTest.KeepsStragglerWhileAHigherPriorityWaits`).
- A worker that ran a tenth of the time stayed healthy, because nodes on one host were never compared: they slow each other down. They are
  now compared with a stricter rule, four times the median in ten consecutive reports. A host that starves one node for that long can cause a
  needless restart (`StragglerDetectorTest.FindsOnlyALargeAndLastingSlowdownOnASharedHost`).

- A loss of 1% in one direction stayed below the threshold of 1.5% of round trips. That had been raised from 0.7% when healthy spares were degraded, but the cause then was a lost first
  probe, which no longer counts. It is 0.7% again, above the 0.3% to 0.6% that healthy machines retransmit under load. Eight lost probes and six times the median are still required,
  so one test can miss such a worker (`WorkerHealthTest.DegradesWorkerThatLosesOnePercentInOneDirection`). The new value was not tried on separate machines.

## What no rule can decide

| Case | Another fault with the same evidence | Consequence |
|---|---|---|
| Two defective workers each lack only their link to one healthy worker | That worker's own port fails for those two | It is quarantined. Avoiding it is also the cheapest placement without a failed link. If the two lack further links, they explain these and it stays healthy |
| All of a worker's packets are suddenly delayed by more than the timeout | A cut, until the first packet arrives | The gang retries. A cut must abort it within 10 s, so some delay must count as a failure; `worker_timeout_milliseconds` selects which, up to 7 s |

The trial with 404 workers was not repeated.
