# The live schedule used dim frames and rejected good ones

**Found by** a tester. The beam had 5% of its intensity for 400 of 1,400 frames. The batch schedule rejected them, and had an image error of 0.024.
The live schedule had 0.59.

**Cause.** Each block was screened with its own medians. Where most of a block was dim, the dim frames were the regular ones.

**Fix.** A block is classified against the distribution of all earlier frames, which count twice, and the previous block's frames are its neighbours (`ScreeningContext`).
The same 400 frames are now rejected, and the image error is 0.038. A dim start has no earlier frames, so the result gets a warning.

**Tests.** `test_result_has_the_quality_of_the_batch_schedule[weak_beam]`, `test_weak_beam_at_the_start_is_reported`.
