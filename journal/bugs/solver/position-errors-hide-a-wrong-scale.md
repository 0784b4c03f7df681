# Small position errors prevented the correction of a wrong scale

A reviewer of the last fixes found it. A scale that was wrong by 20% was only reported as uncertain if the positions also had random errors of 0.3 pixels.
The image error was 0.43 instead of 0.09.

## Cause

The last fix in correct-scan-is-changed.md requires a new scale to halve the error beyond the noise floor. Its trials do not refine positions, so the
position errors caused most of that excess at both scales.

## Fix

If a scale passes every other test but does not halve the excess, both trials are repeated with refined positions. It must halve the excess there, and lower the
fitted error by 3%. The fitted errors, in multiples of the noise floor:

| Scan | Unrefined: stated, proposed | Refined: stated, proposed | Result |
|---|---|---|---|
| Correct, seed 130033 | 2.01, 1.83 | 1.70, 1.72 | Kept |
| Correct, seed 130034 | 45.59, 39.47 | 39.88, 32.82 | Kept |
| Factor 1.2, 0.3 pixels, Gaussian beam | 20.19, 18.07 | 1.36, 1.07 | Corrected |
| Factor 1.2, 0.3 pixels, lens | 29.11, 15.58 | 1.16, 1.11 | Only reported |

The reviewer's four scans (factors from 0.8 to 1.5, errors from 0.3 to 0.7 pixels) are corrected again, with image errors from 0.07 to 0.09.
Forty correct scans with errors of 0.4 pixels, at least half of them gratings, kept their scale.

## Cost

Four more trials of 300 rounds, only for such a proposal.

## Test

`test_wrong_scale_is_corrected_despite_position_errors` in tests/ptycho_solver/test_model_scans.py.

## Still open

Two cases of that test were expected failures. Both kept the wrong scale and gave a warning.

- `lens-0.3`, which passes since the trials interpolate the object: in a small scan, refinement compensates for most of the wrong scale. We tried to measure the halving against the unrefined trial whenever the proposal
  fits to the noise. That corrected this scan, but rescaled a correct one to 0.84 (seed 130034 with 10,000 photons and errors of 0.15 pixels), so we undid it.
  Before the halving rule, this scan was corrected.
- `lens-0.7`: the unrefined fit is poor, so the comparison never reaches the halving rule.
