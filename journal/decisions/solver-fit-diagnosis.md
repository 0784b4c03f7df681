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
uses the coverage of the given probe. The Gaussian row needed the search for the scale below.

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

## Errors that leave a good fit

Two mistakes still gave a wrong image as a plain success: a wrong scale of the positions with a smooth beam, and two negated axes.

### Scale

For a weak object and a strongly defocused beam, positions that are s times too large are equivalent to s times the defocus, and to an object that
is magnified by s and propagated by (s - 1) times the fitted defocus. Only the envelope of the beam's far field breaks this symmetry. With the benchmark's
beam, 200 frames, 300 rounds and sub-pixel positions:

| s | 0.7 | 0.9 | 0.97 | 1 | 1.05 | 1.1 | 1.3 |
|---|---|---|---|---|---|---|---|
| Error, times 1,000 | 4.92 | 2.51 | 2.31 | 2.28 | **2.26** | 2.29 | 2.66 |
| Width of the final probe / the given one | 0.698 | 0.897 | 0.968 | 0.998 | 1.049 | 1.099 | 1.301 |
| RMS amplitude contrast of this pure phase object | 0.179 | 0.113 | 0.039 | **0.009** | 0.060 | 0.108 | 0.199 |

- **The error** was my first plan. It is flat within 10%, and its minimum is not at 1. It remains as the second method, for focused beams and mixed samples.
- **The probe's width** gives s exactly, but it needs a given probe, and a sample that has moved along the beam has the same signature. The Siemens
  star's supplied probe grows by 30%. It only starts the trials, so a fit [near the noise floor](../bugs/solver/uncorrected-geometry.md) with a right probe pays nothing.
- **The object's focus** is sharp at 3%. Minimal amplitude contrast would be wrong for an absorbing sample, in which propagation can cancel
  absorption. The criterion is the smaller eigenvalue of the covariance of the gradients of phase and log amplitude. It is 0 for any single
  material in focus. Gradients need no unwrapping, and exclude the low frequencies that a short trial has not converged. The 86 candidates
  cost two transforms each of at most 192 x 192 pixels, instead of a trial each.

Thirteen kinds of synthetic scan ran with and without a probe. With s = 1, refocusing left at least 92% of the eigenvalue, and no scan was changed. With s = 1.2
it left 4% to 59% for the twelve defocused kinds. My first limit of 50% missed the kind with position errors of 0.7 pixels, so it is 70%. Of the 24
corrected runs, 23 ended within 0.8% of the true scale, and a weak phase object with a given probe within 3.7%. The benchmark's scan with a given probe and s = 0.77 or 1.05 ends
with the error of the right scale, and s = 0.5 is corrected within 0.5%. At s = 2 the beam would exceed the frame; that is reported as a poor fit.

The measured scans keep their scale. The star leaves 99% of the eigenvalue. The gold balls leave 90% at 0.972, and their held-out error is lowest at 0.978, so
their metadata is probably 2% off. That is within the tolerance of 3%, and refined positions absorb it.

I first skipped the second method after a nearly perfect fit, as for the axes. A sample with one absorbing and one phase-shifting material under a
Gaussian beam then kept every wrong scale from 0.8 to 1.4, with an `image_error` up to 0.38. Without that shortcut, 0.8, 0.9, 1.2 and 1.4 end within 0.5%, and 1.1 within 3.5%.
One of those 20 runs, half of which had position errors instead, still keeps s = 1.1; refined positions bring its `image_error` to 0.074.

A scan without a probe pays three more trials. The gold balls pay nine, because their error falls towards 0.98. After 20 rounds the benchmark's probe is
still 16% too large in area, so a given probe's size counts only from 100 rounds.

### Twin

Without a probe or a defocus, x,y and -x,-y fit identically, with conjugated objects. I had rejected the correlation of amplitude and phase because it
cannot always decide. That is no reason to ignore it where it can. It must be measured in focus, because a defocus creates a correlation of either sign.

| Object | Correlation with the right axes | With both negated |
|---|---|---|
| Absorption of 33% of the phase; 8 kinds of beam and scan | 0.99 to 1.00 | -0.99 to -1.00 |
| The same at 5,000 photons | 0.94 | -0.95 |
| Absorption of 2.5% of the phase | 0.93 | -0.92 |
| Pure phase, weak; strong | 0.25; -0.36 | -0.27; 0.21 |
| Pure absorption | 0.18 | -0.03 |
| Gold balls; Siemens star | 0.96; 0.67 | not run |

The threshold is 0.5. A contradiction gives a warning instead of a correction. The refractive index exceeds 1 just below a strong absorption edge, so
a correction would rotate some images of a right energy series, and many simulations use the opposite sign. When the input's axes are
refuted anyway, the correlation selects the replacement. Before, x,-y was always "corrected" to its twin.

The same experiment showed that a given probe does not always decide: a symmetric beam in focus, or any real-valued guess, is its own twin. Such a probe
now costs one trial after the rounds.
