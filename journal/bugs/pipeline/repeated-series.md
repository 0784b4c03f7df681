# A repeated series ruined the earlier scan

**Found by** the beamline tester. A Stream V2 series repeated its unique ID, and its start message was lost or went to the other gateway of a shared socket. Its
frames joined the finished scan, whose new version mixed both series and replaced the result file.

**Cause.** `accepts_continuation` accepted any part with the scan's unique ID. A gateway that had not seen the first series end even kept both in one part.

**Fix.** A socket delivers each frame once, so frames whose indices a scan already has are another series. The scan's status has only each gateway's range and count. An overlap is
certain if a first index repeats, or if both counts together exceed the range. While a scan with gaps leaves that open, the part waits for further frames or a pause of 1 s.
A gateway ends a part where the indices return to its first ones, and leaves the decision to the controller.

My first version took any repeated index for another series. The tester of the fix split an unfinished series in two with one duplicate, of frame 0 or after a pause. Before its end, a
series is now left only for a first frame with other pixels, or for over 16 repeated frames.

`test_pipeline_page_agrees_with_the_status` then showed that frames 50 to 89 no longer completed a scan that had ended after frame 59. Frames that begin at most 16 before the
missing end of a scan now join it.

Refusing every part after the end would lose the late frames of a paused gateway. Frame hashes do not help on a PUSH socket, where two gateways begin with different frames.

**Cost.** A frame that a relay repeats after its series has ended becomes a scan of its own instead of a duplicate. Late frames that fill a gap wait 1 s. A repeated series of
which only the frames that the earlier scan lacks arrive, without its start message, has the messages of late frames and still joins that scan.

**Tests.** The last four of `scan_selection_test.cpp`, `test_duplicate_of_a_first_frame_does_not_split_a_series` and `test_repeated_series_without_a_start_leaves_the_earlier_scan`.
