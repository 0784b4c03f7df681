# A scan had part of its frames after its gateway's disk was full (open)

**Found by** the last rerun of the capture tester's scripts. The primary's disk was completely full during a series of 1,000 frames, and was then freed.
The detector dropped nothing, but the scan had 481 frames when it first reached a final state. That happened in 1 of 3 runs at c297f7e, and in 1 of 2 at 3c2677f.

The cause is unknown. The script may read a provisional version while the primary still holds the other frames; we have not checked that. No fix was attempted, and no test shows it.
