# A wrong scale or wrong axes stay uncorrected (open)

A review of the journal listed it: a scale error at a low dose, two negated axes of a pure phase object, and position refinement that diverges with too few modes.

## Cause

The frames of a weak sample under a defocused beam hardly depend on the scale, and the twin gives exactly the same frames.

## Fix

A scale that the focus suggests but the fit cannot confirm is now reported as uncertain. A low-dose scan can still keep a wrong scale without a warning, and the
refinement has not been investigated.

The tester of the solver's fixes found one more form, which the stricter confirmation of a change of axes caused: with both axes negated and a stated Gaussian probe, the axes now
stay wrong and the result has the warning of a poor fit. We kept the confirmation, because without it correct scans were mirrored without any sign of a poor fit.

## Cost

None yet.

## Test

`test_undecided_scale_is_kept_and_reported`. Expected failure: `test_wrong_scale_at_a_low_dose_is_corrected_or_reported`.
