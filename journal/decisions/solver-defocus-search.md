# Searching the defocus

## Problem

Without a probe, the Siemens star reached an error of 0.0187, below the limit of 0.024. The phase image, however, was
noise. The error alone had hidden this: the search had chosen a nearly focused probe, with which frames hardly overlap, so
each frame can be fitted by its own pixels.

## Options

The true normalized defocus is about 160.

| Criterion | -30 | 0 | 30 | 118 | 148 | 185 | 232 | Error after 300 rounds |
|---|---|---|---|---|---|---|---|---|
| Error of all frames after 10 rounds; candidates a factor of 2 apart | **0.023** | 0.049 | 0.024 | 0.044 | | | 0.051 | 0.018, no star |
| Error of a held-out quarter after 3 rounds; a factor of 1.25 apart | 0.062 | 0.057 | 0.062 | 0.057 | **0.029** | 0.038 | 0.056 | |
| **The same after 1 round** | 0.058 | 0.057 | 0.058 | 0.055 | **0.033** | 0.041 | 0.056 | 0.0115 |

The first search had two defects. Its criterion rewarded overfitting, and its grid stepped over the minimum, which is only
about 20% wide: a defocused frame is a shadow image, and neighbouring shadows agree only at the right magnification.

One round separates the candidates as well as three. On simulated data (true value 260) it gave 0.024 at 262, 0.051
at both neighbours and at least 0.063 elsewhere, and the image was as good as with the given probe (0.0386 against 0.0385).

Holding a frame out needs no new kernel: its terms are clamped to zero. Two bisection steps follow the grid.
