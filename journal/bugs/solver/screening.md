# Screening rejected bright frames of a sample, and kept frames without a beam

The file tester found both. Beside a sample that transmits 3%, every frame in air was an `outlier`. After a loss of the beam in the first half of a scan, an integrating
detector's noise frames were used. In our own random scans, frames of about 10 photons behind a thick sample were also rejected as blank.

## Cause

The classifier saw only the histogram of the frames' totals, in which a raster's columns sample an edge at a few discrete levels. It also took the median frame for one with a beam,
unless the pixels were photon counts.

## Fix

The histogram now only proposes bright and blank frames. sample_regions.cpp joins them into regions, by each frame's nearest neighbour in four directions, and keeps a region that the sample explains.

- Overlapping frames see a hole from two lines and two columns, so a bright region needs a frame with a similar neighbour along each axis.
- Adjacency alone would keep an overexposed first frame of each line, or a longer exposure in the last lines. An edge, however, covers a part of the beam, which changes the pattern, while an exposure multiplies it.
  By calculation, a shadow image that is 10% to 50% open at a transmission of 3% has a squared Hellinger distance of about 0.2; the limit is 0.03, and twice the scan's median.
  A total that rises in several steps counts too, because a strong scatterer raises that median.
- The signal decreases gradually towards an opaque area, and abruptly at a loss of the beam.

A frame is now *flat* if its signal is within the measured variance of its own background, which needs no unit. If the flat frames have under a tenth of the others' signal, the others set the
medians, however few they are (at least 4).

The new tests showed the same mistake for pixels: speckles of a frame in a hole were outliers against the nearly empty typical frame, and the frame then counted as saturated. The limit now follows the frame's own total.

## What later random scans showed

The tester of the Python clients and the solver saw misclassified frames in 8 of 148 scans, all with a transmission of 3% or less. We fixed two causes, which needed no fault of the beam:

- In a raster that is rotated by 45 degrees, all four neighbours lay on the boundaries of the quadrants, so no border looked gradual and every frame in a hole was an `outlier`. The quadrants are now rotated by 7 degrees.
- Dim frames were not compared with their neighbours, so those at the border of a slit were outliers. They now follow the rule for blank frames.

Three more causes remained:

- Around a hole that is smaller than an annular beam, photon noise raised the median pattern distance to 0.10, about half of the hole's 0.21. A total that already rises
  before the bright region now counts as a gradual border, like one that rises behind it.
- A loss of the beam and an adjacent opaque area formed one region, which was kept or rejected as a whole. Consecutive frames with at least four abrupt borders, and no more gradual
  ones, are now rejected first, and the rest is judged alone.
- One line of dim frames between a slit and blank frames had only its abrupt side counted. A dim frame is now a gradual step if a clearly darker frame behind it is kept (partly-exposed-frames-are-kept.md).

## Still open

Some frames are still misclassified if most of the scan has about 100 photons per frame or fewer. There, noise hides both the change of the pattern and a gradual border,
so the frames of a small hole under a sharp beam can be outliers, and frames of up to a few hundred photons can be blank. Overexposed frames at the edge of a hole can be kept.
Expected failure: `test_frames_in_a_small_hole_are_used_at_a_low_dose`.

Of 100 random scans of holes, slits, discs and edges, with transmissions from 3% to 0.0003% and about half with a fault, 20 had a misclassified frame before these three fixes
and 17 have one now. Without a fault, it is 4 of 54. One scan got worse: it keeps three overexposed frames in a hole.

## What the data do not decide

A frame with twice the exposure equals a frame of twice the transmission, so a wrong exposure within the range of the sample's totals is still used. A crop of zeros is
still `blank`, because a detector's dropout gives the same frame as an opaque area.

## Cost

One multiplication for each nonzero pixel. A scan whose signals differ by over 30% adds a small allreduce. If it also has bright or blank frames, each node gathers 32 bytes for each frame of the scan.

## Test

tests/ptycho_solver/test_frame_screening.py, and `KeepsTheBrightFramesBesideAnEdgeOnEveryPlacement`.
