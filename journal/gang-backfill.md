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
