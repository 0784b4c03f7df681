# Reusing a gang's input after an abort

## Problem

An abort kills every rank, so each attempt fetched all input again: 0.3 to 0.4 s for the `host` scan, and 0.5 to 0.7 s
on 400 machines, once 5 s on a slow network. Only one worker's share had been lost.

## Options

Compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| Keep the ranks alive | A retry would inherit the state of a failed attempt |
| Store fetched sections as local blocks | Every job would pay disk writes for a rare retry |
| Cache sections by block and offset | It would also serve changed partitioning, but needs a copy into each new page and an eviction policy |
| Keep the memory files that the ranks were given | It serves only identical requests |

The memory files cost one descriptor each and no copy. A cache belongs to a job, a stage and the list of input blocks.
Blocks are immutable, so input that was recomputed before the first commit has other identifiers and misses. A full
cache admits nothing more: with least-recently-used eviction, a sequential reader of a larger input would never hit.

The price is that up to 64 MiB for each rank stays in memory during the whole attempt.

## Placement

The scheduler kept each survivor at its previous *index*. If two partly free workers replaced one, the second went to the
end of the list, and every rank range after the first shifted. Both now take the lost worker's position. Ranges still
shift if a survivor's rank count changes, as when a half-used worker takes over some lost ranks; requests that a worker
has served before still hit unless its own count changed.

The checkpoint is always read from its replicas, because each attempt restores a different one.
