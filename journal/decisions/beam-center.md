# Finding the beam centre

## Problem

Without a beam centre in the metadata, the crop was taken around the centre of the detector. A beam 25 pixels away gave a
wrong image and no error. The filter needs the centre before it crops, but the centre must not depend on which frames
arrive first.

## Options

Only the last was built.

| Option | Result |
|---|---|
| The client reads the first frames | A live scan's controller would block on frames that may never arrive |
| The solver shifts the frames | Too late if the crop has already cut off the beam |
| Each frame is cropped around its own centre | A low-dose frame has no reliable centre |
| Two task stages before the filter (chosen) | One mechanism for files, stored and live scans, with the same bits as `--beam-center` |

The cost is that the filter starts after the scan. For a file of 375 frames of 256 x 256, the `filter` phase took 0.19 to
0.25 s instead of 0.10 to 0.19 s, on a loaded machine. That includes a second change: a file's job is now submitted after
its upload, so that a killed client leaves no waiting job. The simulated detector now states its beam centre, as a configured
detector does, so the presets still filter during the scan.

## Estimator

Tasks exchange row and column sums, which are small even for a large detector. Each pixel adds the logarithm of its count,
so a hot pixel has little weight, and a median filter removes hot lines. The centre is the centroid of each profile above
half of its maximum.

A plain centroid of the intensity puts the Siemens star's beam at column 66.8, because its illumination is uneven, although
the frames and their probe are centred on 64. The solver absorbs a small offset as a phase ramp. The default centre is
therefore kept within 1.5 pixels or 5% of the beam's width, and none of the three measured scans changes its centre.
