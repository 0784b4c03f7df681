# Pipelined rounds

## Problem

On `facility` the mean machine computed for 7.2 s of a 31 s scan. Each round waited for its slowest neighbour and two hops, and then
for the probe's allreduce over 400 nodes (`solver-round.md`). New weights and each checkpoint were further barriers. On `host`, seven
idle ranks of each node woke in every round.

## Changes to the method

A schedule is written as (object delay, probe interval, probe delay). The old rule was (0, 1, 1). All runs have 300 rounds. "Star" is the
error of the measured Siemens star with its probe. The other two columns are `image_error` in `solver_convergence_benchmark`.

| Schedule | Star (limit 0.0117) | Presets' probe | Dense scan |
|---|---|---|---|
| 0, 1, 1 | 0.01155 | 0.0351 | 0.0129 |
| 0, 4, 3 | 0.01164 | 0.0350 | 0.0130 |
| 0, 4, 3 with an object step of 1.1 (**synchronous**) | 0.01165 | 0.0325 | 0.0121 |
| 1, 4, 3 (**pipelined, the default**) | 0.01164 | 0.0223 | 0.0096 |
| 2, 4, 3 | 0.01194, oscillating | 0.0284 | 0.0125, with a 43% higher data error |
| 1, 8, 7 | | 0.0456 | 0.0266 |
| 1, 4, 7 | | 0.0560 | 0.0138 |

The gains of the last three rows were not tuned. The default's better image comes from its momentum, not from its delay. On `small`
with seed 1, `image_error` is 0.0427 at 3e4afda and 0.0361 now. Synchronous rounds gave 0.0430 with a step of 1, which is why it is 1.1 (0.0415).

The rare probe step has a price. The star is limited by its probe, and its error after 100 of 300 rounds is 0.0158 instead of 0.0124.
Short runs therefore shorten the interval. They still lag: `--rounds 100` ends at 0.0148, and `--rounds 150` at 0.0121.

### Several modes and refined positions stay synchronous

I expected one rule to serve all models. Every pipelined schedule failed at least one check:

| Schedule | Star, 3 modes, refined positions | Test with 3 modes for a coherent beam | Test that corrects a position |
|---|---|---|---|
| **0, 1, 1** | 0.00795 | passes | passes |
| 0, 2, 1 | 0.00807 | | |
| 1, 4, 3 | | 10% above one mode | 0.48 pixels off |
| 1, 2, 1 | 0.00867, with bursts to 0.0147 | passes | passes |
| 1, 1, 1 | 0.00801 | 20% above one mode (probe momentum 0.965) | fails (the same) |

The two rows with an interval of 2 used the velocity gain of an interval of 4, which probably caused the bursts. That gain now
shrinks with the interval; the star was not run again with it. The gold balls end at 0.00027 without options.

### Interleaved halves

Two halves of the frames, each exchanged while the other is computed, need no momentum. But either half of a node's frames touches nearly all its
tiles, so messages, merges and updates double, and a sum has half a round to arrive instead of a whole one. Commit d500296 builds them, with
even and odd frame indices as the halves; the next commit removes them. They passed the tests of equal bits for all placements and for a restore at every round.

| | Delayed sum | Interleaved halves |
|---|---|---|
| Star | 0.01164 | 0.01165; a NumPy model had given 0.01153 |
| `image_error` of `small`, seed 1 (limit 0.0427) | 0.0361 | 0.0430, with an untuned step of 1 |
| Checkpoint bytes per pixel | 8 | 6 |
| `facility` on 40 machines, three alternating runs | 8.70, 7.89, 8.70 s | 12.56, 11.99, 15.91 s |
| Its mean node's frames | 5.9, 5.7, 5.8 s | 6.5, 6.3, 6.3 s |
| Its `image_error` | 0.0300 | 0.0394 |

Both also offload frames (`frame-offloading.md`), the halves twice a round. Two machines were slow in the halves' third run. The delayed sum is faster and gives the better image, so it stays the default.

### Tuning an object delay of 2

A delay of 2 absorbs more of the machines' variation, so I tried eight more sets of gains. A set is the step, velocity gain and momentum.

