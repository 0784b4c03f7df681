# Health decisions stopped gangs that could not restart, and missed a throttled worker

Found by the tester of scheduling, and in a recheck of earlier fixes.

- A straggler replacement counted all other nodes as available for the retry. But a draining worker takes no work, and a waiting job of higher
  priority takes the slots first. The gang now keeps running in both cases (`HealthServiceTest.KeepsStragglerWhileAHigherPriorityWaits`).
- A worker that ran a tenth of the time stayed healthy, because nodes on one host were never compared: they slow each other down. They are
  now compared with a stricter rule, four times the median in ten consecutive reports. A host that starves one node for that long can cause a
  needless restart (`StragglerDetectorTest.FindsOnlyALargeAndLastingSlowdownOnASharedHost`).

Unchanged, because the evidence is the same as for a real failure: a healthy worker is quarantined if two others cannot reach it, and a
delay that stops all of a worker's packets for 2.5 s counts as a cut. The trial with 404 workers was not repeated.
