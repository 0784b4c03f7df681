# Failed spool disk (open)

The beamline tester found it. A standby's failed spool disk ends `reconstruct tcp://` in mid-series. One PUB gateway's hung or unreadable spool blocks results.

Cause, from reading the code: The gateway stage keeps a limit of three failures, `is_blocked` ignores a hang, and `waits_for_peer` waits for the unreadable copy.

There is no fix and no test yet.
