# Schedules between nodes

## Between machines

The first version used radix-2 circulant schedules and binomial trees. On 25 eight-core machines with 200 ranks it lost to
Open MPI: 115 against 88 ms for a 1 MB allreduce, and 27 against 17 ms for 8 B. The clue was our own all-to-all, which sends
to all 24 peers at once and took 10 to 13 ms, half of a barrier. A hop costs about 5 ms here, far more than a message.

`lockstep bench allreduce --ranks 200 --schedule S --connections C`, median of 3 samples in milliseconds:

| Schedule | Connections per pair | 8 B | 64 kB | 1 MB | 64 MB |
|---|---|---|---|---|---|
| Ring | 4 | 89 | 98 | 132 | 2,320 |
| Circulant, radix 2 | 1 | 29 | 33 | 66 | 1,585 |
| | 4 | 25 | 27 | 71 | 1,724 |
| | 8 | 19 | 20 | 54 | 1,327 |
| Two-dimensional, 5 x 5 | 1 | 11 | 15 | 33 | 1,158 |
| | 4 | 13 | 19 | 33 | 1,186 |
| Circulant, radix 25 (the default) | 4 | 7.7 | 15 | 22 | 748 |

- **We expected equal times at 64 MB,** because all these schedules send the same bytes per node. But one pair of machines
  carried about 50 MB/s whatever its connection count, and a machine reached 164 MB/s only with many peers at once.
- **Several connections gained nothing measurable.** Sizes up to 1 MB use one connection in every row, so their spread shows
  the noise. The default stays 4, because it also spreads the socket calls over 4 ranks.

The radix is now the node count up to 32 nodes, and 8 above. 8 was not compared with other values: it gives 3 steps at 400
nodes with 20 peers each way, and a new peer can cost seconds there. On one host the radix stays 2.

Our link probe, a ring of plain TCP streams, reported 33 MB/s, a fifth of what the allreduce then reached. It measured a pair's
limit and not a machine's. It also caused two false aborts, which led to [longer heartbeat timeouts](heartbeat-timeouts.md).

## Between the workers of one host

A tree sends the fewest messages, which wins when 400 workers share 32 cores. With 32 workers on 32 cores it lost to tuned Open
MPI: 4.9 against 3.6 ms at 1 MB, and 367 against 252 ms at 64 MB. On another host, in milliseconds:

| Schedule | Segment | Segments in flight | 1 MB | 16 MB | 64 MB |
|---|---|---|---|---|---|
| Tree | 2 MiB | 4 | 3.2 | 60 | 208 |
| Circulant | 2 MiB | 4 | 1.7-2.5 | 52-57 | 228-284 |
| Circulant | 512 KiB | 4 | 2.4-3.2 | 42-44 | 164-167 |
| Circulant | 256 KiB | 4 | 2.5-3.3 | 39-52 | 144-180 |
| Circulant | 256 KiB | 1 | 2.9 | 38 | 157 |
| Ring | 1 MiB | 2 | 2.0 | 38 | 153 |
| Two-dimensional | 512 KiB | 4 | 3.8 | 46 | 200 |
| Open MPI, best of four | | | 1.7 | 37 | 174 |

The schedule matters less than the footprint: 32 ranks with four 2 MiB segments each do not fit in the cache. Up to 32 ranks on
one host, buffers above 2 MiB now use segments of 256 KiB per local rank. The number in flight made no clear difference.
On a third host, three alternating passes still gave 261 against 233 ms at 64 MB, and ring schedules with segments of 1 to 4 MiB
were within the noise of the default. No profile was taken.

An intermediate version compared the rank count with each rank's CPU affinity. Ranks with different affinities would have
chosen different schedules, so the threshold is a constant.
