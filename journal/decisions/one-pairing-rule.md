# One rule for pairing live positions

Supersedes the pairing in [live-positions.md](live-positions.md); how positions are kept is unchanged.

## Problem

After six audits, pairing by arrival time had about 1,370 lines of cases, withdrew results, and still gave a scan the previous scan's positions, with a warning, when
the source fell a scan behind. Nobody could verify it by reading. A scan also failed if its last position message was lost.

## Options

| Option | Assessment |
|---|---|
| Only `series_id` | No wrong pairing, but a PandABox cannot send one |
| Only concurrent arrival | A source that is exactly a scan late passes it. So does a backlog, in a scan shorter than the tolerance |
| **Concurrent arrival on one gateway's clock, and equal numbers of series and acquisitions** | Chosen |

Comparing only the times of one gateway removed the estimates of clock errors. Counting replaced the lists of unmatched series, and since a doubtful scan now fails
at once, nothing needs to be withdrawn. The price: after one absent acquisition, all further scans of that shape fail until the count is restored. JSON sources that send
everything at the end, or whose scans last under 1 s, now need `series_id`.

## What the model showed

`beamline_model_test.cpp` combines absent scans, losses, stalls, pauses and restarts. My first version had only the four conditions of the manual, and gave wrong positions
for 8 or more of the 37 seeds that earlier audits had kept. Nearly all were short PandABox scans or backlogs, which look alike. Refusing them would break fault-free short scans, so they
are accepted only without any trace of a fault: complete, undelayed, on every gateway, and with exactly one acquisition for this series and the previous one.
The test for a head and a tail that lost messages have joined had to stay too; interpolation alone misses a loss of exactly one period.

| Seeds | Scans with frames | Own positions | Some of them | Error | Undecidable | Wrong |
|---|---|---|---|---|---|---|
| 100,000 to 119,999 and 200,000 to 219,999 | 585,950 | 302,612 | 4,133 | 279,197 | 6 | 2 |

The two wrong ones are one seed, 119321, with two losses of one period each; its foreign samples were those of lost frames. It is fixed and is now a test.
20,000 further seeds found another, 7003192: an absent series, a stall of one period and an absent acquisition kept the counts equal. A short scan is now
refused if the previous series' acquisition ended too early to be its own, which turns 0.2% of the correct pairings into errors.
After that, 40,000 seeds from 9,000,000 and 10,000,000 (586,641 scans) had one wrong pairing, which is not fixed: seed 9000277, scans of 0.02 s with a standby,
a loss and a gateway restart. Each batch of fresh seeds has so far found about one, all without `series_id`.
Errors rose from about 35% to 48% of these heavily faulted scans. Undecidable means a short scan whose own acquisition and the other scan's frames were both absent; it has a warning.

The result is smaller but not small: see `position_pairing.cpp` and `pairing_input.cpp`. Short scans and the count take about half of it.

## A lost last message

With a `series_id`, the source knows the scan, so its sample numbers are frame numbers and a short acquisition is accepted. Without one it counts triggers, and a
short acquisition may be shifted by a missed first trigger, so it is still refused.
