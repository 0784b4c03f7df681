# An update divided a pushed acquisition between two gateways (partly fixed)

**Found by** the tester of the pipeline's fixes. With a `pull+tcp://` source without `series_id` and pauses of 0.4 s, 5 of 9 updates left a scan with a warning
that its first frames have no position. Those positions stayed stored.

**Cause.** The successor learned of an acquisition's end only when a heartbeat expired, 0.5 s later, and so connected during the next one.

**Fix.** A changed heartbeat is sent at once. That alone failed a scan in 2 of 6 updates, apparently because one gateway had its frames and the other its positions, so the
old gateway now keeps the detector until its successor has the positions. 1 of 9 updates then still divided an acquisition, so the successor now connects only in the first 0.1 s
of a pause, or after 1 s. None of 12 updates divided one after that.

**Open.** An acquisition that begins within about 0.25 s of the previous one's end is still divided. No test shows either case, because both depend on delays of 0.1 s.
