# The simulator dropped frames when its own host paused

**Found by** `test_pipeline_reconstructs_ten_different_scans_and_checks_their_overlap`, whose sender once dropped 4 frames on a host that had lost half of its CPU time.
About ten runs on two loaded cores did not repeat that, so the cause comes from reading, and from pausing the sender.

**Cause.** A frame that was 0.5 s overdue was dropped without any attempt to send it, also if the sender itself had not run.

**Fix.** A gap of over 0.1 s in the sender's own execution extends the deadlines until it is on schedule again. Backpressure, and a sender that is too slow, still drop frames.

**Test.** `test_simulator_drops_no_frame_for_its_own_pause`.
