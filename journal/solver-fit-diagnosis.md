# Recognizing a poor fit

## Problem

A mirrored axis, or the positions of another scan, gave a meaningless image, exit status 0 and no warning.

## The scale

A multiple of the noise floor cannot be the limit. The gold balls with three modes and whole pixels show balls at 4 times their floor, while a
mirrored axis at 2,000 photons a frame costs less than 1.5 times. Detector units also need not be photons. The solver therefore uses
(error - floor) / (featureless error - floor), where the featureless error is the variance of the amplitudes over the scan.

My first floor was min(mean count, 0.25) for each pixel, with a tolerance factor of 1.5 because the variance of a count's square root peaks at 0.41.
That tolerance hid the mirrored axis at the low dose (error 0.121, floor 0.086). The floor is now the mean of a table indexed by
the count, {0, 1, 0, 0.45, 0.25, ...}: the first terms of the unbiased estimator of that variance, smoothed. It needs no tolerance.

## The error of the fitted frames is not enough

Fractions with the first floor; simulated 64 x 64 frames, the true probe, 150 rounds.

| Input | Fitted frames | Held-out frames | Frames that cover a point, final probe |
|---|---|---|---|
| Right positions, dense; sparse | 0.00; 0.01 | 0.00; 0.04 | 11.8; 3.3 |
| Shuffled, dense | 0.81 | 1.18 | 6.7 |
| Shuffled, sparse | 0.32 | 1.90 | 1.0 |
| Scaled by 1.5, dense | 0.29 | 0.43 | 8.9 |
| Scaled by 1.5, sparse | 0.12 | 2.22 | 0.8 |
| Scaled by 1.5, Gaussian beam, 2,000 photons | 0.00 | not run | 5.9 |
| Gold balls, estimated probe, 5 modes, 300 rounds | 0.02 | 0.26 | 16.9 |

With wrong positions the probe shrinks until the frames no longer overlap, and then fits them. So a low coverage also starts a
trial. It costs nothing to compute. I first named "too little overlap" as the cause in those rows, which was wrong: the cause now
uses the coverage of the given probe. The Gaussian row is not detected, and the manual says so.

That was still not enough. With the benchmark's wide Gaussian beam, a mirrored axis ended at 0.0095 against 0.0023, below both limits,
and I noticed it only in the end-to-end case. A trial now starts at a fraction of 0.1, and also when the probe has lost 40% of its area.
A smaller test scan then passed, but the case did not: its held-out frames also counted as a good fit, so no other axes were tried. I infer
that the probe reverses its curvature along the mirrored axis. Other axes are now tried from a held-out fraction of 0.05.

## Axes

A trial of 40 rounds separates the axes clearly. In percent of the featureless error, the right mapping against the best wrong
one: 1.7 against 99 (dense), 5.8 against 174 (sparse), 75 against 96 (2,000 photons), and 56 against 92 for the gold balls without a probe.

With a given probe, the check follows the rounds. A check at an early round would save most of a wasted reconstruction, but a good scan
with a rough probe also fits poorly then and would pay for trials. A good fit now pays for one pass over about 2,000 pixels of each frame
and one allreduce of about 60 kB.

Without a probe or a defocus, x,y and -x,-y fit identically, with conjugated objects. The sign of the correlation between amplitude
and phase could decide for an absorbing sample, but not for a pure phase object or near an absorption edge, so it is not used.
