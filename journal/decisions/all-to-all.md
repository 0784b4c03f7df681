# All-to-all at 3,200 ranks and under skew

## Problem

A connection per rank pair is 5 million connections at 3,200 ranks. Staging whole buffers doubles the memory of the rank that
receives a third of the data.

## Options

All three aggregate the pieces of a node pair into one block, and run in passes. A pass moves the same fraction of the data
between every two ranks, so the busiest rank stages at most 16 MiB each way and every link is busy in every pass.

1. **Direct.** One connection per node pair, spread over the local ranks: 79,800 at 400 nodes.
2. **Grid** (commit "Relay all-to-all blocks over a grid of nodes"). A block travels along a row and a column of a square of
   nodes: 7,600 connections at 400 nodes. Most bytes are sent twice, and one rank per node sends them all.
3. **By size** (the default). The grid above 32 nodes if a node pair's mean block in a pass is at most 8 KiB, otherwise direct.
   On one host, a pass also moves at most 1 GiB in total.

Milliseconds on one 32-core EPYC host with 64 GiB, from `lockstep bench collectives --buffer heap --repeats 3 --operations
all_to_all,skewed_all_to_all`. The size is the busiest rank's buffer, and every result was checked. At 100 nodes a cell is the
range of three runs' medians: direct and grid alternated, and the third option ran minutes later. At 400 nodes it is one run's median.

| Nodes x ranks | Case | Direct | Grid | By size |
|---|---|---|---|---|
| 100 x 8 | First call, with connection setup | 122-165 | 36-43 | 34-37 |
| | 4 B per rank pair | 17-30 | 14-20 | 14 |
| | 1 MB | 66-74 | 162-189 | 68-74 |
| | 1 MB, skewed | 24-31 | 18-22 | 16-21 |
| 400 x 8 | First call | 2,542 | | 249 |
| | 4 B per rank pair | 382 | | 96 |
| | 1 MB | | | 859 |
| | 4 MB (12.8 GB in all) | | aborted | 2,878 |
| | 1 GB, skewed (3 GB in all) | | 4,829 | 4,592 |

With 4 nodes of 8 ranks, 768 MB take 62 ms when spread evenly and 86 ms when one rank receives a third.

## Wrong guesses

- **The grid always wins on one host.** On an overloaded 8-core machine, a direct call at 100 nodes took 2 s, which suggested
  that connections dominate. On a quiet host the grid was 2.4 times slower at 1 MB. The 8 KiB threshold is interpolated from the
  two sizes at 100 nodes.
- **A bound per rank is enough.** The grid's job with sizes up to 4 MB ended in a heartbeat timeout. Its one pass needed
  five copies of 12.8 GB (input, output, two staging areas and the relays), which is the host's memory; that is the likely cause.
  With the bound per host, available memory fell by 35 GB, of which 25.6 GB are the callers' buffers.

## Skew

A pass visits every rank pair, about 75 ms at 3,200 ranks on 32 cores. With 16 MiB per rank and pass, the skewed 1 GB case had 60
passes and took 4.6 s, five times as long as about the same bytes spread evenly. Since commit b2546d3, skew causes at most 8 passes
until the busiest rank's share of a pass reaches 128 MiB; the mean rank still stages at most 16 MiB. The case then took 1.00 s,
against 0.86 s for 3.2 GB spread evenly.

## Not measured

The grid was not measured between separate machines. [Collectives within a node](collectives-within-a-node.md) has the local part.

The large heap all-to-all within a node remains at 0.7 times Open MPI. Both make the same system calls, and [the variants tried](collective-profiles.md#heap-all-to-all-within-a-node)
gained nothing. A further comparison with 3 ranks gave ratios from 0.75 to 6 on an overloaded machine, which shows nothing. The next attempt needs 8 idle cores.

## Open: two nodes on one host

While the MPI interposer was built, an all-to-all of heap buffers between two workers of four ranks on loopback took 3.3 times as long as Open MPI's, for blocks from 16 KiB to 8 MiB (17 ms against 5 ms at 1 MiB). It has not
been profiled. The likely causes are that one rank drives the single connection of a node pair, and that heap pieces are staged on both sides.
