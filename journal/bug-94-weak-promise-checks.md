# Checks of the promises exempted the hard case, or could not fail (partly fixed)

A review of the tests' history found eleven such checks, in the fault suite and in the simulator.

## Cause

Some checks were relaxed after a failing seed. Others accepted any earlier fault as the cause of an abort or a quarantine, or were skipped silently.

## Fix

- The 10 s limit of an abort exempts only paused machines, in both checkers. The ranks of a stopped or isolated worker had been exempt, which hid that they kept running.
- A quarantine needs a fault of that worker in the last 60 s, in both checkers.
- A fault of a coordinator or of etcd explains only the abort of an attempt that was launching, in both checkers. The fault suite's own kill before a restore is now recorded as a fault.
- The simulator accepts a job's failure only for a stage that is nondeterministic and whose output has no replicas. Every rank of a gang that may shrink has an output partition, which is counted.
- The trials of stragglers and of partial reachability assert what they only printed.
- With `LOCKSTEP_FAIL_SKIPPED_TESTS`, which CI sets, a skipped test fails.

The stricter simulator failed at seed 7001213: a leader that was cut from etcd kept its workers, and its successor declared them lost. That looked like a defect, but the
same cut on real processes aborted nothing. The real leader resigns after 4 s without an answer from etcd, and the model did not. It does now.
Seed 7010371 was no abort: a node had missed the acknowledgement of its gang's output. A finished node is now checked only if its attempt was fenced.

The straggler trial ran once in each phase, at a load of about 20 on 8 cores. It passed for a limit during the rounds. With a limit 5 s before the launch it failed its new assertion:
the worker was replaced 1.5 s after the launch instead of before it. The trial of partial reachability has not run with its assertion. CI runs neither.

Not attempted: the fault suite's check of a complete start sees only attempts with a collective result, and the image trials ignore their phase.

## Cost

None.

## Tests

`test_old_fault_explains_no_quarantine`, `test_failover_explains_no_abort_of_a_running_gang` and `test_rejects_a_launch_abort_of_an_attempt_that_was_running`.

The strict rule for a failover then failed a run in which the leader died between recording a retry and sending its launch. The new leader fenced that attempt as soon as a worker
registered without it, and so gave another reason than that of an interrupted launch. None of its ranks had started. That reason is now accepted, only for an attempt that never wired up.

A reviewer found two remaining gaps. An attempt also counts as never wired up if its ranks ran and the leader died before recording that. And the simulator does not recheck a finished node
that stopped before its attempt's fence was logged, so it can miss a needless abort during the commit of the output.
