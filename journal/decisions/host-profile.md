# Why `host` became slower

## Problem

`bench scan --preset host` took 27.7 s at 9bbc7da and 30.6 s after [shared frames](shared-frames.md), which one host does not use. Rank 0's own times could not show why, because they include the time in which other nodes have its core.

## Profile

Three alternating runs on a quiet 32-core Zen 3 host took 28.4, 26.5 and 28.2 s for 9bbc7da, and 30.3, 30.0 and 31.3 s for a commit with loading during the scan and cross-checks. The bits were equal.
`perf record -a` sampled the rounds of the second pair. Seconds of each core:

| Work | 9bbc7da | Later | Cause of the difference |
|---|---|---|---|
| Tiles and projection | 5.48 | 5.82 | Probably the exposure's sum |
| Terms | 2.37 | 2.58 | The bound outside the beam, which omits almost nothing at a side of 128 |
| Exit wave | 2.05 | 2.42 | Not found; its source was the same |
| Other passes of the kernel, and their dispatch | 3.19 | 3.63 | Calls that were no longer inlined |
| The object's update | 0.79 | 0.80 | |
| Packing and unpacking | 0.73 | 0.72 | |
| Checksums and hashes | | 0.35 | The cross-checks |
| `memmove` | 0.04 | 0.17 | A message is copied out of the read buffer |
| The rest of the ranks' own code | 1.40 | 1.97 | Spread over many functions |
| Linux, for the ranks | 1.79 | 1.94 | |
| Workers and coordinators | 2.45 | 3.08 | They cost time for each second, and not for each round |
| Storage threads | 1.20 | 1.43 | |
| Background tasks | 0.83 | 1.05 | Also for each second |
| Idle | 1.83 | 2.09 | |
| The rounds | 24.4 | 28.4 | |

There is no single cause. The ranks' code gained 2.4 s, of which 1.4 s are in the kernel. A fifth of the cores' time runs with the clock, so each second in the ranks costs about 1.3 s.
[One call for each slab](solver-kernel.md#one-call-for-each-slab) addresses the second to the fourth row.

## What stands in the way of 20 s

The frames take 13 to 14.5 s, the background tasks 0.8 s, and the time outside the rounds 1.2 s. That leaves about 4 s for everything that now takes 13. The kernel's limit by its instructions is 9.4 s.
No remaining part exceeds 3 s, so the goal needs nearly all of them halved, or frames on only one node of each core, with which `host` would no longer stand for 400 machines.
