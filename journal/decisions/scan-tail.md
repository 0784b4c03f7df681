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

## CPU time

For a rank with 47 frames of 256 x 256, before these changes: inspecting the frames took 5.5 ms of CPU time, decoding them into shared memory 9 to 12 ms, and the
frame statistics 4 to 5 ms. Rank 0 prepared the probe in 8 ms. On 25 machines `input` and `setup` took 0.5 s together, so most of that is probably not computation.

A later profile of all three passes over the frames, with their page faults, gave about 80 ms of CPU time for a `facility` node, or 20 ms on its four cores.

## Fewer collectives in sequence

A timeline of 100 machines showed 16 steps of the whole gang before round 0, at 18 to 40 ms each without a stall. Eight remain.

| Change | Steps saved |
|---|---|
| The probe's summary is the first collective, and starts before the read, so the ranks' connections open meanwhile | 1 |
| The table of positions is indexed by record, so it needs no frame counts first | 1 |
| Screening sums each frame's intensity, so the totals and the second extents overlap that table | 2 |
| The frame statistics and the tile owners overlap the region plan | 2 |
| The count of computing ranks and the probe overlap the checkpoint's plan; a given probe later moved into the read | 2 |

The region plan takes 4 hops instead of 8, and the typical frame's counts are separate arrays that pack to almost nothing. None of these was timed by itself.
Together with the next section's two changes, on one cluster of 100 machines (seed 404, seconds, two runs each):

| Commit | `input` | `setup`, without a second division | `read` |
|---|---|---|---|
| e464229 | 1.30, 1.23 | 0.74, 0.45 | 0.27, 0.32 |
| 95e551c | 0.43, 0.47 | 0.65, 0.59 | 0.33, 0.26 |

Only the sum of `input` and `setup` is comparable, 1.86 against 1.07 s, because rank 0 now waits for the slowest exchange in `setup`. The move of the given probe came later and is not measured.

| Step of a median node | Measured, ms | Roofline at 165 MB/s and 1.2 ms a hop |
|---|---|---|
| Read 5 MB of frames | 46 | 30 |
| Screen them, with two allreduces | 82, 117 | 22 |
| Table and division | 46, 55 | 10 |
| Exchange 4.4 MB | 43, 49 | 27 |
| Decode | 42, 38 | 8, by the profile above |
| Four steps and the first weights | About 190 | 30 |
| Three stalls | About 550 | 0 |

## Stalls of 200 ms

In both timelines one connection stopped for 200 ms during the read, one in the exchange and one in the probe's broadcast. I guessed wrongly twice.

- **Our retransmission timeout.** All sockets now have a minimum of 50 ms, and one page of a read has at most 2 MiB requested; a client used to ask about 200 holders for 50 MB at once.
  The stalls remained, and `read` did not change at 100 machines. The bound is meant for 400, where it has not been timed by itself.
- **The zero-window timer,** with segments of 60 KB and a buffer of 128 KB. 20,000 transfers over new connections through a delaying TUN device had no stall.

The machines' TCP counters then showed the likely cause. Their network is a tunnel over TCP, whose own timeout is 204 to 208 ms, and stalls came with `TCPLostRetransmit` and
`TCPTimeouts`. A burst loses packets below the tunnel. To see what a sender can do, 28 machines each read 600 KB from 8 peers at once over new connections, 50 times for each setting in turn:

| Socket setting | Median, ms | Transfers above 150 ms, of 11,200 |
|---|---|---|
| Default, BBR | 26 | 91 |
| `SO_RCVBUF` of 64 KiB; 128 KiB | 32; 22 | 115; 132 |
| CUBIC | 26 | 46 |
| Pacing at 25 MB/s; 60 MB/s | 30; 26 | 21; 21 |

Pacing was not adopted. A step waits for its slowest transfer, and 3,200 transfers at that rate would still have about six stalls. A fixed rate would also limit faster networks.
What helps is to have fewer bursts in sequence, which is why the probe now travels during the read.

## Not built

| Option | Projected gain at 400 machines | Objection |
|---|---|---|
| Prefetch frames to the reserved workers | 0.2 to 0.4 s | The median read takes only 46 ms. It needs each node's partitions before the frame counts are known, and a new cache and protocol |
| Send the object in the checkpoint's 16-bit format | 0.13 s | The user's image would have 11 significant bits |
| Filter on 64 workers instead of 32 | 0.1 s | Twice the prepared connections, which only a full-size run could test |
| Let a restore's shared state travel during the read | 0.2 to 0.4 s for each retry | Its broadcast precedes the rank's function. It took 0.18 s on 98 machines, and 0.35 s on the last of them |
| Forward the input manifest down the workers' tree as it arrives | 0.05 s | Small |
