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

The procedures tester showed that the resumed call reused the function of the repeated rounds, so `frame -= dark_frame` on a captured array ran twice and the job succeeded with a wrong result.
The resumed call now gets a new copy of the job's functions, as each task does (`test_repeated_rounds_do_not_change_the_captured_values`). Imported modules keep their state.

## Programs that keep the old runtime

A C++ program is linked statically, so its retry runs the runtime of 0.1.0 and none of the above. That runtime buffers records in its own memory until a block is full
or the function returns. The worker therefore cannot see whether a record precedes a checkpoint, not even in a repetition of the rounds.

The worker now recognizes the version when rank 0 reads the header, which precedes every rank's function. The coordinator discards the checkpoint, and the gang starts
from round 0. The same holds for a program that was linked again, and for an old Python package on the workers. A repeated round does not reset the failure counts,
or a program that always fails in round 50 would retry forever.

A clear error instead of the restart was rejected: it would also fail each gang that writes only at its end, and its user would then start it from round 0 by hand.

**Cost.** One short attempt, and all rounds again in each retry until the program is linked again.
**Tests:** `tests/compatibility/test_early_release_runtime.py`.

## Two promises cannot both hold for these checkpoints

Take a gang that writes a record in round 1 and one that writes none, with equal state. Release 0.1.0 stored the same bytes for both.

| After the upgrade | Result |
|---|---|
| Resume both | The first succeeds without its record |
| Fail both | Both lose their acknowledged rounds, although the second has lost no record |
| Repeat the rounds | Both give their whole output, but acknowledged rounds are computed again |

We chose the last, because a job that runs at an upgrade must give its whole result, and may fail only if its records cannot be recovered. So for checkpoints of version 1,
and only for them, the promise that acknowledged rounds are never redone does **not** hold, and only a Python gang without earlier records restores one.
`test_retry_resumes_at_the_acknowledged_round` is the expected failure.
