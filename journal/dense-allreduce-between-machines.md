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
