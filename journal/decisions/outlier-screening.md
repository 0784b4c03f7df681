# Excluding pixels and frames by the statistics of the scan

## Problem

The filter judged each frame alone ([frame-filter.md](frame-filter.md)). One hot pixel, one frame of random counts or
a module gap of 65535 in a 32-bit file therefore reached the solver and ruined the image. In the other direction, the
per-frame blank test rejected real frames of 100 photons. No single frame can settle these cases.

## Where to decide

| Option | Result |
|---|---|
| A task stage before the filter | Not built. The filter would wait for the end of the scan |
| Statistics of each segment | Not built. Segments depend on arrival order |
| The solver, while it loads its input (chosen) | All frames are there, and a restore repeats the same computation |

All sums are integers. A pixel's statistic is the mean of 16 log2(1 + count), taken from the bits of a float. A spike of
2^30 in one of 200 frames moves it by 11%, so one allreduce gives a robust typical frame. An arithmetic mean would need a
second pass without the outliers, and a median a histogram for each pixel.

## Pixels

Largest ratios in the clean measured scans, from NumPy with arithmetic means:

| Scan | Mean over the 4th brightest neighbour's mean | Maximum over the pixel's mean | Maximum over the 4th brightest neighbour's maximum |
|---|---|---|---|
| Siemens star | 8.4 | 8.0 | 4.3 |
| Gold balls | 1.2 | 84 | 2.2 |
| Near field | 3.0 | 3.1 | 2.7 |

- A test over time alone would remove the Bragg spot in the gold balls' frames. An outlier must also be sharper than diffraction
  allows: 16 times the median of its neighbours.
- The star's zero order is nearly one pixel wide, and close to the hot-pixel factor of 10. Near the centre the factor is 256.
- The median of a 5 x 5 window was rejected by calculation: it is 30 or more times lower than the peak of a pinhole's
  pattern. Removing a cluster corner by corner would also remove a square beam. A flood fill of at most 25 pixels does neither.
- An integrating detector shows each photon as a spike. An outlier must therefore exceed 8 times the largest spike of the
  median frame, or else a whole typical frame.

## Frames

A threshold in standard deviations would reject the frames behind an absorbing part of the sample. Overlapping frames
change gradually, so an outlier is instead a frame beyond a gap in the histogram of all frames. A frame that is only
twice as bright as the others is not found.

The photon-pair test still says which frames could be blank. Such a frame is rejected only if its counts in the beam's area
are also 6 standard deviations below those of the scan. On simulated scans this rejects exactly the blank frames from 100 to
460,000 photons.

Wrong guess: that the pair counts of all frames, added up, would show whether a scan has a beam at all. With 10 and 30
photons in each of 60 frames they did not, and every frame was rejected. Photons of different frames also coincide, so the
test now uses the correlation of adjacent pixels in the typical frame.

## Cost

The solver's `input` phase for 375 frames of 256 x 256, which is one machine's share of `facility`, on one rank. These are
five alternating runs each on a machine with a load of 18 on 8 cores, so the best run is closest to the CPU time.

| | Best | Median | Worst |
|---|---|---|---|
| Before | 0.08 s | 0.23 s | 0.25 s |
| Clean scan | 0.18 s | 0.21 s | 0.31 s |
| With a hot pixel and an outlier pixel | 0.31 s | 0.48 s | 0.63 s |

A clean scan adds two small allreduces and one of 0.8 MB; outlier pixels add a third small one. At 30 ms for a small one and
55 ms for the large one, the projection for `facility` on four cores is 0.14 s, and 0.20 s with both defects. The clean
scan's error is the same in every digit as before. Nothing is excluded from the three measured scans.
