# Leader cut from some workers (open)

The history tester found it. A leader that up to half of the workers cannot reach does not resign. Restart it.

Cause, from reading the code: `is_standby_preferable` needs more cut-off workers than live ones.

There is no fix and no test yet.
