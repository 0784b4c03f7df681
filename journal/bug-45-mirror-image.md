# The result is the mirror or twin image (partly fixed)

The file tester found two forms: flipped `basis_vectors` mirror the result, and the correction of an axis chose the twin if the probe had no curvature.

## Cause

The translations are mapped into the detector's axes and never back. The absorption was consulted only without a probe.

## Fix

The absorption now decides for any probe that resembles its twin, and the warning names the axes that were used. The first form is open: flipping the frames instead
would change the orientation of users' existing probe files.

## Cost

One more short trial when the axes are corrected.

## Test

`test_absorption_selects_the_mirrored_axis_for_a_probe_without_curvature`. Expected failure: `test_coordinates_of_the_result_are_those_of_the_translations`.
