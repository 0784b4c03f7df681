# A primary closed its pushed position source just after connecting

**Found by** reading the gateway, after `test_one_of_two_subscribers_reads_pushed_positions` had once used 99 of 100 frames.

**Cause.** During its handshake with a `pull+tcp` source, the primary of a PUB detector counted as unable to capture. A heartbeat of the standby in that time made it request a close, which cannot be
withdrawn. The handshake still completed, so `pipeline start` returned. The connection then ended within 1 s, and the frame whose samples spanned both connections had no position.

A late PUB subscription was a wrong guess: that test waits for both subscriptions.

**Fix.** A primary that stays closes the source only once the other gateway is connected to it, as it already did after the handshake.

**Cost.** None.

**Test.** `test_primary_keeps_a_pushed_position_source_after_a_slow_handshake` used 99 of 100 frames in three of three runs without the fix. The logs of the original failure are lost, so only the symptom links the two.
