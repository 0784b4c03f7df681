# Selecting the probe, the modes and the positions

## Problem

The gold-ball scan gave ripples by default (error 0.0025), and no sample at all with three modes, although a defocus of 2 um
resolved it. The search of `solver-defocus-search.md` had been tested only on strongly defocused beams.

Errors in the tables are those of held-out frames, in percent of the featureless error, on about 256 frames. Defocus values
are normalized; 2 um is 17 for the gold balls, which are cropped to 96 pixels here. By mistake that crop kept the positions of the
uncropped scan, which are 8% too large, so its errors are too high. Times are CPU seconds on a busy machine.

## The raster was not the cause

I expected the periodic ambiguity of a regular raster. But on eight simulated scans with a defocused beam, six of them exact
rasters, one round found the true defocus every time. It fails when the beam is **nearly focused and the object scatters strongly**.
Then there is no shadow image, and the mean frame has a halo of scattered light that the estimate attributes to the probe.

| Scan (true defocus) | Best defocus after 1 round | After 4 | After 16 |
|---|---|---|---|
| Annulus on a raster (60; -75) | 58; -72 | 58; -72 | 58; -72 |
| Siemens star (160) | 158 | 158 | 158 |
| Strong object in focus (0) | 53 | about 40 | -11 |
| The same, partially coherent (-20) | about 30 | about 20 | about -15 |
| Gold balls (17) | about 65, error 96 | about 50, error 90 | about 30, error 86 |

## Options for the second stage

Gold balls, whole pixels, 60 rounds unless stated.

| Trial | -40 | -20 | 0 | 20 | 40 | 80 |
|---|---|---|---|---|---|---|
| 1 mode, 150 rounds | 92 | 93 | 91 | 81 | 79 | 80 |
| 1 mode, refined positions | 87 | 94 | 97 | 83 | 737 | 83 |
| 3 modes | 86 | 76 | 72 | 66 | 67 | 76 |
| **2 modes, halo removed** | 69 | 58 | 52 | **50** | 55 | 67 |
| 3 modes, halo removed | 67 | 54 | 48 | 48 | 51 | 63 |
| 5 modes, halo removed | 60 | 50 | 45 | 44 | 47 | 60 |

More rounds with one mode do not help: the whole scan stays at 0.0024 with ripples even from the right defocus. Two modes
give balls (0.0011 with whole pixels), and three 0.0009. The 737 was
[an instability of the refinement](../bugs/solver/position-refinement-diverges.md). Removing the halo gains 18 points by itself in a trial, but nothing after 300 rounds
(0.00089 against 0.00090). It is wrong for a pinhole (6.0 against 5.4), so both variants are tried.

A near-focus start need not be exact: after 60 rounds, every start from -40 to 20 gave the same error on the two
simulated scans. So one candidate of each sign suffices. Forty rounds of two modes for all 42 defocus values would cost eight times as much as for five.

## Modes and positions

| Scan | Whole, 2 modes | Sub-pixel | Refined | Then 1 mode | 3 | 5 | `image_error` after 300 rounds |
|---|---|---|---|---|---|---|---|
| Annulus, whole-pixel raster | 1.7 | 1.7 | 1.9 | 1.7 | 1.8 | | 0.045 |
| Upstream, step 6.4, strong object | 6.0 | 2.6 | 2.6 | 2.6 | 2.6 | | 0.039 |
| In focus, step 2.7, strong object | 5.1 | 2.6 | 2.7 | 2.6 | 2.6 | | 0.014 |
| Near focus, partially coherent | 7.9 | 5.4 | 5.3 | 7.0 | 5.2 | 5.0 | 0.016 |
| Disc, partially coherent | 10.8 | 7.7 | 7.7 | 10.8 | 7.0 | 6.5 | 0.023 |
| Fly scan | 4.3 | 4.3 | 4.4 | 5.5 | 3.9 | 3.7 | 0.026 |
| Astigmatic mirrors, spiral | 5.6 | 1.8 | 1.8 | 1.7 | 1.8 | | 0.011 |
| Pinhole, spiral | 3.8 | 1.9 | 1.9 | 1.9 | 1.9 | | 0.050 |
| Sparse spiral | 5.6 | 1.8 | 1.8 | 2.2 | 1.8 | 1.9 | 0.047 |
| Gaussian beam, 2,000 photons | 65.3 | 64.2 | 63.8 | 65.2 | 65.3 | | 0.23 |
| Weak phase object | 21.1 | 21.1 | 20.8 | 20.8 | 21.6 | | 0.010 |
| Position errors of 1 pixel | 27.9 | 27.9 | 1.6 | 1.6 | 1.7 | | 0.008 |
| Object in one corner | 4.0 | 4.0 | 4.0 | 3.9 | 4.0 | | 0.014 |
| Siemens star | 20.6 | 19.7 | 18.6 | 24.7 | 17.8 | 17.0 | |
| Gold balls | 47.9 | 46.4 | 39.9 | 93.9 | 35.9 | 32.2 | |

These runs required a gain of 5% for any larger model. That chose five modes for both partially coherent simulations, the star
(0.00755, 129 s) and the gold balls (0.00041, 181 s). The rule is now 6% for each added mode, because each costs as much as the first.

With that rule, the uncropped gold balls with their right positions scored 34.9, 33.1 and 28.2 for the position modes, and 79.6, 24.1 and 21.1
for 1, 3 and 5 modes. They ended at **0.00027** with separate balls, and passed 0.0006 before round 50. That took 1,200 s, 79% of it in FFTW, because
104 pixels have no fused kernel. The trials were 16% of the wall time. The star now selects two modes, and reaches 0.00863 in 50 rounds.

A held-out frame's position is refined too. Otherwise refinement could show no gain, and two numbers cannot overfit a frame.

## Design

- Trials use a compact sample, so their cost does not grow with the scan. Only the nodes that hold the sample compute; the others
  enter the collectives. Running different trials on different nodes would be faster on a large gang, and was not built.
- The sample is where the frames have the most contrast. At the centre of the corner scan there is little to see.
- Frames are held out by a hash of their input position. The record index depends on the rank count, and the object position on the model.
- The searches reach the rounds only through `run_trials`.
