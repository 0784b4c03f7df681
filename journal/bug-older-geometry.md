# Older geometry (open)

The beamline tester found it. During a backlog, a scan without its start message gets an older series' geometry. State the geometry in the pipeline file.

Cause, from reading the code: The controller remembers only the latest sealed scan.

There is no fix and no test yet.
