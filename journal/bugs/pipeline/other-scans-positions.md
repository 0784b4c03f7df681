# A scan without `series_id` succeeded with another scan's positions

**Found by** the project's own model, and by the capture tester: a source that fell one scan behind gave wrong positions from then on, and the warning
ended after 60 s. A review showed that the model's checker had been widened to excuse two failing seeds. The bug is partly open.

**Cause.** Each gateway was matched by itself, and once. The controller forgot an acquisition at its claim, so later messages could refute nothing. The 60 s
counted from the unpaired series instead of from the last scan.

**Fix.** The controller estimates each gateway's clock from its reports, and matches the recent series with the acquisitions of all gateways. A pairing is
refused if either side has a second partner, or if an unmatched series or acquisition allows a shift. It is evaluated again with each report, and a change gives
the scan a new version that completes, corrects or withdraws the result. The test for a second partner still has several cases; I found no shorter
one that keeps fault-free scans working.

The checker again excuses a wrong pairing only if nothing ever arrived of the own acquisition or of the other series, and now requires a warning too. It
has one new class, for messages that arrive after the decision, which requires that a later version withdraws the result.

**What failed.**

| Attempt | Result |
|---|---|
| Only coinciding acquisitions are rivals | Five known seeds failed: the own acquisition was stalled across the series' end |
| Accept an end within the tolerance, even before the first frame | 5 of 30,000 seeds wrong |
| Look only for earlier series as the owner of a delayed copy | 3 of 30,000 |
| Join parts whenever one series spans the interruption | 4 of 40,000, with other causes |
| Drop the old condition that the samples cover the first frame | 6 of about 100,000: the delayed end of the previous acquisition |
| Withdraw whenever the next series has no partner, and delete the file | The tester lost correct results to an aborted scan and to a live view. The later one must now have the same length and be a possible backlog, and the file is renamed |

The final rule ran once on 85,000 fresh seeds from 2,000,000 on; there was no time for the planned 200,000. 757,742 series got their own positions, 487,599 an error, and
18 the first wrong pairing below. There was no other wrong pairing, but each earlier set of fresh seeds had shown new ones.
After the fixes for [long cuts](late-positions-after-long-cut.md) and [clock errors](clock-error-pairs-other-positions.md), 95,000 fresh seeds from 3,000,000 on ran before the
time ended. 843,464 series got their own positions, 547,083 an error, 18 the first wrong pairing below, and none another.

**What cannot be decided.** Two wrong pairings have exactly the messages of correct scans.

- Scan 1 has no frames, scan 2 has no acquisition, and that of scan 1 is delayed until scan 2 ends. The gateway sees one series and one acquisition
  that end together, as for any source that sends at the end. So every pairing by end time has a warning.
- A source skips scan 2 and then sends acquisition n - 1 during each series n. The indices and times equal those of a source that was not armed for scan 2.
  Failing these would fail a whole run after one unarmed scan. They have a warning, and are withdrawn if the surplus acquisition arrives.
  That warning used to end at a pause of 60 s, but a program that sends the previous scan's samples stays late through any pause. It now lasts until a scan of another length is paired or the pipeline is updated
  (`WarningAboutALateProgramDoesNotExpire`). Only a PandABox is cleared by a pause: it sends each sample when it is triggered, so a delayed acquisition arrives in the pause and is a surplus one.

**Cost.** A correct result can be withdrawn, for example by a surplus acquisition from a source that sends at the end. The controller's record holds up to 32 series.

**Tests.** `beamline_model_test.cpp`, `position_pairing_test.cpp` and `test_surplus_acquisition_withdraws_a_pairing_by_end_time`. Expected failures:
`DelayedAcquisitionDoesNotReplaceAnAbsentOne` and `SourceThatFallsAScanBehindFailsTheLaterScans`.
