# The cost of trials, and scales that they do not decide

## Cost

With its supplied probe and three modes, the Siemens star's trials took as long as its 300 rounds. They were nine trials of axes and about six of scales, of 40 rounds each.

| Change | Trials / rounds, in time on one busy core |
|---|---|
| [Interpolated frames](solver-interpolation.md) | 0.92 |
| Other axes first run 10 rounds, and continue only within 1.1 times the stated axes' unexplained fraction | 0.49 |

All 57 random scans with a given probe and mirrored, swapped or negated axes got the same axes with and without that screening.

## Which nodes run a trial

The sample lay on the few nodes that own its area, and every node of the gang took part in each synchronous round's sum of the probe. By arithmetic, three modes of 256 x 256 take about 50 ms a round
on four cores, and their sums 20 ms on a link of 165 MB/s.

| Option | Outcome |
|---|---|
| All nodes share the 256 frames | Not built. The probe's sum over 400 nodes waits for the slowest one in every round |
| **Twelve nodes share them, and the others are detached** | Chosen between machines. A node of `facility` gets 21 frames, and a rank at least 5 instead of 16 |
| Independent trials on separate groups of nodes | Not built. A sub-communicator has no node transport, and each search would have to list its trials in advance. It would shorten a correct scan's 400 rounds of trials to three steps of 40 |

Seconds of the trials on a busy host, for scans with `--background 20 --rounds 100`, which need many. All runs of a row gave the same bits.

| Gang | Before | Frames on up to twelve nodes | Frames on their owners, other nodes detached |
|---|---|---|---|
| 8 nodes with one core each, 256 x 256 | 58.1, and two runs that were ended after about 33 | 29.2, 30.2 | |
| 30 nodes that share 10 cores, 128 x 128 | 5.1, 5.1 | 6.3, 6.5 | |
| The same on 20 cores with other load | 7.2 | | 6.6 |

I had expected a gain on one host too. There the frames now stay on their owners. **Nothing here was measured on separate machines.**

The sums are integers, so every decision keeps its bits. The twelve nodes do not share frames, so one slow machine among them slows the trials. Trials still follow the rounds, and the previous scan's decisions are not inherited.

## Undecided scales

Of 48 random scans with a factor of 0.9 or 1.1 (seeds 300 to 323), eight kept it without a warning.

| Cause | Scans | Change |
|---|---|---|
| At a low dose the alternatives were 1.25 and 0.8, on both sides of the right scale | 2 | They are the search's first step, 1.12, whose trials are reused |
| At a low dose a focus within 5% counted as evidence, although it was noise | 2 | The focus must be sharp, as at other doses |
| A trial above twice the noise floor had no check | 4 | An alternative that fits 3% better gives the warning |

Every alternative first had to fit 1% worse. That gave the warning to the gold balls, and to a correct low-dose scan whose error does have its minimum at the stated scale.

Three of those 48 still keep the wrong scale without a warning. Of 48 fresh ones (seeds 324 to 347), 14 were wrong by more than 5% without a warning before, and 6 are now. Most have a phase of 1 or 2 rad, for which trials
of 40 rounds have not converged and prefer a smaller scale. As a cost, 86 of 200 fresh correct scans (seeds from 150000) get the warning, against 69 of 200 before. None of them got another scale or other axes, or lost a frame.

## Integer sums at 1.5 million frames

The probe's terms are clamped at 2^31 divided by the frame count, so more frames mean coarser terms. I ran small scans with the quantization of large ones. Errors are times 1,000, with `image_error`.

| Photons per frame | Own frame count | 1.5 million | 4,194,304, the limit |
|---|---|---|---|
| 10^6 | 0.3107, 0.006 | 0.3107, 0.006 | 0.3117, 0.008 |
| 10^8 | 0.0030, 0.004 | 0.0036, 0.004 | 0.016, 0.007 |
| 10^10 | 0.0001, 0.004 | 0.0023, 0.004 | 0.017, 0.008 |
| The presets' probe, three modes | 2.164, 0.049 | 2.164, 0.049 | 2.169, 0.049 |

The rounding adds at most 2 x 10^-6 to the error at 1.5 million frames, a hundredth of the best measured scan's. Nothing was changed. The object's terms depend on the overlap, not on the frame count.
