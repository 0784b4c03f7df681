# An independent test of shared frames

## Method

Each scan was reconstructed on one node, and then on 2 to 23 nodes in network namespaces, with 1 to 3 ranks each, while faults were injected. Every dataset of the result file had to be equal, except for times and
the run's own settings. A run also failed if it hung, or had more retries than faults, apart from straggler replacements. Up to eight clusters shared 16 cores.

The scans had 8 to 2,000 frames of 48 to 128 pixels a side, with positions on a raster, jittered, swapped, on a line or half coincident. The position mode, 1 to 3 probe modes, the update mode, both delays, the probe interval,
the allreduce mode and checkpoint intervals from 0 to 50 were random, except in runs aimed at one case. A node was slowed by alternating SIGSTOP and SIGCONT, with stops of 4 to 300 ms.

## Results

| Runs | Count | Failed |
|---|---|---|
| Reconstructions before the fix below, some with the example in Python | 177 | 0 |
| Of these, with a slow node; a link of 2 to 50 Mbit/s | 77; 107 | |
| With a killed rank; worker; leader | 26; 23; 9 | |
| With a drained worker; ranks paused for 6 s | 9; 4 | |
| Whose last attempt had handoffs; followers; a detached node | 138; 123; 29 | |
| With a retry; with a straggler replacement | 61; 9 | |
| Reconstructions with slow links after the fix; with a detached node | 84; 71 | 0 |
| `SharedWork` jobs, with every sum compared to NumPy's | 65 | 0 |
| `SharedWork` jobs whose follower returned 2 to 7 s after the other ranks | 4 | 0 |

`pinned --scale 0.2 --rounds 60` gave the same `image_hash` with a speed trace and a destroyed worker as without. An empty, malformed or missing trace, and too few cores, gave errors that named the cause.

| Defect | Found by | State |
|---|---|---|
| [A detached node saved stale sums](../bugs/solver/detached-node-saves-stale-sums.md), which changed the image | Reading, then a build with scripted reports | Fixed |
| [Frequent checkpoints keep a slow link attached](../bugs/solver/slow-link-with-frequent-checkpoints.md) | Random runs | Open |
| [`WorkLoop` ignores link delays](../bugs/gangs/work-loop-ignores-link-delays.md) | Random runs and reading | Open |

Random faults rarely make two role changes coincide, so they missed the only wrong image. Tests that script the speed reports would reach such sequences.

## Not tried

More than 23 nodes, real machines, partitions, disk faults, the memory limit of borrowed frames, the limits of 4 GiB, `SumExchange` and `WorkLoop` directly from C++, and sanitizers.
