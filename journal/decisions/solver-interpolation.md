# Interpolating the object instead of shifting the probe

## Problem

Measured scans need about three probe modes and refined positions. Such a frame took 15 transforms: for each mode one to shift the probe, two of
its own, and two to shift the probe's term back. It cost 12.6 single-mode frames on separate machines. The rounds were synchronous, with a probe step
and a second region allreduce for the weights in each, and the main job's load took 137 s on 100 machines. The goal was 4.5 frames and pipelined rounds, with errors of at most 0.0081
for the Siemens star and 0.0003 for the gold balls.

## Design

- All modes share one interpolation of the object under the frame, with four taps in each dimension. Their terms are summed as floats, and
  the adjoint distributes the sum before it is rounded. That leaves 6 transforms. Keys' cubic taps are polynomials, so they need no math library.
- The position's gradient is the inner product of those terms with the object's central differences.
- A position steps only in a round that sums new weights, about every fourth. The weights are summed after the frames, at the new positions, and both are
  applied with that round's object sum. So the step sizes always belong to the current positions, and a restore can compute them again.
- The last 10 rounds and the reported error use the result file's Fourier shift. These rounds change only the object, which deletes the two transforms for the probe's term.

## Options

Simulated cells are the error times 1,000 and `image_error`, after 300 rounds with refined positions. "Wide" has a probe that is bright at the frame's edge, three modes and
true positions on whole pixels. "Focus" is a strong object under a focused beam whose rings reach the edge, with data from a cyclic shift. "Inexact" has position errors of 1 pixel.

| Model of the frame's edge | Wide | Focus | Inexact | Star |
|---|---|---|---|---|
| Fourier shift, synchronous (before) | 2.28, 0.058 | 0.72, 0.027 | 0.308, 0.006 | 0.00795 |
| The taps read a margin around the frame | 3.02, 0.066 | 1.02, 0.079 | 0.329, 0.008 | 0.00807 |
| ... and the last steps round up fractions above 0.9; above 0.8 | 2.59; 2.34 | | | |
| ... and they round up by the estimated wrap error | 2.19, 0.052 | 0.63, 0.079 | 0.327, 0.008 | |
| The taps are cyclic within the frame | 2.45, 0.094 | 0.54, 0.007 | 0.330, 0.009 | 0.00806 |
| ... and every step rounds up by the wrap error | 2.27, 0.071 | 1.04, 0.101 | 0.383, 0.031 | |
| ... by a tenth of it | 2.21, 0.050 | 0.42, 0.009 | 0.330, 0.007 | |
| **... by a tenth of it, in the second half of the rounds** | 2.19, 0.049 | 0.42, 0.008 | 0.327, 0.008 | 0.00805 |

I built the margin first, because a real probe does not wrap around. It fits "wide" better than the old model did (2.06 in its own terms). But the result file's
model wraps the probe's last row by the position's fraction, so a frame at 6.97 has a whole wrong row and one at 7.0 has none. The cyclic taps approximate that
model, and need no margin. Both kinds need the rounding, because no gradient shows the jump.

Earlier pipelined schedules had failed the test with more modes than the beam has. It failed again here, and I blamed the schedule. It failed with synchronous rounds and
with one mode too: the cause was this jump. I then blamed the four taps for "focus". Six and eight Lanczos taps gave the same `image_error` (0.081, 0.082), and lowered the
gold balls only from 0.000309 to 0.000306. A slope of -0.6 or -0.75 made no difference on the star.

| Object delay, probe interval, probe delay | Probe's velocity gain | Star, 3 modes | Gold balls, no option |
|---|---|---|---|
| 0, 1, 1 with the Fourier shift (before) | 0.25 | 0.00795 | 0.000266 |
| 0, 1, 1 | 0.25 | | 0.000272 |
| 1, 2, 1, without the last 10 rounds' shift | 0.25 | 0.00810 | |
| 1, 2, 1 | 0.25 | 0.00802 | 0.000299 |
| **1, 2, 1** (with an estimated probe) | 0.4 | 0.00800 | 0.000281 |
| 1, 2, 2 | 0.16 | 0.00825 | |
| 1, 3, 2 | 0.375 | 0.00807 | 0.000309 |
| **1, 3, 2** | 0.5 | 0.00805 | |
| 1, 4, 3 | 0.5 | 0.00813, with bursts of 17% | |

