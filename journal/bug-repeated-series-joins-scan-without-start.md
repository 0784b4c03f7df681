# A repeated series joined an earlier scan that had lost its start message

**Found by** the beamline tester. A gateway was killed with a start message in transit, and the scan succeeded without it. Later the detector repeated the series, with the same unique ID,
to another gateway. The finished scan got a second version with the frames of both series and failed, and the second series had no image.

**Cause.** A start message on another gateway was always taken for the scan's own, delayed one. `find_overlap` ignored every part with a start message.

**Fix.** A PUSH socket delivers each frame once, so a delayed start message is followed only by frames that the scan lacks. If the scan has ended or paused for over 5 s, `find_start_overlap`
counts the repeated frames. Over 16, or over half of the scan's, are another series. Until then the part waits, at most for a pause of 1 s.

**Cost.** A delayed start message reaches a scan that has ended up to 1 s later.

**Still open.** If the repeated series pauses for over 1 s within its first 17 frames, as a detector that is armed long before its trigger does, it still joins the earlier scan. Until its frames
arrive, it has the messages of a paused gateway that resumes with only the start message. Waiting for frames without a limit would leave such a scan with assumed geometry. A full fix must
move a part to another scan after it has been routed. This was not attempted.

**Tests.** `RepeatedSeriesWithAStartMessageLeavesAScanWithoutOne`. `RepeatedSeriesWithAPauseAfterItsStartMessageLeavesAScanWithoutOne` is the expected failure for the open case.
