# Checks of the promises exempt the hard case, or cannot fail (partly fixed)

A review of the tests' history found eleven such checks, in the fault suite and in the simulator.

## Cause

Some checks were relaxed after a failing seed. Others accepted any earlier fault as the cause of an abort or a quarantine, or were skipped silently.

## Fix

- The 10 s limit of an abort now exempts only paused machines, in both checkers. The ranks of a stopped or isolated worker had been exempt, which hid that they kept running.
- A quarantine needs a fault of that worker in the last 60 s.
- With `LOCKSTEP_FAIL_SKIPPED_TESTS`, which CI sets, a skipped test fails.

Not attempted yet: any fault of a coordinator still excuses any abort; the simulator accepts every failure that mentions nondeterminism, and checks only rank 0 of a gang
that may shrink; two trials print what they should assert; the check of a complete start sees only attempts with a collective result; the image trials ignore their phase.

## Cost

None.

## Test

`test_old_fault_explains_no_quarantine`. Expected failure: `test_failover_explains_no_abort_of_a_running_gang`.
