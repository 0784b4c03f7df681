# A job's processes or PMI requests aborted workers

Found by the tester of crashes, and in a recheck of earlier fixes.

| Trigger | Cause | Fix |
|---|---|---|
| A job uses up the process limit | Starting a calibration thread threw an exception | The measurement is left out |
| Two PMI barriers in one write | The second replaced the callback of the first, whose answer was deferred | The rank fails |
| A shared array of twice the machine's memory | The node's memory file is sparse | A node's buffers may not exceed the machine's memory and swap |

A program can no longer allocate a huge buffer and use only a part of it.

The tests are in `tests/integration/test_gang_supervision.py`, and `test_refused_plan_and_refused_allocation_have_no_effect` and `MachineCalibrationTest.OmitsTheCpuIfNoThreadCanStart`.
