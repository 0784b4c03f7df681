# What the rounds wait for on 100 machines

## Problem

On 100 four-core machines with AVX-512, the rounds of `facility --scale 0.25` took 8.2 to 8.6 s. The frames needed 3.7 s of each core, and the cores were idle for 29%. Timelines showed
stalls of 200 to 600 ms, slow first rounds and about 5 ms of waiting in a median round, but not which message was late. 25 machines had shown no stall.

## Method

An experimental build logged each message's send and receive time, and the clocks were aligned by the least transit times. Walking back from the last round gives the critical path.

Two scans differ by more than most gains. A change was therefore switched at random every 20 rounds of one scan of 1,200 to 2,000 rounds, and each figure is a regression on the **differences of adjacent blocks**, with its standard error.
A regression on the blocks themselves mistook a drift of the machines for a cost of 2.3 +- 0.9 ms.

Four sets of machines were used. A frame took 134 us on the first, and 215 to 235 us on the others, whose rounds took 31 to 42 ms.

## Where 8.3 to 8.5 s went on the first set

| Part | Seconds |
|---|---|
| A relay's own round: 17.5 ms of frames and 1.2 ms of merge and update | 5.6 |
| Stalls, four or five in a scan | 1.0 to 1.3 |
| The first 25 rounds, beyond ordinary ones and without stalls | 0.2 to 0.4 |
| Ordinary waits | 1.3 to 1.6 |

- **A relay's round.** Followers and leaves leave it 415 frames instead of 364. A frame occupies 168 us of a core for 134 us of CPU time. The rest is the network, other programs and time that the host withholds.
- **Ordinary waits.** A third of the rounds on the critical path pass through a sum. Such a path has 21 ms of frames, against a mean of 17, and two transits of 8 and 11 ms, against a median of 1.5 and a 99th percentile of 9.
  A node depends on about 49 others, and has one round of slack. Nearly half of the path's frames were on leaves, which are 13% of the nodes.
- **The first rounds.** Until the first probe sum gives a residual, terms have 16 bits and an owner sends 2.4 MB a round. The weights sent up to 5.7 MB. A borrowed frame was decoded at its first use, which made its helper late in turn; that now happens while the gang loads.
- Without checkpoints and previews, one scan's ordinary round took 21.1 ms instead of 23.3 and 24.4.

## Stalls

One direction of one connection holds its data for 250 to 400 ms. Its other direction and all other connections of both machines work, and later messages do not release it. Every such link had been idle for 44 ms or more, so nine in ten
are messages of the probe's sum. A few samples of the tunnel below our connections showed a BBR socket with unsent bytes, an open window and nothing in flight. I infer that its pacing, and not a lost packet, is the cause.

| Option | Outcome |
|---|---|
| CUBIC on our connections; pacing at 40 MB/s | 5 and 6 stalls in a scan, against 4 |
| An empty message on each link of the probe's trees in every round | 1.2 +- 0.4 ms more in each round. Stalls were too rare on that set to show a gain |
| Two trees for the probe | Not built. Half of the stalled links also had messages of the object behind them |
| The receiver asks for what it lacks | Not built. An owner of counted tiles does not know who is late, and in a stall every node waits |
| The sender repeats a late message through a third node at once | Not built. It doubles the traffic of a slow link |
| **The sender first asks the receiver through a third node, and sends copies if its question overtook the message** | Chosen |

| Timeout of the acknowledgement | Questions of a node in a round | Cost in a round of 35 to 38 ms |
|---|---|---|
| 20 ms, for 4 KiB or more | 3.6 | 1.7 +- 0.5 ms |
| **50 ms** | 0.1 to 0.2 | 0.3 +- 0.45 ms |

I had expected TCP to acknowledge a message of 20 KB at once. With segments of 60 KB it waits for its timer of 40 ms.

With detours, 21 messages that their link delayed by over 150 ms were overtaken by a copy, and one message of the probe that late was not. **The gain in a whole scan is not measured**, because the later sets of machines had about one stall in 1,000 rounds with one mode.
By projection a stall falls from 300 to 60 ms, which is 1 s on the first set. A detour does not help if a whole machine stops, and results for followers take none.

## Changes of an ordinary round

Milliseconds in a round of 34 to 38 ms, on the later sets.

| Change | Effect | Kept |
|---|---|---|
| Merge only the tiles in which a rank's frames had terms | -0.35 +- 0.18 of a relay's frames; not visible in the round | Yes |
| No poll between the merge and the update | -0.95 +- 0.5 on one set, +0.9 +- 0.4 on another | Yes, as less code |
| The weights fill the upper half of each tile, so that the zeros pack to nothing | Half of their bytes, by construction; not timed | Yes |
| Time slices of 100 ms for the ranks that only compute | +0.45 +- 0.4; +0.8 +- 0.5 | No |
| `SCHED_IDLE` for them | Transit times unchanged. The one such scan lost an attempt to a stall timeout, whose cause I did not find. A rank cannot leave that policy | No |
| A leaf gets 30% fewer frames | +0.6 +- 0.4 | No |
| A node is a leaf from 1.2 times the median, not 1.35 | +1.0 +- 0.4 | No |
| An estimate includes 2.5 deviations, not 1 | +0.3 +- 0.4 | No |
| Node 0 is always a follower | +0.4 +- 0.4 | No |
| Handoffs from a lead of 0.25 rounds, not 0.4 | -0.1 +- 0.4; -0.6 +- 0.5, with 7 more messages | No |
| A follower from 1.6 times the median, not 2.5; one node for each owner | 23.8 and 23.6 ms on the first set, against 23.3 and 24.4; single scans | No |
| Four nodes for each owner, and 5 trees for the probe | 29 messages instead of 39, and the same time for a frame; a single scan | No |

I had expected the leaves' share to matter most. The thresholds are at a flat optimum. A message costs about 0.14 ms of a core, so the 36 to 45 of a round take 5% to 7% of a node.

With all kept changes and loading during the scan, the last set took 10.8 s twice, with a `frame_time_share` of 0.57. Three modes took 35.6 s there, at 4.05 single-mode frames.

## What stands in the way

- One round of slack. An object delay of 2 misses the Siemens star's limit, and moved the wait to the probe's sum.
- Results are two thirds of a node's 730 KB in a round, and are mostly rounding noise. Rounding each sum to three significant bits would save 40% of them, for a projected 2.5%. It changes the image's bits,
  defeats the checksums, and is wrong where a prior keeps the sum from vanishing. Not built.
- The probe's gradient from a rotating quarter of the frames would save a projected 2% to 3% with one mode and 4% with three. It changes the bits too. Not built.
- The update needs only the previous round's sum, so it could run between the frames instead of in a barrier, for a projected 2%. Not built.
- None of this was measured on 400 machines.
