# A scan that lost its start message and its last frames failed

**Found by** the beamline tester. The scan's frames and live positions were stored, but it failed with "the series has 90 frames, but its acquisition has 100 positions".

**Cause.** Only the start message announces the frame count. Without it, the pairing took the highest received index for the series' length.

**Fix.** Further samples are accepted if the end message is lost too, because the series then has no known end, or if their number is what the previous series announced.
The result lists their frames as missing.

Accepting any surplus would be wrong: a stray trigger before the scan adds a sample too, and shifts all positions by one.

**Cost.** That stray trigger goes unnoticed if the scan also loses both its start and its end message. The result then warns of a missing frame.

**Test.** `test_scan_without_its_start_and_last_frames_uses_its_positions`.
