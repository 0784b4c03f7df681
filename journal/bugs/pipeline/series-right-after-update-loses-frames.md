# A series that began just as `pipeline update` returned lost frames

**Found by** repeating a test of a scan's options. In 3 of 8 runs on a loaded machine, a frame that was sent right after the update never reached its scan. In one
run, the following burst of 100 frames also lacked every second frame and its end message.

**Cause.** The command returned when the new gateway captured. That is also when the replaced one closes, if the detector is idle. Until the sender has processed the close,
it gives every second message to that connection, and then discards them.

**Fix.** The command waits until no replaced gateway captures. It waits at most 5 s, because a busy detector can delay the close without limit, and a script
may stop the detector only after the update. The close then follows a pause of the detector instead of the command.

**Open.** ZMTP has no command that makes a sender stop choosing a connection ([the attempts](../../decisions/detector-capture.md#closing-a-connection)). A series that happens
to begin within the round trip of a close still loses the messages of that interval, and its result lists them as missing. A gateway decides to close from the bytes that it has received, and those are
equal for a detector that stays idle and one that starts a moment later. So no choice of the time avoids the loss. `test_series_that_begins_during_a_close_is_complete` is an expected
failure: it sends a series while a proxy delays the close, and 56 of 100 frames are stored.

**Cost.** An update returns up to 5 s later, and about 1 s later on a PUB socket.

**Test.** `test_update_returns_after_the_handover`. Two tests no longer wait for the replaced job.
