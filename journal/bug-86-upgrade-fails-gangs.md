# The upgrade failed running gangs, or let them succeed with part of their records

**Found by** the tester of the operator's tools.

## Stopping workers used up retries

With 40 workers stopped one after another, each retry landed on the next worker to stop, and the job failed in attempt 20. The leader could not tell SIGTERM from a crash.

A worker now announces its stop and waits until the leader closes the connection, so that no peer reports a failure first. Without a leader it leaves a marker,
and reports that at its next registration. A list of the stopped attempts would not do: a peer that stops later has already forgotten the aborted attempt.
The manual now stops the coordinators first.

**Cost.** A stop takes one more round trip, or 2 s if the leader is silent. One retry is still used if a gang's workers return only after a new leader has declared them lost,
or were stopped by an earlier release. **Test:** `test_planned_stop_of_workers_uses_no_retry`.

## Checkpoints of release 0.1.0 have no records

A gang that yielded one record in each round resumed at round 10 and succeeded with 11 to 30. Those records were never stored, and nothing says whether there were any.

| Option | Result |
|---|---|
| Fail or restart every such gang | Rejected: it breaks the promise that a version 1 checkpoint is restored, for the usual gang that writes only at its end |
| Fail a gang of that package as soon as a record precedes a checkpoint, or if it ends without a further checkpoint | Built first. It missed a gang that wrote records only in its first rounds, and failed one that resumed after its last checkpoint |
| Compute the rounds before such a checkpoint again | Chosen for Python. If no rank writes a record in them, the gang resumes from the checkpoint. Otherwise it continues without checkpoints |

**Cost.** A Python gang of 0.1.0 repeats its acknowledged rounds, with their side effects, and does so in each retry once it has written a record.
**Test:** `test_resumed_gang_does_not_succeed_without_earlier_records`.

**Still open.** A C++ program that is linked with that release's runtime succeeds without its earlier records.
