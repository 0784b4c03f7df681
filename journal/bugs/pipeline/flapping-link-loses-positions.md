# A flapping link lost the positions that were sent while it worked

**Found by** the tester of operator procedures. The primary's link failed for several seconds, returned, and failed again about 5 s later. A scan in between had all its frames, but no positions.

**Cause.** The connection to a PUB source survived the first failure, and the sender's TCP was still in retransmission backoff. Its kernel answered keepalive probes, so the primary counted as
connected and the standby left. The positions stayed queued at the sender until the second failure.

**Fix.** After a failure, a connection counts as working only once it delivers bytes, or once the backoff must have ended. The standby captures until then. This covers every connection without
heartbeats, including those to a PUB detector and a PandABox.

Reconnecting after an unanswered probe was rejected without a trial: it would discard the messages that the old connection still delivers after a single failure.

**Cost.** With an idle sender, the standby and the warning about the link stay for as long again as the failure lasted, plus 2.4 s. Repeated failures without a message between them count as one.

**Tests.** `SilenceMeterTest`. The tester's script failed in one run without the fix, and passed in three with it.
