# One lossy link made a healthy worker a straggler

Fixed. Seed 2670 of the simulator, as it was when the [changed tests were reviewed](../../decisions/review-of-changed-tests.md), replaced worker 1, which had no fault, for "its links lose 1.2% of their packets".

The table charged a link's loss to the end with the most lost packets. While only one link of a lossy worker has been reported, its other end has lost as many, and a tie went to the lower ID. One link with 10% loss is 1.2% of a test's probes.
Slow and failed links already needed two links with a common end.

Loss now counts against neither end if one link has three quarters of it. With that change alone, the seed passes in that version, and worker 1 stays healthy. `LossOnOneLinkDegradesNeitherEnd` is the test.
