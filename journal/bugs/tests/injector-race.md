# The fault injector sometimes killed the wrong process

A run of all tests from a fresh clone failed, because `launch:kill_process` aborted nothing. Under load it repeated in 6 of 380 trials.

## Cause

Every node's template reaches the trigger. The injector held the first that connected, but signalled the first in the history, which could have forked its ranks and exited.

## Fix

The injector takes the process ID from the accepted connection. A signal for a process that has exited is not recorded as a fault. The assertion is unchanged.

## Cost

None.

## Test

`test_gang_aborts_and_keeps_the_promises[processes]`.
