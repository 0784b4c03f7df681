# Dense allreduce between machines

A 64 MB allreduce took 0.65 s on 25 machines, 1.3 to 1.9 s on 100 and 3.48 s on 400, although every machine sends the same
128 MB at each size. All machines here are virtual, and their network is a tunnel that uses their cores.

## Bytes in flight to one peer

With radix 8, the last step at 100 machines had one peer, which got 36% of the buffer; at 400, five peers got 16% each. With
16 segments of 2 MiB in flight, that is a burst of 12 MB or 5 MB to one peer. On 100 four-core machines, with
`lockstep bench allreduce --ranks 800 --repeats 3 --radix R --segment-bytes S` and the kernels' TCP counters:

| Radix | Segment | In flight to one peer | 8 B | 1 MB | 64 MB: median, maximum | Lost TCP segments a second |
|---|---|---|---|---|---|---|
| 8 | 2 MiB | 12 MB | 52 ms | 108 ms | 1.40, 1.42 s | 1,400 to 2,700 |
| 5 | 2 MiB | 8 MB | 43 ms | 67 ms | 1.55, 1.83 s | 1,600 to 3,700 |
| 10 | 2 MiB | 3.4 MB | 19 ms; 32 ms | 45 ms; 70 ms | 1.50, 1.98 s; 1.11, 1.39 s | 300 to 1,200 |
| 10 | 512 KiB | 0.8 MB | 26 ms | 50 ms | 1.16, 1.29 s | under 30 |

Lost segments are the retransmissions of all machines, less those that the receiver reported as duplicates. The 64 MB times
alone are too noisy to rank the rows, but the losses are not. A loss at the end of an operation costs a retransmission timeout:
in several samples most machines finished in 0.6 s and the last in 1.6 s.

The radix is now the least that needs no more steps than 32 (10 at 100 machines, 20 at 400), and a segment is 48 KiB times the
radix, at least 512 KiB. On 25 machines, segments of 8 MiB took 2.4 s instead of 0.6 to 1.0 s. CUBIC instead of the machines'
BBR changed neither the plain TCP rates nor the stalls.

After the change, the seven samples of a run lie within 13% of each other at 25 and 100 machines. On 400 machines the median fell
from 3.48 s to 1.39 s, on another cluster; the radix and the segment size were not timed apart there. Radix 20 gives a node 57
peers instead of about 40, which costs more on a network where a new peer is slow to reach.

## Three link probes

| Probe | Result | Defect |
|---|---|---|
| A ring of streams | 33 MB/s, a fifth of the allreduce | It measured one pair |
| 24 peers, 4 connections each, default socket buffers | 128 MB in 0.8 s for the first sample, then in 2.1 to 3.5 s | Once the windows had grown, it overflowed the same queues and timed retransmissions |
| 24 peers, 2 connections, `SO_SNDBUF` of 200 kB | 0.66 to 0.82 s on machines with half the cores | Chosen; 1 connection took 0.81 s, and 4 with 60 kB 0.73 s |

I ran the second on 100 machines although its second sample at 25 had already been slow in both trials, which I took for noise.
The fit therefore uses a later run on two-core machines. The probe is a native job, because workers probe all pairs of a
`lockstep run` job.

## The model

The first model had a link rate and a rate of a network that all machines share, both fitted to allreduce times. It predicted
5.36 s for 400 machines, against 3.48 s measured. Its shared 10 GB/s did not exist: 100 machines stream 35 GB/s together. It had fitted the
packet losses above.

The second takes its rates from the probe on the same machines, and fits one factor. One choice was made with the data of 25 and 100
machines: with the median of three latency samples the residuals were -21% to +19%, because one pause multiplies such a short
sample; with the minimum they are within 6%. It predicted 1.17 s for 400 machines, against 1.39 s. It counts an idle network's
latency for each step, which probably explains the sign. It shows that the allreduce follows its network's limits; it does not
predict the limits of a larger network from a smaller one.

## Distance from the limit

At 400 machines, the model assigns 0.99 s of the 1.39 s to the slowest machine's link, 0.14 s to latency and 0.03 s to memory.
The median machine finishes the plain exchange in 0.61 s. Giving slow machines smaller blocks was not tried.

An earlier comparison with 8 ranks on each of 25 eight-core machines had one pass of the peers: 0.74 to 0.80 s, against 2.95 s for
Open MPI and 3.75 s for Gloo.

## A forest of trees

The allreduce reached 87% to 96% of the plain exchange with one step (25 machines), and about 72% with two (100 and 400). The second step sends as many messages as the
first, but of 2.4 kB instead of 48 kB at 400 machines. A node thus sends 5,100 messages where 2,700 would carry the bytes, and in this network every packet costs CPU time.

Larger segments would enlarge those messages, but caused the losses above. Instead each segment is now divided among `radix` trees, whose roots rotate through all nodes. Every message has
the full size, and the bytes, the four hops and the peers stay the same. It applies from 64 KiB per node, so that the roots cover the gang.

`lockstep bench allreduce --bytes 64000000` on 42 machines, alternating with `--schedule circulant`, gave these medians:

| Schedule | Seconds |
|---|---|
| Circulant | 0.89, 1.20, 1.03 |
| **Forest** | 0.78, 0.93, 0.79 |

That is 12% to 23% less time in each pair. The same ratio would turn 72% into 82% to 94%, which is a projection: neither 400 machines nor the plain exchange was measured with it.
