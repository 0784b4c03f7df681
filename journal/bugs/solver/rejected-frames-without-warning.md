# A scan with most of its frames rejected was a plain success

**Found by** the files tester: 136 of 196 frames were blank.

**Cause.** Only missing frames gave a warning.

**Fix.** A result warns if over 10% of its frames are rejected, with the count for each reason. Skipped frames do not count.

**Tests.** `test_corrupt_frames_give_a_warning_and_hide_no_others`, which also shows that `read_frames` continues past a corrupt frame.
