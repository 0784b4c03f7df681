# The cost of a round

## Rooflines

- `host`: 18,400 used frames x 300 rounds x 68 us on 32 cores is 12 s, if every virtual CPU were as fast as one alone. With all
  of them busy a frame takes nearly twice as long, which suggests that they are hardware threads of 16 cores.
- `facility` (a projection): 365 frames x 321 us on 4 cores is 29 ms a round, or 9 s. The unpacked 3.4 MB a round would add
  5 to 13 s at 80 to 190 MB/s; see `integer-packing.md`.

## Design

A rank of `host` has 6 frames. A private gradient array per rank would cost more to clear and merge than those frames.
So a node has one copy of the state and only as many accumulators as it can use: at most one per core and per 16
frames. The ranks that wake first take them and steal frames from each other. Integer sums make the result independent of
which rank took which frame. The weights are exchanged only when the probe has changed: in 7 of 300 rounds for a simulated scan.

## What made the first run slow

The first complete `host` scan took 78 s; after the changes below it took 51 to 53 s.

- The benchmark did not pass its initial probe, so the solver searched the defocus: 18.6 s.
- The collectives were never told how many ranks share the host, so 3,200 ranks polled on 32 cores. At 128 ranks on
  8 cores, sleeping took the ranks' CPU time from 57 s to 39 s.
- Packing came in the same interval. Its effect on one host was not separated from the noise of a shared machine.

## Attempts that gained nothing

Scan to image in seconds on 32 virtual CPUs with AVX-512, without background load. Single runs.

| Variant | Quarter scale | Quarter scale, no checkpoints | Full scale, no checkpoints |
|---|---|---|---|
| Default | 10.2 | 9.1 | 35.9 (with a profiler) |
| One accumulator per node | 10.8 | 9.3 | |
| `SCHED_BATCH` for ranks | 11.3 | 9.0 | |
| A node's ranks pinned to 8 or 4 cores | 10.7 | 9.0 | |
| All three | 9.9 | 9.0 | 33.3 |

I had expected cold accumulators and wake-up preemption to matter; a node has about 38 context switches a round.
The profile at full scale is 33% frame kernel, 18% the ranks' time in Linux (the largest items are wake-ups), 19% other
code of the ranks and 19% idle.

## Open

- The idle time. Hundreds of ranks are runnable in the same second. Its share is about the same for rounds of 25 ms and of
  105 ms, which speaks against the latency of the probe's tree; the hypervisor withheld 3% to 12% of the time.
- Checkpoints cost 14% on one host. At full scale they write 5.6 GB, so a disk below about 170 MB/s would limit the
  scan. Storing the object in 16 bits would halve that, but the iteration would then have to round it in every round.
