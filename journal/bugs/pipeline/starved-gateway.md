# Lost frames and scans without a result on starved CPUs (open)

**Found by** earlier benchmark runs, whose logs were not kept.

**Attempt.** Five workers, three coordinators, a sender that cannot wait and 12 busy loops shared one core of a loaded machine for 25 scans of 100 small frames at up to
80 Hz. Every scan succeeded with all its frames. The original rates of 2 and 4 GB/s were not tried again.

One mechanism explains frames that were sent but absent after a takeover. A gateway that does not run for 1.3 s exceeds its time to live, and the
detector discards its queue for that connection. A longer time to live would lose more frames to a destroyed gateway, which the detector cannot tell from a starved one.
Frames that a sender drops because its receiver lacks CPU time cannot be saved either. The two hangs remain unexplained.

**Later.** The time to live is now 10 s, at the same cost of a destroyed gateway ([decision](../../decisions/detector-time-to-live.md)).
`StarvedGatewayTest.LosesNoMessageBeyondTheTimeToLive` is an expected failure.
