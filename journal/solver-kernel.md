# The frame kernel

## Problem

A frame needs two Fourier transforms and four pointwise passes a round. The goal was 1.5 times the two transforms.
With FFTW and separate passes (the general kernel, still used for other sizes), a frame took 2.7 times at 128 x 128 and
3.8 times at 256 x 256. It also cannot use FFTW's measured plans, whose results depend on timing.

## The tiled kernel

It splits each transform into a pass over rows that are 16 apart, a pass over columns that are 16 apart, and
16 x 16 tiles. Real and imaginary parts are separate, the spectrum is never sorted (frames are stored in its order),
and the pointwise work is fused into loads and stores. In the same run it took 0.87 and 0.73 times FFTW's two patient
transforms with AVX-512, and 1.1 and 1.8 times with AVX2.

## Later attempts

Median microseconds per frame; the variants alternate in one process on a busy Zen 5 machine. "Cold" cycles through
the data of 25 nodes, as a core does when many nodes share a host.

| Change (cumulative) | 128, warm | 128, cold | 256 |
|---|---|---|---|
| None | 45.1 | 51.3 | 281 |
| **Prefetch the frame's pixels two tiles ahead** | 45.1 | 48.6 | 266 |
| Prefetch the next row of the object and its sums | 48.1 | 46.5 | 267 |
| Clamp with one `vrangeps` instead of a minimum and a maximum | 44.0 | 47.1 | 267 |

Only the first gain repeated clearly in a second run, so only it was kept. I had expected the object's rows, 32 short
streams, to matter most. A third of the backward vertical pass's instructions are address arithmetic and spills, which
is the largest known waste.

Compiler options did not remove it. `-fno-ivopts` without invariant motion, `-mtune=znver3` and `-fno-tree-ter` were within 4%
of the default, and `-fschedule-insns -fsched-pressure` was 5% to 35% slower.
