# A later version took the geometry of a later series

**Found by** the beamline tester. Series 2 had lost its start message and was solved with the geometry of scan 1. A user deleted scan 1, and the detector repeated that number at
another energy. A late frame of series 2 then made a second version, whose result had the new energy and replaced the correct file.

**Cause.** A regression of [the fix for backlogs](older-geometry.md). Since then every later version reads `previous_scan_name` again, and a deletion frees that name.

**Fix.** `PreviousScan::read_metadata` refuses a stored scan that arrived after both the recorded previous scan and the scan that needs the geometry. A later version then keeps the
geometry that it has inherited. A first version fails with the error for a lost start message, and stays stored.

The first fix missed the pipeline's copy of the last geometry, which had only a name and was used if the later series was deleted too. The copy now has the
arrival order, and gets the same check.

**Cost.** None.

**Test.** `test_later_version_ignores_a_series_that_reuses_the_previous_scans_name`, with and without the second deletion.