| Object | Probe | Star | Presets' probe |
|---|---|---|---|
| 0.3, 0.17, 0.96 (kept) | 0.5, 0.4, 0.95 | 0.01194 | 0.0284 |
| 0.3, 0.12, 0.96 | 0.5, 0.4, 0.95 | 0.01183 | 0.0342 |
| 0.3, 0.12, 0.96 | 0.6, 0.5, 0.95 | 0.01233 | 0.0311 |
| 0.25, 0.2, 0.93 | 0.6, 0.5, 0.95 | 0.01166 | 0.0367 |
| 0.3, 0.17, 0.93 | 0.6, 0.5, 0.95 | Diverges | Diverges |

The other four oscillated or diverged too. The one set that meets the star's limit has a worse simulated image than the old rule, and lies next to
one that diverges. The roots of the object's recurrence alone had predicted stability for that neighbour; the coupling with the probe decides. The default stays 1.

## Checkpoints

The state is now the object, its velocity and a pending sum: 24 bytes per pixel, or 17 GB a scan on the one disk of `host`.

- Applying the pending sum at a checkpoint would make the image depend on the checkpoint interval.
- Lossless packing shortens the sum, but not the two float arrays.
- Rounding in every round would lose the small steps of the low spatial frequencies, and a 3-bit velocity would not decay. Not tried.
- **Rounding after every 10th round, with or without a checkpoint,** to 16, 8 and 8 bits. That is 8 bytes per pixel as before, and 4 for
  synchronous rounds. With the old schedule, the star's error is 0.011546 with this rounding and the late `max W`, and was 0.011547 without.

The saver copies each pending sum in the round that applies it, as a distributed snapshot records messages in flight. `max W` comes with the
probe's sums and regularizes the next weights, so only the first weights need a barrier.

### Their cost

One pair of runs on 100 machines had suggested 1.2 s, but its slowest machine also differed by 0.6 s. I folded two later timelines of 100 machines by the
round modulo 10, after subtracting the effect of probe rounds. Medians, in milliseconds above an ordinary round:

| Busy time of | Round of the copy | Round of the save | Other rounds |
|---|---|---|---|
| The mean node | 0.3, 0.2 | 2.0, 2.0 | -0.4 to 0.3 |
| The first node, which also stores 2.6 MB of probe state | 0.4, -0.3 | 6.8, 8.5 | -2.0 to 0.4 |

The mean round is at most 1.1 ms longer at any phase, and the exchanges show no delay behind the replicas' bytes. That is 0.1 to 0.2 s a scan. Striping the probe's state over
the nodes would remove the first node's 6 ms, which its neighbours already absorb. It was not built.

## Independent review

A model that had not written this code read the rounds, their checkpoints and the asynchronous allreduces for overflows, missing scales and buffers in use, and ran 60 random
schedules with 284 restores on random placements. All gave the same bits. Its one finding was known: reports named the requested update mode. The solver now records the schedule that ran.

## Time

`facility --scale 0.25` on 100 machines, single runs at 380e831. That commit also has a faster kernel and measured frame shares, so
these are not the gain of pipelining alone: 13.45 s cold and 13.05 s warm, against 18 to 19.7 s at 3e4afda. An object delay of 2 took 11.63 s,
of which 0.4 s was faster input, with an `image_error` of 0.0322 instead of 0.0304. It is not the default because it misses the star's limit.

The schedule alone, with one build: `delay_loopback.py 4 lockstep bench scan --preset small --frames 300 --object-size 420
--background-load 0 --rate 0.03`. Seconds of the rounds in three alternating runs, with the mean node's frames in brackets. The machine was
overloaded and its load fell during the runs, so only the order is reliable.

| Schedule | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0, 1, 1 | 14.4 (5.4) | 9.8 (2.1) | 9.8 (2.8) |
| 0, 4, 3 | 10.7 (3.1) | 9.0 (2.0) | 8.1 (1.7) |
| 1, 4, 3 | 11.3 (5.8) | 7.5 (3.7) | 6.3 (2.8) |
| 2, 4, 3 | 9.7 (6.7) | 5.5 (2.7) | 4.1 (2.2) |

## Changes that keep the bits

Idle ranks sleep through all rounds, the first rank polls between frames instead of waking a thread, one region plan serves all sum
arrays, and three checkpoints may await their commit. These came after 380e831 and were **not timed separately**.

The overlap with interior frames (`solver-round.md`) is deleted. The delay covers its cases, and nodes of `host` and `facility` have no
interior frames. It returned for synchronous rounds with the engine's incremental allreduce (`pipelining-interface.md`).
