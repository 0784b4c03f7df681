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
