# Avoiding a silent replica holder

## Problem

A gang detects a paused or disconnected worker after about 2 s, and the coordinator declares it lost after 2.5 s. The
next attempt therefore starts while the silent worker still counts as a holder. Each other worker found that out by
its own timeout of 1 s, and different workers did so in different phases: input, restore and the first checkpoint.
The ranks wait for each other, so these timeouts add up.

## Options

- **A shorter timeout.** Not tried. On a large network a first packet can take seconds, and pauses of 0.5 s are healthy.
- **Tell the catalog what the coordinator suspects.** After 1.3 s without a heartbeat, a worker is omitted from a
  block's locations unless it is the only holder, and is selected last as a target.
- **Refresh a worker's cached targets** after 2 s instead of 10 s. A write waits up to 100 ms for the refresh, so
  writes still continue without a coordinator.

`bench-storage gang --workers 9 --slots 2 --ranks 16 --tasks 20 --scan-side 50 --checkpoints 6 --fault pause`, three
alternating runs on 8 cores with a load average of 24 to 48:

| Variant | Pause to next checkpoint | Input | Restore | Slowest checkpoint |
|---|---|---|---|---|
| Both changes | 4.00, 3.75, 3.84 s | 0.29, 0.25, 0.19 s | 0.30, 0.19, 0.30 s | 0.86, 0.90, 0.72 s |
| Without suspects | 5.64, 5.71, 6.11 s | 1.22, 1.28, 1.25 s | 0.21, 1.10, 1.13 s | 1.20, 0.60, 0.79 s |
| With targets cached for 10 s | 4.76, 5.91, 3.95 s | 0.36, 0.28, 0.29 s | 0.35, 0.25, 0.24 s | 1.31, 1.63, 0.94 s |

## Decision

Both. The first saves about 1.9 s and the second about 0.5 s of the first checkpoint.

The fault suite found two more long waits, both with a worker that is cut from its peers but not from the coordinator:

| Wait | Before | Now |
|---|---|---|
| A task reads unreplicated output from that worker | 6 s | 3 s, because the failure starts the recomputation |
| A task on that worker writes replicated output | 60 s | 4 s in which no remote target answers |

The timeout for replicated blocks rose from 6 s to 10 s. Failing such a read gains little, because the next attempt
reads the same holders.

Two changes for slow first packets are reasoned and not measured. A read leaves a silent holder only once another is
connected; before, it exchanged one slow connection for a newer one. A stream writer connects to the replicas of its
spare segments when they are assigned.

## Remaining cost

A stream writer still needs its own timeout. At 333 MB/s, pausing one of 16 workers delayed acknowledgements by at
most 1.10 s and made the four writers lag by 0.29 s with the default 64 MiB in flight (one run, 32 cores).
