# The automatic correction changed the scale or axes of a correct scan

The file tester found it with an independent forward model. A thick, smooth sample was shrunk to 0.70, and low-dose fly scans got scales from 0.45 to 1.51.

## Cause

Trials of 40 rounds decided. A strong, smooth phase has not converged by then, and a smaller object converges sooner. In a fly scan, the trial's 256 frames
cover 11 x 11 pixels, where the best of 86 focus distances is noise.

## Fix

Short trials only propose. Trials of 300 rounds then compare the proposal with the stated geometry, which also gets the proposal's probe. The proposal must be 3%
below the stated error minus that error's change during the second half of its trial. A focus needs an area of at least 25 blocks.

We logged both long trials for scans of tests/support/forward_model.py before choosing the rule. "Gain" is the relative reduction of the held-out error.

| Scans | Proposals | Gain |
|---|---|---|
| 110 correct scans of the hardest kinds | 24 wrong scales | 22 at most 0.000; one 0.10, while the stated error had just fallen by 16%; one 0.39, while it had risen by as much |
| Wrong scales among 96 random scans | 12 | 10 from 0.039 to 0.93; two below 0, which are no longer corrected |
| Mirrored axes among them | 13 | 0.057 to 0.997 |

A fixed margin alone would have accepted two wrong proposals, which is why the change counts in either direction. Our first random set was too easy: 58 correct
scans gave one wrong proposal. Comparing two complete reconstructions was rejected, because a checkpoint would have to hold both.

## Cost

A scan with a proposal runs three or four more trials of 300 rounds on a few hundred frames. A good fit with a given probe still runs none.

## Test

tests/ptycho_solver/test_model_scans.py. The existing tests of corrections pass unchanged.

## What the first fix broke

The tester of the fix found two wrong axes that stayed uncorrected with an exact probe. The stated axes were offered the twin of the proposal's probe, which
contradicts a given curvature; and an error that was still falling fast was extrapolated below zero. The extrapolation now ends at half the error.
It also found a lattice with a very inexact probe that still got the scale 0.557, with a poor fit at both scales. A new scale must now fit well.

## What the trials at a low dose broke

The tester of the Python clients and the solver found 4 of 383 correct scans rescaled by 0.71 to 0.77, all with a weak phase and a Gaussian beam.
Such frames hardly depend on the scale, and a smaller object has fewer pixels with which to fit noise, so its held-out error was 6% to 7% lower even in long trials.
Less overfitting raises the error of the fitted frames, whereas a right scale lowers it. Trials now measure that error too, at the cost of one pass without gradients, and a new scale must lower both.
The errors of the long trials, in multiples of the noise floor:

| Seed | Right factor | Proposal | Held out: stated, proposed | Fitted: stated, proposed |
|---|---|---|---|---|
| 4097 | 1 | 0.712 | 1.300, 1.210 | 0.918, 0.962 |
| 4044 | 1 | 0.767 | 1.329, 1.248 | 0.921, 0.960 |
| 1092 | 1 | 0.712 | 1.284, 1.210 | 0.901, 0.942 |
| 31 | 1.25 | 1.251 | 1.406, 1.145 | 1.216, 0.994 |
| 31 | 0.769 | 0.771 | 1.424, 1.139 | 1.153, 0.990 |
| 21 | 1.25 | 1.254 | 1.357, 1.225 | 1.151, 1.022 |

`test_correct_scan_keeps_its_scale_and_axes` has the first two. The warning that calls the scale of such a scan uncertain is true: it reports a measured trial, in which a factor of 1.25 or 0.8 fits within 2% or better.

## A scale that corrected the probe

In our own run of random correct scans, seed 70046, which has no probe, got the scale 0.684. The probe search had found a defocus of 37 instead of 27, and the smaller scale brought it to 26.
The stated scale got that probe only after its defocus had been scaled back to 38. It now also gets the probe as it was fitted, which costs one more long trial for each proposal. The same test has this seed.

## A scale that removed little of the error

Of 400 further correct scans (200 each from seeds 120000 and 130000), two gratings were rescaled. Their probes had not converged at either scale, and a smaller scale hid a part of that.
A right scale removes nearly all the error that noise does not explain. The errors of the fitted frames, in multiples of the noise floor:

| Seed | Right factor | Proposal | Stated | Proposed |
|---|---|---|---|---|
| 130033 | 1 | 0.904 | 2.01 | 1.83 |
| 130034 | 1 | 0.840 | 45.59 | 39.47 |
| 309 | 0.909 | 0.905 | 1.16 | 0.96 |
| 304 | 1.25 | 1.271 | 2.95 | 1.06 |
| 310 | 1.25 | 1.254 | 11.29 | 1.30 |

A new scale must now halve the excess over the floor. Otherwise the image keeps the stated scale, and a warning names the other one. As a cost, a wrong scale is only
reported if another defect, such as partial coherence, causes most of the error. The same test has both seeds. Position errors were such a defect too (position-errors-hide-a-wrong-scale.md).

With this rule, none of 200 fresh scans (seeds 140000 to 140199) got another scale or other axes, or lost a frame. The tests of the measured scans pass unchanged.
