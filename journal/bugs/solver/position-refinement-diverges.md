# Position refinement diverged with too few probe modes

A review of the journal listed it: one trial on the gold balls had ended at 737% of the featureless error. With `--probe-modes 1 --position-mode refined`,
the whole scan's error rose from 0.0020 in round 115 to 0.0092 in round 131.

## Cause

The object's step is divided by W, the sum of the probe's intensity over the frames, and diverges where the true sum is about twice that. W was computed at the
stated positions, rounded down. With too few modes, the refinement moves frames by pixels to explain the missing incoherence, and a small beam then illuminates
pixels whose W is low. Inexact positions have the same effect.

The fraction alone does too. A beam of a few pixels diverged in `subpixel` mode, and before the first round of the refinement.

## Fix

W interpolates the intensity linearly at each position's fraction. With refined positions, each round first computes W from the current corrections.
A restore therefore needs nothing that a checkpoint lacks. Computing it only every few rounds would have needed the corrections of that round in the checkpoint.

The greatest ratio of an error to an earlier one from round 20, in 12 synthetic scans with a small beam and inexact positions:

| W | Greatest ratio | Scans above 1.1 |
|---|---|---|
| Stated positions, rounded down | 17.3 | 10 |
| Corrected positions, rounded down | 5.7 | 10 |
| Corrected positions, interpolated | 1.001 | 0 |

No reported error of the gold balls now exceeds an earlier one.

## Cost

A round with refined positions waits for one more region allreduce. Images with sub-pixel or refined positions change slightly, and so can the trials' choices.

## Test

`test_error_decreases_with_a_small_beam_and_too_few_modes` in tests/ptycho_solver/test_model_scans.py.
