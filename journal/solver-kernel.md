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

## Whole rows

In the `host` scan the two vertical passes took 59% of the kernel's time for about a third of its arithmetic. With the pointwise
work fused into their butterflies they read 32 or 64 short streams at once. The alternative does the pointwise work on whole
rows and transforms 8 or 16 such rows in place, at the price of one more store and load in the cache.

Median microseconds of CPU time per frame in two runs, with cold data on the busy Zen 5 machine. The variants alternate.

| Change (cumulative) | 128, AVX-512 | 128, AVX2 | 256, AVX-512 | 256, AVX2 |
|---|---|---|---|---|
| Fused | 54, 70 | 81, 106 | 318, 316 | 503, 562 |
| **Whole rows** | 51, 62 | 81, 91 | 282, 264 | 432, 430 |
| **No access to the object's sums where a vector's terms round to 0** | 52, 62 | 77, 92 | 250, 245 | 440, 432 |
| Prefetch the object's next row | 51, 64 | 78, 93 | 238, 249 | 411, 455 |

Fusing less was faster, against my expectation, and the image has the same bits. The probe is now plainly row-major.
Pages of 2 MiB for the shared memory (`MADV_COLLAPSE`) gave 1% to 10% in four pairs, mostly about 4%. They need aligned mappings
in the engine and were not built.

In the projection, masking an invalid pixel once instead of three times gained 2% to 4% with AVX-512 and about 1% with AVX2
(10th percentiles). Peeling the first mode off its loop, and the hardware's division and square root, added at most 3%.

## Other sides

A side is 16 times a radix, and nothing but the unrolled transform required a power of two. A direct transform of odd
size at the bottom of its recursion adds the radices 3, 5, 6, 10, 12, 20 and 24. The vertical pass no longer exists once per
pointwise operation, so the program grew by only about 0.1 MB. For the remaining sides, the general kernel's projection was scalar
because of one running sum; it now keeps a sum per column, and its loops use AVX2.
