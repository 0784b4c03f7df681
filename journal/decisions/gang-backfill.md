# Backfilling gangs without run-time estimates

## Problem

The first blocked gang accumulates every freed slot, so it cannot starve. But a 2-rank gang then waits behind a 3,200-rank gang for
as long as that needs. Classic backfill solves this with users' run-time estimates, which Lockstep does not have. Tasks are no
problem: they borrow the accumulated slots and are evicted.

## Options

Later gangs may run on the accumulated slots, up to `backfill_fraction` of the blocked gang's size. Backfill stops once the blocked
gang lacks only their slots. A fraction of 0 is strict order.

`bench-backfill-policies --load L --backfill-fractions 0 0.05 0.25 1` replays the same five traces of 20 minutes on 1,400 workers in
virtual time. Queue times in seconds, 95th percentile / maximum:

| Load | Fraction | 1-8 ranks | 9-64 | 65-512 | 513-3,200 | Task jobs | Work repeated |
|---|---|---|---|---|---|---|---|
| 0.7 | 0 | 6.3 / 78 | 6.2 / 78 | 6.9 / 38 | 13.8 / 55 | 2.6 / 79 | 0.51% |
| 0.7 | 0.05 | 0.5 / 27 | 2.1 / 47 | 6.7 / 40 | 13.6 / 57 | 2.8 / 79 | 0.54% |
| 0.7 | 0.25 | 0.3 / 17 | 0.6 / 29 | 2.8 / 39 | 13.8 / 56 | 2.6 / 79 | 0.60% |
| 0.7 | 1 | 0.7 / 14 | 0.9 / 20 | 2.5 / 23 | 12.4 / 55 | 2.8 / 81 | 0.52% |
| 0.9 | 0 | 25.1 / 115 | 27.2 / 151 | 33.6 / 151 | 42.0 / 116 | 66 / 350 | 1.77% |
| 0.9 | 0.05 | 2.7 / 20 | 7.8 / 100 | 27.9 / 107 | 47.5 / 124 | 59 / 371 | 1.80% |
| 0.9 | 0.25 | 1.9 / 19 | 3.5 / 23 | 13.4 / 121 | 46.3 / 116 | 66 / 359 | 1.87% |
| 0.9 | 1 | 3.0 / 13 | 3.0 / 13 | 7.6 / 43 | 37.3 / 119 | 74 / 389 | 1.88% |

## Decision

The default is 1. The first default was 0.25, on the guess that more backfill must delay the largest gangs. It does not on these
traces, and 1 has the shortest worst wait in every smaller class. It costs task jobs about 10% at a load of 0.9, and the smallest
gangs up to a second at the 95th percentile.

The risk that remains is a backfilled gang that runs much longer than the work it was placed beside. The scheduler therefore never
backfills more than the cluster could spare if those gangs did not end.

## The scheduling figures of release 0.1.0

Three runs, with seeds 11 to 13. Tasks of 30 users arrive and depart so as to hold 70% of the slots. The scenarios displace them at
times: their mean share was 66% to 67%, and single samples ranged from 10% to 81%.

| Quantity | Median | Worst | Target |
|---|---|---|---|
| `cluster start` | 2.6 s | 3.2 s | |
| Leader's CPU at 363 to 385 task starts a second | 0.23 cores | 0.23 cores | under 0.5 at 400 |
| Leader's memory at that load | 55 MB | 55 MB | |
| Task starts a second, 112,000 empty tasks | 22,000 | 20,900 | 5,000 |
| Two gangs of 2,240 ranks and 2 s, submitted together: wait of the second | 2.7 s | 2.9 s | both finish, never partial |
| Wait of 3,200 ranks while 56-rank gangs of 5 s demand 45% of the slots | 5.6 s | 5.6 s | no starvation |
| One stopped rank of 3,200: until all ranks have exited | 2.8 s | 2.9 s | 3 s |
| The same, until the next attempt runs | 3.0 s | 3.0 s | |
| Leader killed: until a new job has finished | 4.3 s | 4.9 s | 10 s |

No run had an election or a lost worker without a fault, and the fault-free large gangs needed one attempt. Each failover kept all
jobs (about 450) and a running gang of 2,800 ranks. At 22,000 starts a second the leader uses 0.9 cores, which is its limit.

    lockstep bench schedule --seconds 45 --seed 14

One run on the same cluster without other load: 885 jobs, 72.6% utilization, 859 task starts and 63 evictions a second. The leader
used 0.40 cores and 87 MB.

| Queue time | Jobs | Median | 95th percentile | Maximum |
|---|---|---|---|---|
| Task jobs | 679 | 0.010 s | 0.81 s | 1.83 s |
| 1-8 ranks | 109 | 0.016 s | 0.36 s | 0.75 s |
| 9-64 ranks | 48 | 0.024 s | 0.42 s | 1.29 s |
| 65-512 ranks | 27 | 0.036 s | 1.28 s | 1.96 s |
| 513-3,200 ranks | 22 | 0.187 s | 1.45 s | 2.06 s |

The command's 30,000 empty tasks reach only 5,700 to 7,100 starts a second (four runs): on an idle cluster, up to 11,200 of them
each start a new executor process.
