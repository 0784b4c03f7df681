# Screening kept a line with a fifth of the exposure

**Found by** the developer who fixed the [partly exposed frames](partly-exposed-frames-are-kept.md). One line of a scan had 20% of the exposure.
It was used without a warning, and the image error was 0.35 instead of 0.03.

**Cause.** Outliers need a gap in the counts, which a sample's absorption closes. On a uniform sample, the same line is rejected.

**Fix.** Each earlier change of these rules rejected good frames or kept bad ones. The line is still used, but the rounds [fit its exposure](../../decisions/solver-exposure.md).

**Test.** `test_underexposed_line_of_an_absorbing_sample_does_not_change_the_image`.