An interval of 3 computes fewer probe terms, and gives the probe's allreduce two rounds. Short runs lack probe steps: after 50 rounds the gold balls
had 0.00065 with (1, 2, 1), 0.00068 with (1, 1, 1) and 0.00057 with synchronous rounds. Runs of fewer than 200 rounds therefore stay synchronous.

## What it costs

- The two models differ where the object has content near the Nyquist frequency. The error rises by 1% at the switch for the star, and doubles for a scan whose
  positions are wrong by 2 pixels under a small beam. The last rounds remove most of that.
- Simulations from the Fourier model fit slightly worse. The worst was a sparse spiral, with 0.345 and 0.073 instead of 0.288 and 0.059. Of 80 random correct
  scans, one had an error 32% higher, one 50% lower, and the others were within 3%.
- For three modes with the presets' probe, `image_error` fell from 0.084 to 0.049, through the object's momentum.

## Time

Each row is relative to the same code without that change, on a busy Zen 4 machine at a side of 256, for one interpolated mode.

| Change | AVX-512 | AVX2 |
|---|---|---|
| Prefetches in the compiler's vectorized loops | 0.93 to 0.99 | 0.95 |
| **Explicit vectors: aligned loads, fused multiply-adds, shuffles for AVX-512, and prefetches** | 0.93 | 0.94 |

For three modes the second gave 0.92 with either. The two filters need about 16 fused multiply-adds and 20 cycles for 16 complex pixels each,
but take about 32 cycles, because the patch passes through the L3 cache. Fusing them into the sweeps would save at most 6% of a three-mode frame, and was not built: a slab needs the
rows of three others, and the adjoint a ring of four slabs.

The waves of three modes exceed the L2 cache, and a tile reads 48 streams from them. Times are for a three-mode frame on a machine with six runnable threads for each core.

| Change | 256, AVX-512 | 256, AVX2 | 128, AVX-512 | 128, AVX2 |
|---|---|---|---|---|
| **Prefetch each mode's next tile** | 0.98 | 0.89 | 1.01 | 0.98 |
| The same, with the projection fused into the last mode's transform | 0.97 | 0.86 | 0.99 | 0.99 |

The second needs three more copies of the tile's code for about 2%, and was not kept.

## What stands in the way

With 32 busy Zen 3 cores, three modes with refined positions cost 3.3 single-mode frames at a side of 128, 2.9 to 4.2 at 256 and 5.1 to 5.8 at 512. The solver on an overloaded Zen 4 host had 4.0 to 5.0 at 256.
Instructions explain the first figure, and memory the others. A frame of 256 x 256 touches 1.5 MB each of waves, probe and probe sums, and 0.5 MB each of object, patch and object sums, while a busy core's share of the L3 cache is 2 to 4 MB.
The probe's gradient adds 9% at 128 and 34% at 256. Untried: taking it from a rotating subset of the frames, fusing the filters, and skipping the adjoint for rows outside the beam.

## Only the beam's terms

The kernel omitted the terms outside the beam, but stored zeros for them, and the adjoint filtered the whole frame. It now reports the blocks of each row that have terms. The adjoint and the position's term take the rectangle around them, with a margin of zeros
that makes the cyclic filter give the same bits. That is 36% of the presets' frame of 256 x 256. One call also filters all lines, with the next line's vertical filter between a line's stores and its unaligned loads.

Paired times of three modes with refined positions, relative to the earlier code, with eight threads on an overloaded Zen 4 host:

| Beam | AVX-512 | AVX2 |
|---|---|---|
| The presets' | 0.90; 0.97 in a second run | 0.92 |
| 2.5 times as wide, which fills the frame | 1.04; 1.01 | |

So the rectangle gains, and the order of the filters, in which I had suspected a stall of store forwarding, gains nothing. On 100 machines a frame with three modes costs 4.05 single-mode frames. A side of 512 was not measured again.
