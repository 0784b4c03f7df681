# A wrong scale or wrong axes stay uncorrected (partly fixed)

A review of the journal listed it: a scale error at a low dose, two negated axes of a pure phase object, and position refinement that diverges with too few modes.
The tester of the solver's fixes added two negated axes with a stated Gaussian probe, and `-y,-x` with that probe, which gave no warning.

## Cause

- At a low dose, the error is mostly noise. A wrong scale passed as a good fit, so no trial ran; a right one could not lower the error by the required 10%; and fitted noise made it a poor fit.
- A smooth probe can reverse its curvature along one or both axes, which compensates for negated axes. The long trial of the stated axes found the twin probe and refuted the right axes, although the
  reconstruction itself had not found it.

## Fix

Trials now also run at a low dose and after a reversed curvature. If the stated axes fit only with the twin of the given probe, the absorption decides.
Our first attempt looked for the twin in the reconstruction's probe, and missed the tester's case.

The change of the held-out error in percent, at 1,000 photons per frame, for seeds of tests/support/forward_model.py:

| Seed | Right factor | 0.64 | 0.8 | 1.25 | 1.56 |
|---|---|---|---|---|---|
| 31, strong grating | 1 | +43.5 | +23.7 | +20.2 | +41.0 |
| 31 | 1.25 | +16.4 | +14.2 | -19.9 | -3.9 |
| 35, texture | 1 | +14.6 | +5.5 | +3.9 | +13.1 |
| 35 | 1.25 | +13.8 | +7.6 | -4.9 | -1.8 |
| 29, weak mixture | 1 | -2.7 | -1.9 | +4.0 | +7.5 |
| 29 | 1.25 | -0.6 | +0.5 | +2.7 | +5.0 |
| 34, weak fly scan | 1 | +0.1 | +0.1 | +0.2 | +0.4 |
| 34 | 1.25 | +0.3 | +0.1 | +0.1 | +0.2 |

A gain of 3% now suffices at a low dose, but only for a minimum that is 2% below the errors at 1.25 times and 0.8 times its scale.

The tester of the Python clients and the solver then gave a probe with the opposite curvature, and 70 of 103 scans lost their correct axes. A poor fit outweighed the absorption, because
the only way to repeat the rounds was with other axes, and a grating got `-x,y` without any measurement of the absorption. The rounds can now be repeated with the twin of the given probe.
Axes that fit no better than the stated ones with that twin are used only if the absorption confirms them. As a cost, two negated axes of a pure phase object are only named in a warning.
The test is `test_probe_with_the_opposite_curvature_is_replaced_by_its_twin`.

## What the data do not decide

- For seeds 29 and 34, the error has no minimum at the right scale, and a correct scan prefers a smaller object, which fits less noise. Such a scan keeps the stated scale, and a warning calls it uncertain.
- Negated axes with the right probe, and right axes with the twin probe and the twin object, are the same input. Without absorption, both objects are physical. The result then has `phase_sign = undetermined`,
  the stated axes, and a warning that names both pairs of axes.

## A wrong scale with a good fit

Of 24 random scans (seeds 300 to 323) with a factor of 0.8, 0.9 or 1.1, nine kept their scale without a warning, for two reasons:

- Five had a given probe and a good fit, so no trial ran. Their errors were 1.4 to 3.3 times the noise floor. Trials now run above 1.25 times the floor.
- Only at a low dose did the stated scale need evidence. It now needs it whenever a trial fits within twice the noise floor: a factor of 1.1 in each direction must defocus the object or raise the held-out error by 2%.
  Otherwise the frames do not decide, and the warning says so. Without that limit the gold balls got the warning, although their trial's error is mostly that of too few modes.

Three of the nine are now corrected to within 2%, and four are reported as uncertain.

## Still open

Seeds 315 (a grating, 1.1) and 320 (a smooth sample, 0.9) have a phase of 2 rad and no probe. They keep the wrong scale without a warning.
With `--probe`, a scan whose error is within 1.25 times the noise floor still runs no trial unless its dose is low or the probe has changed, so its scale is not checked.

The divergence of position refinement [has its own file](position-refinement-diverges.md).

## Cost

From 100 rounds, a scan with `--probe` now runs trials after its rounds if its dose is low or its error exceeds 1.25 times the noise floor, as that of most measured scans will. A correct scan whose frames do not determine the scale gets the warning too: of 200 random ones, 52 of the 80 at a low dose and 17 of the other 120. Every scan adds one broadcast of 4 bytes.

## Test

The tests of scales and axes in tests/ptycho_solver/test_model_scans.py. Expected failure: `test_wrong_scale_with_a_good_fit_is_corrected_or_reported[320-0.9]`.
