# Repeated series (open)

The beamline tester found it. A Stream V2 series that repeats its unique ID without a start message, or on a shared socket, ruins the earlier scan.

Cause, from reading the code: `accepts_continuation` accepts any part with that unique ID.

There is no fix and no test yet.
