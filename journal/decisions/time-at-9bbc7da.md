# Where the main job's time goes at 9bbc7da

This is the baseline for shared frames, the warm start and recovery from memory. `facility scan --seed 711` ran three times without a fault on 404
virtual machines with four AMD EPYC cores each, some without AVX-512. They share their hosts with other tenants, and their network is a tunnel with a round
trip of at least 2 ms. The figures join the job's timeline with each machine's kernel counters. Times are seconds after the scan's scheduled end.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Scan to image | 33.0 | 26.7 | 27.8 |
| Frames on the mean machine | 10.5 | 10.0 | 9.9 |
| Frames on the slowest machine | 23.0 | 21.4 | 20.3 |
| Outside the rounds | 4.6 | 3.7 | 3.2 |
| A round in ms: median, slowest 1% | 87, 261 | 67, 234 | 70, 300 |

**The limit is 10.1 s:** two FFTW transforms for each frame and round on 1,600 cores (8.8 s), and at 165 MB/s the bytes of the collectives (0.85 s),
the result (0.39 s) and the input (0.03 s). The runs took 2.6 to 3.3 times as long.

| End of the phase, in run 2 | Half of the machines | 90% | Last |
|---|---|---|---|
| Launch | 0.52 | 0.53 | 0.63 |
| Reading | 0.69 | 0.78 | 1.08 |
| Screening | 1.35 | 1.36 | 1.38 |
| Exchange and decoding | 1.64 | 1.75 | 2.12 |
| Region plan | 2.25 | 2.26 | 2.29 |
| Set-up | 2.72 | 2.73 | 2.76 |
| Rounds | 25.73 | 25.76 | 25.78 |
| Ranks' output | 25.88 | 25.89 | 25.92 |
| Commit | | | 26.03 |
| The client's read | | | 26.66 |

| The cores during the rounds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Ranks | 30% | 37% | 35% |
| Kernel, network, other programs | 9% | 10% | 10% |
| Withheld by the host | 5% | 3% | 2% |
| Idle | 56% | 51% | 53% |

A machine sent 7 to 9 MB/s, 5% of its link, and its disk was busy for under 1% of the time. In run 2, a node's first rank waited 6.4 s for object sums,
3.9 s for probe sums and 3.0 s for offloaded frames.

## Why the last were last

No phase shows a tail, because each round has one. At any moment 7 to 22 machines got less than half of their CPU time, mostly for seconds, and they were other
machines in each scan. A node could pass on at most half of its frames, and kept its tiles and its position in the trees, so all others waited for it.

The machines mostly wait, so the coordination has to change: [shared frames](shared-frames.md). The 3 to 4.6 s outside the rounds need a gang that starts during the scan.
