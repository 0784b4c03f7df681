# Failed spool disk (open)

The beamline tester found it. One PUB gateway's hung or unreadable spool blocks results.

Cause, from reading the code: `is_blocked` ignores a hang, and `waits_for_peer` waits for the unreadable copy.

There is no fix and no test yet.
