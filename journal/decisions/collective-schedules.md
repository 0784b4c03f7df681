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

The radix is now the node count up to 32 nodes. [Dense allreduce between machines](dense-allreduce-between-machines.md) compares
values for larger gangs. On one host the radix stays 2.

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
were within the noise of the default.

### The profile, and what closed the gap

`perf record -a` over the whole benchmark at 64 MB with 32 workers: 17% of the samples were the kernel's copies to and from sockets,
5% `memcpy`, which copied the input to the output, and 2% the reduction; 13% filled and checked the buffers, and at least 13% polled.
Page faults of the receive buffers, our first suspect, were not among the top 14 symbols. Each row is one run on one host, with the
median of 3 samples in milliseconds:

| Version | 8 B | 1 MB | 16 MB | 64 MB |
|---|---|---|---|---|
| Open MPI, best of default, ring and Rabenseifner | 0.12 | 3.8 | 73 | 304 |
| Before | 0.22 | 3.4 | 70 | 270 |
| A: schedules read the input without a copy | 0.23 | 3.7 | 52 | 223 |
| A, and `malloc` never returns memory | 0.22 | 3.2 | 51 | 218 |
| A, and polling for 100 ms instead of 2 | 0.20 | 3.7 | 69 | 223 |
| A, and Reno instead of BBR | 0.18 | 2.5 | 52 | 215 |
| A, and a rank leaves a shared core | 0.11 | 2.7 | 56 | 215 |
| A, and a ring with one segment of 256 KiB blocks | | 4.0 | 47 | 180 |
| B: that ring, Reno, and a rank leaves a shared core | | 2.9 | 40 | 163 |
| B with blocks of 128 / 512 KiB | | | 44 / 46 | 165 / 175 |
| B with four segments in flight | | | 41 | 197 |

- **The ring had been dismissed too early.** It had shared the circulant's code, which accumulates in the output. Written by itself, it
  keeps partial sums in two buffers that stay in the cache, and touches the input and the output once. It is the default on one host
  from 32 KiB per block: at 16 MB it took 177 against 273 ms with 128 workers, and 646 (with Reno) against 982 ms with 400. With 2 or 8
  ranks per worker it made no clear difference.
- **Ranks of different workers shared cores.** Moving them ([how](collectives-within-a-node.md#two-polling-ranks-on-one-core)) halved the
  latency, also on a second host (104 against 250 us).
- **Reno's gain did not repeat** on the second host once ranks moved (1 MB with 8, 16 and 32 workers: 1.3, 2.0 and 3.1 ms against 1.2,
  1.7 and 2.9), so sockets keep the system's congestion control.
- **Small sizes use recursive doubling,** up to 32 ranks on one host. It has half the hops of a tree, and unlike in the circulant allgather
  both directions of a connection carry data. With 8 workers, 8 B took 48 us, against 71 for the tree and 89 for the allgather, and 64 kB
  took 136 against 192 us. At 256 kB it lost, 494 against 317 us.
- **Fewer wakeups.** In a small allreduce, the ranks that drive no connection slept twice, and now once. With 400 workers of 8 ranks on
  32 cores, 8 B took 12.4 and 12.5 ms, against 18.3 and 19.0 ms. Merging their idle barriers in the pipeline gained at most 6% at
  64 and 512 kB.

An intermediate version compared the rank count with each rank's CPU affinity. Ranks with different affinities would have
chosen different schedules, so the threshold is a constant.

MPICH first seemed faster with 8 workers. Its 8 B allreduce between two workers took 1.5 us, which showed that UCX used shared memory
between them. The comparison now restricts it to TCP.

### Still slower than Open MPI

[Profiles of the slower collectives](collective-profiles.md) covers the other operations that lost in the published run.
