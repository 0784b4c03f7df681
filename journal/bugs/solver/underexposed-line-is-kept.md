# Screening keeps a line with a fifth of the exposure (open)

**Found by** the developer who fixed the [partly exposed frames](partly-exposed-frames-are-kept.md). One line of a scan had 20% of the exposure.
It was used without a warning, and the image error was 0.35 instead of 0.03.

**Cause.** Outliers need a gap in the counts, which a sample's absorption closes. On a uniform sample, the same line is rejected.

**Not attempted.** Each earlier change of these rules rejected good frames or kept bad ones, and there was no time left to test another.

**Test.** The expected failure `test_underexposed_line_of_an_absorbing_sample_is_rejected`.
