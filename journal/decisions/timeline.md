# Where a gang's timeline is kept

## Problem

The solver's report has sums of waits on one node. They cannot show which node delayed a round, and users' gangs had no such figures.

## Options

Only the last was built.

| Option | Consequence |
|---|---|
| Ranks write files | No shared file system exists, so users would collect files from 400 machines |
| Rank 0 gathers the spans at the end | It delays the commit, and an aborted attempt leaves nothing |
| A dataset in the block store | It needs a commit and a retention rule, and aborted attempts cannot commit |
| Batches to the leader once a second, like progress reports | Volatile, but available during the job and after a failure |

Recording is always on, because a slow run is usually noticed afterwards. To keep the leader's work proportional to nodes, only
each node's first rank records, and the leader stores batches without decoding them. A span has about 9 bytes by its encoding, so 400
nodes with 10 spans in a round of 22 ms are projected to send 1.6 MB a second. The cost to a scan has not been measured.

Two readings of the precise clock would be a large part of a barrier within a node. Once a rank reaches its limit of spans for
the second, its collectives read only `CLOCK_MONOTONIC_COARSE`.

The log store was not reused. At its limit it shortens the largest log, which would be the newest scan's timeline.

The exported files have been analysed with scripts (`frame-offloading.md`), but not opened in Perfetto: neither Debian nor conda-forge offered its trace
processor. The test machines' clocks differ by more than a round, so those analyses align the nodes by round instead of by time.
