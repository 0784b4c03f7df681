# Screening rejects bright frames of a sample, and keeps frames without a beam (open)

The file tester found both. In our own random scans, frames of about 10 photons behind a thick sample were also rejected as blank.

## Cause

The classifier sees only the histogram of the frames' totals, and takes the median frame for one with a beam.

## Fix

Not attempted yet. The totals alone cannot tell an edge from a change of the exposure; the classifier needs the totals of each frame's neighbours.
`--keep-outliers` avoids the first form.

## Cost

None yet.

## Test

Expected failures: `test_frames_beside_an_absorbing_sample_are_used` and `test_frames_after_an_early_beam_loss_are_rejected`.
