# Cut off gateway (open)

The beamline tester found it. A gateway that is cut off at `pipeline stop` takes half of the next pipeline's frames. A cut of over about 32 scans leaves results without some pushed positions.

Cause, from reading the code: `has_closed_sockets` counts unreachable gateways as closed, and `retire_oldest_series` probably drops late positions.

There is no fix and no test yet.
