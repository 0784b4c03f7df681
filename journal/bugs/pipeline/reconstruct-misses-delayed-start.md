# `reconstruct` failed although a paused gateway had the start message

**Found by** the tester of the pipeline's fixes. It is a regression of the fix for [a repeated series](repeated-series-joins-scan-without-start.md).

**Symptom.** The primary was paused for 7 s and held only the start message. `reconstruct` failed after 34 s with "a gateway failed before the detector's start message was durable".

**Cause.** The controller routes a start message without frames only after `idle_timeout`, 60 s by default. The command waited for 30 s.

**Fix.** Those 30 s do not begin while a reachable gateway has a start message without a route. A shorter wait in the controller would let a repeated series join the scan again.

**Cost.** The image follows the gateway's return by `idle_timeout`. Before both fixes, it took a few seconds.

**Test.** `test_reconstruct_waits_for_a_delayed_start_message_without_frames`.
