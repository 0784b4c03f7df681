# The work between the last frame and the first round, and after the last round

[prepared-connections.md](prepared-connections.md) covers new connections. The figures here are CPU times of one thread, in three alternating
runs on a shared 8-core machine with AVX-512, whose load made wall times useless.

## Input records

A record had a 64-bit mask for every 64 pixels, which is 8 KB for a mostly empty frame of 256 x 256. It now uses the sparse blocks of stored frames.
For 200 simulated frames:

| Frame | Encoding | Bytes | Encode, us | Decode, us |
|---|---|---|---|---|
| 256 x 256 | Masks | 18,195 | 75, 64, 65 | 106, 100, 88 |
| | Sparse blocks | 13,088 | 24, 23, 37 | 90, 87, 109 |
| 128 x 128 | Masks | 5,870 | 18, 18, 17 | 19, 19, 17 |
| | Sparse blocks | 4,480 | 4.0, 3.3, 4.3 | 12, 14, 15 |

The input of `facility` falls from 2.7 to 2.0 GB, and the image keeps its bits. I had expected a factor of 4, and the commit message says so. That was
wrong: I had applied the ratio of 29:1 to frames whose signal covers four times as many pixels. The rest is about one byte for each lit pixel, and only
prediction from neighbouring pixels could shrink it much further.

## The last segments

A filter task starts when its segment is sealed. With 8 gateways, the last segment of each has up to 940 frames, and its task reads, filters and
replicates 12 MB after the scan. That is about 0.3 s by arithmetic. Shorter segments throughout would enlarge the manifest that every node receives,
which already has about 43,000 sections. Instead, a gateway that knows the frame count ends a segment 180 ms and 60 ms before the predicted end. The last
task then has an eighth of the frames. The gain needs the full rate on separate machines, and is not measured by itself.

## Ranks without a core

Screening raised `input` of `host` from 0.27 to 0.43 s, and from 0.38 to 0.51 s with another seed. Each of its 3,200 ranks had 6 frames, but cleared, summed and
analysed a whole typical frame, and sent its own read request. With 100 ranks for each core, a millisecond in every rank costs 0.1 s. Now one rank for each of a node's
cores reads frames, and the others only take part in the collectives. The gain is not measured by itself.

## The result

Filling a new 64 MB image took 37 to 56 ms, median 48, almost all of it page faults. With `MADV_HUGEPAGE` the median of 18 samples is 12 ms. Three samples took
55, 94 and 256 ms, probably because the kernel had to compact the busy machine's memory; the mean is still lower, 33 against 47 ms. The reader's
buffers use huge pages too.

I did not compress the image. The mantissas of a reconstruction are noise, so at most a quarter of the bytes, or 0.06 s, could be saved.

## What remains

For a rank with 47 frames of 256 x 256, before these changes: inspecting the frames took 5.5 ms of CPU time, decoding them into shared memory 9 to 12 ms, and the
frame statistics 4 to 5 ms. Rank 0 prepared the probe in 8 ms. On 25 machines `input` and `setup` took 0.5 s together, so most of that is probably not computation.

- About 14 global collectives run one after another before round 0. None has been merged. The second reduction of the extents could travel with the totals,
  and the probe's summary with the first.
- The ranks open each connection at its first use, through the worker.
- The workers' tree forwards the input manifest, about 430 KB, only once it has all of it. Three levels with a fan-out of 8 take about 0.09 s by arithmetic.
