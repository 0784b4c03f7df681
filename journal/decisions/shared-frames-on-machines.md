# Shared frames on separate machines

## Question

On [`pinned`](pinned-benchmark.md), shared frames remove most of the waiting. But a node's region has grown from 1.1 to 1.8 times its own tiles, and each node now sends progress
notes to its peers. Loopback hides both the latency and the CPU time of a real network, and a round there takes four times as long. **Do the rounds still gain on four-core machines
with a round trip of 2 ms, and what do the holders cost when no machine is slow?**

The cost per node does not depend on the gang's size, so 25 gang machines answer it: `facility --scale 0.0625`, alternating with 9bbc7da on the same machines.

## Result at e10fdf4

Five pairs on 25 virtual machines without AVX-512, with a round trip of at least 3 ms and no background load. Each pair gave the same bits. The limit was 9.6 to 10.9 s.
The shares are those of all cores during the rounds, from the machines' counters. The last column has the CPU time that the three slowest machines were granted, as a mean over the rounds.

| Seed | Version | Scan to image | Rounds | Ranks | Kernel and other programs | Withheld | Idle | MB/s sent | Slowest machines |
|---|---|---|---|---|---|---|---|---|---|
| 1001 | 9bbc7da | 24.2 | 22.5 | 38% | 9% | 12% | 40% | 9 | 0.32, 0.35, 0.46 |
| 1001 | e10fdf4 | 24.3 | 22.4 | 40% | 12% | 11% | 38% | 13 | 0.32, 0.33, 0.37 |
| 1002 | 9bbc7da | 18.4 | 16.9 | 50% | 8% | 8% | 34% | 9 | 0.39, 0.59, 0.59 |
| 1002 | e10fdf4 | 15.6 | 13.7 | 63% | 12% | 8% | 17% | 18 | 0.22, 0.32, 0.70 |
| 1003 | 9bbc7da | 19.1 | 17.7 | 49% | 9% | 7% | 35% | 10 | 0.40, 0.45, 0.70 |
| 1003 | e10fdf4 | 14.7 | 13.2 | 65% | 12% | 5% | 18% | 19 | 0.69, 0.78, 0.81 |
| 1004 | 9bbc7da | 23.0 | 21.7 | 40% | 8% | 9% | 43% | 8 | 0.35, 0.45, 0.49 |
| 1004 | e10fdf4 | 12.6 | 11.2 | 77% | 12% | 4% | 8% | 20 | 0.87, 0.89, 0.91 |
| 1005 | 9bbc7da | 11.5 | 10.7 | 77% | 11% | 3% | 9% | 15 | 0.86, 0.94, 0.94 |
| 1005 | e10fdf4 | 13.0 | 11.7 | 73% | 12% | 4% | 11% | 20 | 0.84, 0.84, 0.85 |

The machines' speeds changed between the runs of a pair, so only runs with similar last columns compare.

- **Without a slow machine, holders cost about 1 s** of the rounds (seed 1005, one pair), and 0.4 s before them.
- With two starved machines (seed 1002), the rounds took 13.7 s, where 9bbc7da took 17 to 22 s with milder ones.
- **With three (seed 1001), they gained nothing**: the nodes waited 11 s for object sums. `pinned` had not shown that, so it is no substitute for these machines.
- Three modes with refined positions took 39.9 s in one run, 3.1 times the single-mode scan before it.

I lost four minutes of the cluster by giving `facility init` a coordinator with a port, which `facility start` did not recognize as its host.

## Second question

The timelines showed that starved nodes were handed frames and could not pass them on, and that each attempt at a handoff cost a barrier. **Do the fixes remove both losses?** One host lacks the cores for
25 workers with four each. The same 25 machines answer it. Because starved machines come and go, some runs also take 70% of each core of three machines with real-time threads.

## Result at 141b19d

Five pairs on 25 other machines, with AVX-512, a round trip of 2 ms and no background load. Each pair gave the same bits. The pool had starved machines in every run. In the last two pairs, three machines also lost 70% of each core to
real-time threads, which count as other programs and do not show in the last column.

| Seed | Version | Scan to image | Rounds | Ranks | Kernel and other programs | Withheld | Idle | MB/s sent | Slowest machines |
|---|---|---|---|---|---|---|---|---|---|
| 1011 | 9bbc7da | 19.6 | 18.0 | 35% | 8% | 10% | 46% | 10 | 0.41, 0.47, 0.57 |
| 1011 | 141b19d | 11.5 | 9.8 | 70% | 12% | 9% | 8% | 24 | 0.49, 0.62, 0.63 |
| 1012 | 9bbc7da | 20.2 | 18.7 | 34% | 9% | 13% | 44% | 10 | 0.35, 0.47, 0.50 |
| 1012 | 141b19d | 10.8 | 9.2 | 71% | 11% | 8% | 9% | 25 | 0.46, 0.62, 0.63 |
| 1013 | 9bbc7da | 21.0 | 19.5 | 33% | 9% | 10% | 48% | 10 | 0.43, 0.47, 0.61 |
| 1013 | 141b19d | 10.2 | 8.8 | 74% | 11% | 7% | 8% | 26 | 0.57, 0.74, 0.80 |
| 1014 | 9bbc7da | 25.4 | 23.7 | 27% | 16% | 10% | 47% | 8 | 0.28, 0.41, 0.51 |
| 1014 | 141b19d | 11.8 | 9.9 | 68% | 18% | 7% | 7% | 23 | 0.50, 0.68, 0.78 |
| 1015 | 9bbc7da | 20.7 | 19.0 | 33% | 16% | 7% | 44% | 8 | 0.38, 0.66, 0.70 |
| 1015 | 141b19d | 11.1 | 9.4 | 69% | 18% | 6% | 6% | 24 | 0.66, 0.73, 0.74 |

- **The fixes work.** Idle time fell from 44 to 48% to 6 to 9%, and the wait for object sums from 9 s to 0.4 s in the last two pairs. The scan was 1.7 to 2.2 times as fast.
- The slowest machines were granted more in every new run. I do not know whether the version causes that or chance, so the factor may overstate the gain.
- **Frames take only 49 to 57% of the cores' time** (`frame_time_share`), against 90% on `pinned`. With AVX-512 a frame is cheap, and the rest of a round is not: the ranks use about 70% of the cores. That difference is the next bottleneck.
- The benchmark's limit (10.2 to 12.4 s) is above three of these times. It is computed from FFTW's speed, which the AVX-512 kernel exceeds, so it is no bound on such machines.
- No run had a quiet pool, so the holders' cost without a slow machine was not measured again.
