# Rejecting frames without a threshold or a history

## Problem

The image must be bit-identical for every arrival order, so a frame's fate may depend only on that frame. The usual
blank test, a fraction of the median frame sum, needs the whole scan. Users should not have to find a threshold before
their first reconstruction.

## Options

The first three were rejected by calculation, not built.

| Rule | Result |
|---|---|
| Fixed sum | A blank 128 x 128 crop has 164 counts at a background of 0.01 and 82,000 at 5; a low-dose pattern has 1,000. No default separates them |
| Fraction of the median | Needs a pass over all frames after the scan ends, which is on the critical path |
| Variance over mean below 2 | Rejects real patterns with under one photon per lit pixel |
| Photon pairs (chosen) | N photons spread uniformly over n pixels give N(N-1)/2n pairs in the same pixel, with about the same variance. A frame within 6 standard deviations, plus 6 pairs, is blank |

The pair test needs only the sum and the sum of squares, which the masking pass computes anyway. The 6 extra pairs cover
sparse frames, where the pair count is Poisson with a mean near 1 and has a long tail. On 400 simulated frames with
signals of 1,000 and 460,000 over backgrounds of 0, 0.01 and 5, it rejects exactly the blank ones.

An unmasked hot pixel makes a blank frame look like a pattern, so the frame is kept. A pattern of about 200 photons can
be rejected; it is then counted as blank in the result, and `--minimum-count` replaces the test. Frames with fractional
values have no photon statistics, and are blank only if they are zero.

## Other decisions

- **Both flag values are invalid.** At first only 2^bits - 1 was, and EIGER's 2^bits - 2 relied on the saturation value.
  Narrowing 32-bit frames to the 16-bit path showed the defect: with the captured cutoff of 83,270, the flag became a
  valid count of 65,534.
- **Positions are rounded to 1/4096 pixel.** The same scan arrives in metres, millimetres, joules or angstroms, and the
  conversions differ in the last bit.
- **`basis_vectors` map the positions, not the frames.** The result stays in the orientation of the stored frames, so it
  can be checked against the file directly, and no pixel moves.
- **A crop may extend beyond the detector.** The outside is invalid, so the probe's shape does not depend on the beam
  centre.

## Later change

The pair test rejected real frames of low-dose scans. It has moved to the solver, which combines it with the statistics of
the whole scan: see [outlier-screening.md](outlier-screening.md).
