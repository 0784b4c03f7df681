# The CPU time of a round's collectives

## Problem

On `host`, going from 32 to 3,200 ranks adds 11 s, which is 2.9 ms of CPU time per node and round. The budget of 3 s is 0.8 ms.
Between the test machines every packet costs CPU time too. The probe's circulant allreduce sent 76 messages per node at 400
nodes, against about 30 for the whole object, and half of them carried a few hundred bytes.

## Measurement

`round_exchange` runs one round's two sums with the presets' geometry and 6-bit terms, and checks the results. Its ranks are
threads on Unix socket pairs, so it understates TCP. The machine had a load average of 30 on 8 cores, so these are thread CPU times
in microseconds per node and round, from three alternating runs.

| Case | Region: before | after | Probe: before | after |
|---|---|---|---|---|
| `5 8 8 128 20 host`: all 8 ranks enter | 1259, 960, 1182 | 946, 925, 1006 | 540, 366, 468 | 387, 362, 390 |
| `5 8 1 128 20 host`: 7 ranks idle | 819, 800, 839 | 669, 699, 753 | 231, 213, 238 | 181, 183, 214 |
| `7 1 1 256 12 machines` | 2121, 1951, 2081 | 1941, 2064, 1832 | 1336, 1267, 1451 | 1051, 1109, 964 |

| Change | Gain by itself, from the medians |
|---|---|
| Idle ranks do not enter (`pipelining-interface.md`) | 1,650 to 1,050 us, the first row against the second |
| Tiles are packed from their patch and unpacked into it, without a contiguous copy | 15% of the region on one host; 7% between machines, which is within the noise |
| A tree forwards the packed sum instead of packing it for each child | 21% of the probe on one host |
| Concurrent trees between machines, with that forwarding | 21% of the probe at 49 nodes |

Together a `host` node went from 1.65 to 0.88 ms. A grid of 5 x 5 has more edge nodes than one of 20 x 20, so the full size costs more.

I expected more from removing the copies. They were probably cheap because the tile stayed in the L1 cache, and the misses on the
patch only moved into the packing loop.

## Concurrent trees

A single tree has the fewest messages, but its inner nodes send the whole buffer 19 times. Divide the buffer into 20 segments, and
give segment i the tree with root i. A node is then an inner node in one tree and a leaf in 19. By count it sends 40 messages
instead of 76, with the same bytes, the same four hops and no new peer. The 20 roots send half as many bytes again, so the circulant
schedule stays for buffers of 16 KiB per node or more. This has not been timed on separate machines;
`set_tuning` with `kCirculant` selects the old schedule.

Radix 8 also gives 40 messages, but takes six hops and other connections. It was not built.

## Stalls of 200 ms

The first timeline of a scan on 100 machines showed three collectives in its first 2.2 s that some nodes finished 195 to 233 ms after
the median node, and a fourth stall later. That is Linux's minimum retransmission timeout, so I infer a lost last segment; no TCP
counter was read. Rank connections now set that minimum to 50 ms. I projected a gain of 0.6 s, but the stalls
remained: they [happen below our connections](scan-tail.md#stalls-of-200-ms).

In the same scan, still with the circulant schedule, a node allreduce ended a median of 17 ms after its last node had started it, and the
starts were 80 ms apart. The wait for the probe is thus mostly a wait for the slowest node.

## What remains

In a profile of the third case, unpacking has 16% of the samples, packing 7% and the benchmark's own loops 16%. No kernel symbol
exceeds 6%. Loops specialized for each bit width might halve the unpacking, about 0.3 ms of a `facility` round's 88 core-ms, and were not built.
