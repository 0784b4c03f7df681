# Correct scans failed although their frames and positions were stored

**Found by** the detector and capture testers. The bug is partly open.

**Cause.** A malformed position message ended the wait for the next scan's positions. A lost PandABox connection passed for an end message, a full
disk shifted arrival times, and `reconstruct` did not wait for a gateway. After a first series without positions, no pause restored the pairing.

**Fix.** Each of those is fixed, the last for a PandABox: a delay keeps an acquisition's duration, so a test exposure of another duration cannot own
it. Four cases stay open, because accepting them would accept wrong positions with the same messages: scans under 1.3 s apart, positions before the
scan, and a JSON source that may repeat the previous scan's samples, all without `series_id`; and a lost last message, which equals an acquisition
that missed its first triggers, since a stop message has no count. Such a scan fails with the names of its positions.

| Correct scan that fails | Wrong pairing with the same messages |
|---|---|
| The last message of 100 samples is lost: indices 0 to 89, then the stop message | The source was armed ten triggers late and numbers its samples from 0, so each belongs to the frame ten later |
| Scans every 0.9 s, whose samples arrive during them | The source is 0.9 s late, which is within the tolerance. The run began before the pipeline, so the first acquisition is that of an earlier series, and the last is not sent |
| All samples arrive just before their series | They are the late samples of a scan whose frames were not streamed, and this series has none |

**Cost.** A wrong channel name now fails a scan after `idle_timeout` instead of at once.

**Tests.** `test_malformed_message_does_not_fail_the_next_scan`. Expected failures: `test_lost_last_message_costs_only_its_frames` and
`AmbiguousButCorrectScansSucceed`.
