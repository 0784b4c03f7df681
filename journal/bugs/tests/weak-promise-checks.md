# Checks of the promises exempted the hard case, or could not fail (partly fixed)

A review of the tests' history found eleven such checks, in the fault suite and in the simulator.

## Cause

Some checks were relaxed after a failing seed. Others accepted any earlier fault as the cause of an abort or a quarantine, or were skipped silently.

## Fix

- The 10 s limit of an abort exempts only paused machines, in both checkers. The ranks of a stopped or isolated worker had been exempt, which hid that they kept running.
- A quarantine needs a fault of that worker in the last 60 s, in both checkers.
- A fault of a coordinator or of etcd explains only the abort of an attempt that was launching, in both checkers. The fault suite's own kill before a restore is now recorded as a fault.
- The simulator accepts a job's failure only for a stage that is nondeterministic and whose output has no replicas. Every rank of a gang that may shrink has an output partition, which is counted.
- In the fault suite, each node's template records every fork. All ranks of an attempt must exist when the first enters user code, and an attempt that lasts 10 s longer must have started all.
  Before, only attempts with a collective result were checked.
- The trials of stragglers and of partial reachability assert what they only printed.
- With `LOCKSTEP_FAIL_SKIPPED_TESTS`, which CI sets, a skipped test fails.

The stricter simulator failed at seed 7001213: a leader that was cut from etcd kept its workers, and its successor declared them lost. That looked like a defect, but the
same cut on real processes aborted nothing. The real leader resigns after 4 s without an answer from etcd, and the model did not. It does now.
Seed 7010371 was no abort: a node had missed the acknowledgement of its gang's output. The first correction skipped a finished node that stopped before the fence, which a reviewer found too lenient.
Its verdict is now saved at the stop and asserted at the fence. The checker also tells the attempts of a job's different gang stages apart.

The straggler trial ran once in each phase, at a load of about 20 on 8 cores. It passed for a limit during the rounds. With a limit 5 s before the launch it failed its new assertion:
the worker was replaced 1.5 s after the launch instead of before it. The trial of partial reachability has not run with its assertion. CI runs neither.

Four later runs with a limit before the launch, at loads of 3 to 41, all degraded the worker and replaced no attempt. Three passed, and my own timeout of 80 s ended the other.
The failure was not reproduced, and the detector is unchanged. Its probable cause is the host's load: the median must be 8 times the link's rate, here 52 MB/s, and the load lowered
the median from 295 MB/s to as little as 57 MB/s. At a load of over 100, the same threshold degraded six healthy workers, so lowering it is no fix.

The image trials now wait for their plan's phase, by polling the gang's acknowledged round, and record each fault's phase from the gang's times. CI's test rejects a fault that came too late.
The solver has no triggers, so a trial cannot select one collective of a round. After a fault of a gateway it still accepts any number of reported missing frames; the gateway trial limits that number.

## Cost

None.

## Tests

`test_old_fault_explains_no_quarantine`, `test_failover_explains_no_abort_of_a_running_gang` and `test_rejects_a_launch_abort_of_an_attempt_that_was_running`.

The strict rule for a failover then failed a run in which the leader died between recording a retry and sending its launch. The new leader fenced that attempt as soon as a worker
registered without it, and so gave another reason than that of an interrupted launch. None of its ranks had started. The first rule for that reason had two errors:

- It accepted any attempt without a recorded wire-up, although ranks can run before the leader records that. A reviewer found this. Now the history must also show no rank's start, and the
  named worker's log no node of that attempt.
- Its loop exhausted the generator of the aborts, so that from commit b9f9874 on **no abort's cause was checked**. The developer who tightened the rule found this.

`test_failover_explains_missing_processes_only_without_a_launch` covers both, through the campaign's own final check. The other tests are `CauseCheckerTest.AssertsTheVerdictOfAFinishedNodeAtTheFence`,
`test_rejects_an_attempt_that_stays_half_started_without_a_result` and the cases for `rank_forked` in `test_checker.py`.
