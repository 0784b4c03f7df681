# Fewer bytes per round

## Problem

By its geometry, a node of `facility` sends 3.4 MB of 32-bit sums a round: 2.4 MB of object tiles and 1 MB of probe. A
link between the test machines carries 35 to 165 MB/s, which makes 20 to 100 ms a round against about 30 ms of computation.

## Options

- **16-bit sums** halve the bytes, but cannot exclude overflow with 1,500 frames on a pixel. Not built.
- **A probe step only every few rounds** changes the method. Not built.
- **Lossless packing** in the region and node allreduces: zigzag codes, one bit width per 256 values. On a busy
  core it packs 5 to 12 GB/s and unpacks 9 to 19 GB/s. Both loops are free of branches on the width.
- **A coarser rounding step.** The first version used as many bits as 32-bit sums allow, up to 17 a term. Most were
  below the noise. With a step of c times a term's RMS, rounding adds about 0.4 c of the sum's own noise.

Mean bits per value over 300 rounds, for the sums over all frames of a small scan. A node's partial sums do not cancel
at convergence, so they are longer than these.

| c | Object bits | Probe bits | `image_error` (400 frames) | Siemens star error |
|---|---|---|---|---|
| No packing | 32 | 32 | 0.0385 | 0.01153 |
| Packing alone | 7.4 | 10.1 | 0.0385 | 0.01153 |
| **0.25** | 3.9 | 6.2 | 0.0387 | 0.01155 |
| 0.5 | 3.5 | 5.9 | 0.0399 | 0.01159 |
| 1 | 3.3 | 5.7 | 0.0428 | 0.01169 |
| 2 | 3.1 | 5.1 | 0.0489 | |

Beyond 0.25 the sums hardly shrink, because the rounding errors themselves dominate them. At the density of `facility`
(800 frames of 256 x 256), c = 0.5 took the bits from 8.0 and 10.5 to 3.7 and 6.5 with the same `image_error`, 0.0284. At 20,000 and
20,000,000 counts a frame it raised `image_error` by 2%.

Packing also applies to the solver's dense mode, where a block of zeros takes one byte. That mode is therefore faster
than a dense allreduce of arbitrary values.
