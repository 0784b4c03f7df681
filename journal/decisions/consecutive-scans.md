# Ten consecutive scans

## Problem

Ten scans of a quarter of `host`, one every 12 s, had latencies that grew from 12 s to 52 s, although one scan alone
took 11.4 s. Results came only every 16 s. On a slower machine (14.1 s alone), a period of 14 s reached 102 s.

I blamed the CPU time of the next scan's ingest and two gangs that share the cores. Both guesses were mostly wrong.
With 70% of the slots held, a second gang does not fit until it has accumulated slots for longer than a scan takes.

## The cause

Reporting the number of workers of each gang showed it. The first gang ran on 100 workers and every later one on 145
to 202, and each worker adds a node's collectives to a round. The next scan's reservation accumulates single slots
of the background load. When the previous gang freed 100 whole workers, compaction should have moved the reservation
there. It accepted only exchanges that raise the sum of squared slot counts, and a move to an empty worker keeps that
sum. It now also accepts such a move if the target has room for more.

All runs on 32 cores, solving in order. The rows are from different hosts, on which one scan took 11.3 s and 11.2 s:

| Compaction | Period | Workers of a gang | Rounds of the scans of size 0.6 and 1.4 | Latency, first and last | Trend per scan |
|---|---|---|---|---|---|
| Before | 12.3 s | 145 to 202 | 10.1 s, 14.5 s | 11.6 s, 21.8 s | +1.02 s |
| After | 12.0 s | 100 | 8.0 s, 12.3 s | 11.5 s, 10.5 s | -0.13 s |

The second row also has the new schedule below, which does not affect the time of the rounds.

## In order or concurrently

A deliberate overload on one host, before the compaction fix: 100 rounds, 4.4 s alone, a period of 3.3 s.

| `--concurrent-scans` | Workers of gangs 5 to 10 | Last latency | Trend per scan |
|---|---|---|---|
| 1 | 117 to 130 | 18.8 s | +1.43 s |
| 10 | 150 to 178 | 21.6 s | +1.77 s |

In order is the default. It was faster here (one run each), it gives the earliest first image, and it makes
`reuse_probe` use the previous scan instead of whichever had finished. A second gang would also evict other users'
tasks, which is the probable reason why the background load had varied from 43% to 93%; in order it stays at 68% to 71%.

Submitting the job late would have moved the filter behind the wait. Instead the gang reads its initial probe from a
stream, which the controller seals at the scan's turn. That needed no change to the engine.

The first version let every scan reserve slots and enter the queue from its own thread. In a cluster with room for one
gang, a later scan could hold the slots while an earlier one had the turn: a deadlock. After a controller restart the
order was lost too. Scans now enter the queue in order of creation, and one that may wait reserves nothing.

## The schedule

Each scan must arrive while the previous gang runs, and no backlog may grow. So the time between the ends of two
scans must exceed the first one's solver time, by less than the second one's duration: 1.5 s for the smallest.

| Schedule | Outcome |
|---|---|
| Equal gaps between starts | Solver times range from 8 s to 12 s, which exceeds that window |
| Gaps proportional to the size | Too short after a small scan: half of the solver time is per node, not per frame |
| **Gaps between ends of period x (1 + size) / 2** | Chosen. The measured solver times follow this within 4% |

Periods of 12.0 s and 11.6 s were too long: the benchmark failed them because scan 6 arrived after the previous gang had
ended. The time of one scan alone plus 0.4 s, 10.7 s, passed [three runs of three](#the-runs-of-release-010).

## The runs of release 0.1.0

On 32 cores, a scan of size 1 was sent in 2.5 s and took 10.3 to 10.5 s by itself.

| Scan | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | Trend per scan |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Size | 1 | 0.7 | 1.3 | 0.8 | 1.2 | 0.6 | 1.4 | 0.9 | 1.1 | 1.05 | |
| Start, s | 0 | 11.45 | 19.04 | 32.60 | 41.23 | 54.50 | 61.06 | 75.15 | 84.81 | 96.17 | |
| Seconds to the image, run 1 | 11.0 | 9.7 | 12.9 | 9.9 | 11.8 | 8.8 | 13.2 | 10.3 | 11.3 | 10.4 | -0.08 s |
| Run 2 | 10.7 | 9.0 | 11.9 | 9.3 | 11.3 | 8.3 | 12.8 | 9.6 | 11.0 | 10.2 | -0.04 s |
| Run 3 | 10.5 | 10.1 | 12.8 | 9.7 | 11.3 | 8.3 | 13.0 | 9.8 | 11.0 | 10.3 | -0.10 s |

The trend is the command's least-squares fit of latency to size and index. No frame was lost or more than 11 ms late, the
shortest overlap was 0.95 s, and the background load held 69% to 70% of the slots.
