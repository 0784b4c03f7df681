# The result was the mirror or twin image

The file tester found two forms: flipped `basis_vectors` mirrored the result, and the correction of an axis chose the twin if the probe had no curvature.

## Cause

The translations were mapped into the detector's axes and never back. The `position_axes` of an exported scan were merged into that mapping, so the result did not record them either.
The absorption was consulted only without a probe.

## Fix

`basis_vectors` now orient the frames, exactly as `--detector-orientation` does, and an export's `position_axes` are a separate field of the metadata. Mapping only the finished image back was
rejected: the previews and a user's solver would still be mirrored, and a result's probe would not have the orientation that `--probe` expects.

The absorption now decides for any probe that resembles its twin, and the warning names the axes that were used.

## Cost

A probe that was saved for a file with flipped or rotated `basis_vectors` must be flipped or rotated once. A correction of the axes runs one more short trial.

## Test

`test_coordinates_of_the_result_are_those_of_the_translations`, `test_export_keeps_the_orientation_and_the_position_axes` and
`test_absorption_selects_the_mirrored_axis_for_a_probe_without_curvature`.
