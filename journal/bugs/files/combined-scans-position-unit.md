# `--position-unit` misread the positions of combined scans

**Found by** reading the code, after a tester's lead about combined scans and units.

**Cause.** `reconstruct SCAN OTHER_SCAN --position-unit UNIT` merged the stored positions first, and then converted all of them from the first scan's recorded unit. If the
pipeline's `position_unit` had been corrected between the two, the other scan's positions became wrong by that factor.

**Fix.** Each scan's positions are converted from its own recorded unit before the merge.

**Cost.** None.

**Test.** `test_position_unit_corrects_each_combined_scan`.
