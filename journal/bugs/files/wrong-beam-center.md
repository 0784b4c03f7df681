# The beam centre that was found was wrong

The file tester found it. Frames normalized to 1 got the detector's centre and kept their hot pixels. A dark drift of 3 units moved the centre by 52 pixels.

## Cause

A pixel's weight was the logarithm of its integer part, and the screening's thresholds were in counts.

## Fix

The weight's unit follows each frame's beam intensity. Without a peak, a cropped scan fails and names `--beam-center`. The screening multiplies normalized
frames by a power of two that makes their median positive pixel one count.

Our first unit, an eighth of the beam's intensity, moved the measured Siemens star's centre from column 64 to 67.5, because its beam is uneven. At 1/256 it
is 66.0, within the tolerance, but a drift counts again. Both profiles are now summed, and the coarse one is used only if they disagree.

A cluster of 4 by 4 hot pixels in the beam's rows moved the centre of a ring of 56 pixels by 3 pixels. With a pixel's weight limited to that of the beam, it moves it by 1.
We removed that limit once, after running a test program that had not been rebuilt.

## Cost

A second pass and allreduce in the screening, for normalized frames only.

## Test

`BeamLocatorTest.IgnoresTheUnitAndAFaintBackground` and `InputScreeningTest.ExcludesTheSamePixelsAndFramesInEveryUnit`.

## What the first fix broke

The tester of the fix found that a hot cluster of 4 x 4 pixels set the beam's intensity, so the square's side is now 6. The gain also amplified the read noise of
frames in photons, and now applies only below a total of 1,000.
