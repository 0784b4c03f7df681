# Who computes an item: prediction and handoffs

## Problem

[Counted sums](counted-sums.md) let any holder compute an item. The rules that select one cannot be tuned on 400 machines, which are rarely available and never slow in the same way twice.

## Method

`replay_shared_work` runs the real `WorkQueue` of every node in simulated time, with the solver's holders, 300 rounds of 24 ms and hops of 2 ms. The speeds are those of three
recorded scans, with 12% of noise for each machine and each round. The costs of a message and of late terms are assumptions, bandwidth is free, and no machine freezes. All figures from it are
**projections**. Efficiency is the fraction of the available CPU time that does a round's necessary work.

## Both rules are needed

`replay_shared_work SOURCE 20 11 RULE 1`: 400 nodes, with a seed that no tuning used.

| Rule | No slow machine | Scan 1 | Scan 2 | Scan 3 | Seconds added by one machine that falls to a tenth |
|---|---|---|---|---|---|
| Neither | | | 0.25 | | |
| Prediction | 0.92 | 0.61 | 0.73 | 0.71 | 1.1 |
| Handoffs | 0.97 | 0.76 | 0.82 | 0.86 | 2.7 |
| **Both** | 0.97 | 0.93 | 0.97 | 0.96 | 0.15 |

Handoffs absorb the noise of a round and the first rounds of a slowdown. Prediction takes the sums away from a slow node, and tells the others not to give it items.
Synchronous rounds reached about 0.58 with prediction and 0.64 with both, in an earlier form of the model with 144 nodes.

## Thresholds

The first version handed off 11% of the items without any slow machine, both on `pinned` and in the model. It is the noise of the rounds. In that earlier model:

| Lead, announced change and interval, as fractions of a round | Items handed off | Messages per node and round | Efficiency: steady, scan 1, scan 2 |
|---|---|---|---|
| 0.25, 0.15, 0.08 | 11% | 14 | 0.979, 0.963, 0.968 |
| **0.4, 0.3, 0.15** | 7% | 9 | 0.984, 0.963, 0.977 |
| 0.6, 0.15, 0.08 | 2% | 11 | 0.969, 0.954, 0.965 |

Synchronous rounds have no slack and keep the first row: the second cost them 0.02 to 0.03, and a lead of 0.08 cost 0.02 to 0.04 on the traces. The balancer's sweeps fell from 12 to 4, and even 2 changed
the efficiency by under 0.01. I had planned an exact flow algorithm, which handoffs make unnecessary.

## Starved machines

The first model said that nothing was left to gain. On [25 real machines](shared-frames-on-machines.md), of which three had a fifth of their CPU time and two more under a half, the rounds gained nothing. The timeline showed
rounds of 43 to 52 ms while the three were followers, and of 65 to 97 ms otherwise. A starved leaf finished its small share early, was handed items that it could not pass on, and stalled everyone for 100 to 300 ms.
I infer that such a machine gets about one core, so that one measuring thread, or a short burst, runs at full speed.

With these two effects, the model fails in the same way. Seconds for 25 nodes, of which five have 0.22, 0.24, 0.27, 0.38 and 0.55 of their speed; six seeds. Without slow nodes it takes 7.2 s.

| Change, by itself | Mean | Range |
|---|---|---|
| None | 16.3 | 12.8 to 21.5 |
| **No handoff to a leaf that the table considers slower than the sender** | 8.9 | 8.5 to 9.3 |
| Received items may be handed on | 10.2 | 9.2 to 10.8 |
| A group needs one fast holder instead of two | 13.5 | 12.8 to 14.5 |
| Followers may withhold 10% of the speed instead of 4% | 14.7 | 9.6 to 21.5 |
| A slow estimate recovers by 1.5% for each report | 16.2 | 12.1 to 21.1 |
| All, with a recovery of 2% | 9.0 | 8.7 to 9.5 |

The first change is enough in the model. I kept the others, at a cost of 0.1 s there, because they turn leaves into followers, and a real starved leaf also freezes and has a slow link.
Only two slow reports in a row slow the recovery, so that one stall does not cost a node for seconds.

## What stands in the way

- A frozen machine hands nothing off. Its items and its cells would have to be computed twice, which counted sums do not allow.
- A slow link is seen in the reports, which arrive four to seven rounds later, and those rounds run at the link's speed. A faster reaction needs roles that change without the dense sum.
- A batch that arrives after its receiver has finished that round cannot be handed on.
- A detached node never returns.

## Python

A NumPy rank has no helpers and no shared accumulators, so every rank counts as a node. That multiplies the messages by the ranks of a machine, which is little beside NumPy's frames. The loop is synchronous, so that
a program keeps one copy of its state. Seconds of `bench scan --preset pinned --frames 2500 --rate 0.15 --rounds 8 --solver ...` on a quiet 32-core host, with 50 ranks and one seed and trace for each column:

| Solver | No trace | With scan 1, 2 and 3 |
|---|---|---|
| `numpy_solver.py` | 13.3, 14.8, 14.3 | 30.9, 29.6, 25.1 |
| `numpy_shared_solver.py` | 16.1, 15.8, 14.7 | 23.9, 20.9, 17.9 |

Each solver's image had the same bits with and without the trace. The shared solver rounds every frame's terms, and the host used 9.9 GB instead of 4.1 GB. With only nine passes, the first one, which has no estimates, is a large part of the time.
