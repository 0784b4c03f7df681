# A sliding window as a sequence of small reconstructions

## Problem

The batch schedule starts after the last frame. A scan of 60 s waited 49 s for its image on 100 machines, and one of 180 s would wait about 140 s and hold all frames in memory.
A NumPy study had shown that a window of two blocks, with priors for the object and the probe, matches the batch's errors. It kept one state over all steps.

## Design

- **A step is an ordinary `Reconstruction`** of the window's frames, with the batch's screening, holders, sums and slow-machine handling. The rounds only gained a prior term. The alternative, changing the frames
  of running rounds, would have touched every structure that assumes a fixed layout. The price is a set-up per step, and velocities that restart.
- **Between steps, each 64 x 64 tile lives on a home node** given by a hash. A replicated strip would be about 60 MB for the long scan, or 0.7 s of allreduce per step. Homes also make the checkpoint independent of the layout.
  The retiring frames' terms reach the home as integers, so the bits do not depend on the rank count.
- **Checkpoints only between steps.** No pending sums need saving, and the state is not rounded. A fault costs one step.
- **The filter's partitions are ranges of frame indices.** The partition sizes of a batch then show the scan's progress without reading it. Frames stay on disk until their block enters, so a backlog,
  an empty start and a sealed scan in any order need no buffer. Every rank follows the batches itself, because a wait in a collective has a timeout.
- **A block closes by counts.** A task cannot see which gateway wrote its segment. With K sockets of equal shares, a range that is more than (K - 1/2) / K full has frames of all of them. If that assumption fails, the cost is time: either the block
  waits for the seal, or frames are late and the scan gets a new version.
- **The block size follows the path:** the index distance to the last frame within 1.5 probe widths, at the 95th percentile. One rule covers rasters, spirals, repeated passes and random orders.

## Measurements

Cells are the data error and `image_error` relative to the batch schedule. The data error is recomputed from the result file. "Simulated" scans have 3,200 frames of 64 x 64, a probe width of 30 pixels and a window of 512, and "strong" adds 1.2 rad RMS.

| Change | Scan | Before | After |
|---|---|---|---|
| Frames before the sample also enter the probe's prior | Empty first quarter, strong | 1.080, 1.04 | 1.008, 1.03 |
| The first window's older block must have half as many frames with a sample as its newer one | Empty first quarter, weak: error of the details | 1.13 | 1.04 |
| That window gets twice the rounds if frames precede it | The same | 1.001, 1.11 | 0.999, 1.08 |
| The object's prior uses the gradient of the Fourier shift | Siemens star, sub-pixel positions | 1.16 | 1.05 |
| ... and a stiffness of 0.25 instead of 0.05 | The same | 1.05 | 0.997 |
| Both | The star, 3 modes and refined positions | 1.115 | 1.016 |
| That stiffness | Strong raster | 1.010, 1.01 | 1.004, about 1.035 |

The study had excluded the empty frames from the probe's prior, because they had been fitted with an undetermined probe. Here they are fitted with the first window's probe, and without their prior the probe moved on afterwards.

The reported error, which is summed at retirement, hid every one of these faults. It was 0.01128 for the star with a true 0.01314. It also hid a changed layout of the weights, which left a stripe at each window's edge. The tests therefore recompute the error from the file.

## What did not help

| Attempt | Result |
|---|---|
| Keeping the object's velocity between steps | `image_error` 0.5% to 1.5% lower, for 40% more bytes in each exchange and checkpoint |
| No Fourier-shifted rounds in a window | The star had 1.026, because the result file's model differs |
| A probe stiffness of 2 | Diverges with three modes. 1 gave the same as 0.5 |
| Freezing the probe after the first window | The ratio below fell from 1.19 to 1.12, but the star's error rose by 1% |
| An object momentum of 0.95 | The ratio below fell to 1.15, and the strong raster's to 0.93. It would help the batch schedule too, so it belongs in the update rule if anywhere |

## What stands in the way

**Long-range phase.** On the tests' forward model at 100,000 photons a frame, whose error is mostly phase variations over 10 or more probe widths, `image_error` is 1.35 times the batch's for a scan of 14 widths and 1.19 times for 50.
At 10,000 photons it is below 1.1, but 1.25 with an empty start. The data error is equal in all of them. The first window fixes the phase ramp that the probe and the object can trade, by its own mean slope. Later pixels start at 1 and pull
against that ramp, which bends the phase. The batch schedule selects the ramp from the whole scan, and 1,000 rounds left the ratio at 1.37.

**Frames that are late only for the first window.** If frames of its blocks arrive after the first window was read, but before the scan's own steps reach them, nothing is late. The image is right, but the stored scan gives other bits.

**The retirement is not cross-checked** as the rounds are.
