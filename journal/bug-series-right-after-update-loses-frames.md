# A series that begins just as `pipeline update` returns can lose frames

**Found by** repeating a test of a scan's options. In 3 of 8 runs on a loaded machine, a frame that was sent right after the update never reached its scan. In the
run that I inspected, the following burst of 100 frames also lacked every second frame and its end message. The result listed them as missing. The bug is open.

**Cause.** Not confirmed. The lost messages are one PUSH connection's share. The detector was idle, so the replaced gateway closes its connection at about the
time at which the command returns, and ZeroMQ discards what it has queued for a closing connection.

**Workaround.** Run `lockstep job wait` for the replaced job before the next series. The test of the options now does that.

**Test.** None, because the loss depends on timing.
