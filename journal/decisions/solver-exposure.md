# Fitting each frame's exposure

## Problem

Screening kept a line with a fifth of the exposure whenever the sample absorbed, because no threshold on the counts tells the two apart
([the bug](../bugs/solver/underexposed-line-is-kept.md)). A storage ring's beam also varies from frame to frame. The model can tell: overlapping frames must agree on the object.

## Options

- **A factor for each frame, refined like its position.** It would have to reach every holder, the checkpoints and the output, in rounds that the presets do not have. Not built.
- **Scaling each frame to the model's total.** With an amplitude loss, the model has fewer photons than a noisy frame even at convergence, so the probe would shrink
  without a limit. It would also remove the absorption that the totals measure. Not built.
- **A least-squares factor without state, beyond a tolerance.** The kernel adds one sum, of m (a - m). With the error and the frame's total, it gives the best factor, which
  is 1 for a converged frame at any dose. A frame beyond the tolerance is projected again, scaled back to the tolerance. It still pulls the object, as in Huber's loss, so an opaque area cannot lock in.

`image_error` of 169 frames with 10^6 photons after 300 rounds. The tolerance is the greater of a minimum and a multiple of the frame's relative residual.

| Exposure | No fit | 2%, 1 | **2%, 0.5** | 1%, 0.25 | 0.5%, 0.1 |
|---|---|---|---|---|---|
| Constant | 0.006 | 0.006 | 0.006 | 0.006 | 0.006 |
| Constant, nearly opaque grains | 0.035 | 0.035 | 0.035 | 0.035 | 0.035 |
| One line with a fifth | 0.163 | 0.008 | 0.008 | 0.007 | 0.007 |
| The same with 10^4 photons (0.049 if constant) | 0.159 | 0.059 | 0.054 | 0.053 | 0.053 |
| Random, 3% RMS | 0.009 | 0.009 | 0.009 | 0.008 | 0.007 |
| Random, 15% RMS | 0.035 | 0.017 | 0.017 | 0.012 | 0.009 |
| Top-ups of 30% | 0.030 | 0.021 | 0.020 | 0.016 | 0.015 |
| Three frames with 200 times | 0.739 | 0.115 | 0.116 | 0.140 | 0.123 |
| Decay to a half, raster | 0.091 | 0.091 | 0.091 | 0.091 | 0.091 |
| Decay to a half, spiral | 0.122 | 0.115 | 0.100 | 0.081 | 0.076 |

A smaller tolerance repeats more transforms. With the chosen one, a simulated scan of the presets and the Siemens star keep their errors to all printed digits, and the added sum costs 0.2% to 0.4% of a frame.
Of 200 random correct scans, none got another scale or other axes or lost a frame. One, whose error is three times the noise floor, got the warning about its exposure.

## What it does not do

- A steady decay along a raster is exactly an absorption ramp. Only a beam monitor could remove it.
- The result file has no exposures, so its `error` stays that of its stated model, and is higher than without the fit. The warning gives the other error.
- Trials do not fit exposures, so such a scan's scale and axes are judged as before.
- Saturated frames are no multiple of the model. Three adjacent ones had passed screening as a hole, because their pattern differed. Requiring a brighter neighbour for every
  such region rejected a line beside a sharp edge under a pinhole, so only regions of up to four frames need one.
