# The solver starts during the scan

## Problem

On 400 machines the first round began 2.2 to 3.3 s after the scan, and on 100 after 1.5 to 2.5 s. The ranks were launched then, read their frames, screened them, divided them, sent four copies
of each, decoded them and opened their connections. [Open streams](open-streams.md) gave the engine a `loading` state. This entry describes how the solver uses it, and replaces
[prepared-connections.md](prepared-connections.md) except for the client's connections.

## Who holds a frame

| Option | Outcome |
|---|---|
| One partition for each node | The job is planned before the scheduler has chosen the nodes, and a retry can have others |
| The owner reads a frame and forwards it to the other holders | It spreads the filter workers' traffic, but needs a protocol between nodes for each batch. Not built |
| **Partitions stay small tiles. Each node reads those with a frame that it holds, and drops their other frames** | About a third more bytes by arithmetic, and no message between nodes. Chosen |

Rank 0 alone reads the planned positions and runs `plan_holders`. The layout is broadcast. After the screening, a bitmap of the used frames (19 KB) gives every node the same groups and item IDs, and
the excluded pixels are applied to the decoded frames. No node has more frames than planned, so the layout is kept while 90% of the planned frames are used. Otherwise the earlier exchange divides them again.

Late positions used to need a second task for each segment, which ran after the scan. Now the frames go to the gang without positions, and one task converts the positions. A frame that gets none is
subtracted from the typical frame's integer sums, so the bits equal those of a file.

## What follows the seal

The screening compares each frame with the typical frame of the whole scan, so its decisions cannot be made early. Its cost can.

| Option | Outcome |
|---|---|
| Decode each frame again, on all ranks | Built first. 65 to 100 ms for 375 frames on one core, and 35 ms to copy the records to shared memory |
| A vectorized pass over the decoded pixels | A second implementation of the measurement, and frames with late positions are not decoded yet. Not built |
| **A digest of each frame: sums over cells of 4 x 4 pixels, the invalid pixels and the brightest ones** | The beam's area consists of such cells, so the measurement follows exactly. 8 ms, including the typical frame's analysis |

My first digest had each cell's maximum instead of the brightest pixels. A unit test with a narrow beam showed that the typical intensity changes by more than the spike contrast within one cell, so every frame would have been
decoded again. A frame still is if it may have a spike, or if the scan has a defective pixel that no mask covers.

Only a node's first rank reads. It uses threads for a backlog, as with a stored scan, so the other ranks sleep until the end.

`pinned --scale 0.32` on a shared host, 8 one-core nodes, single runs, in ms after the scan:

| Version | Slots | Screened | First round |
|---|---|---|---|
| Frames read and decoded during the scan | 112 | 357 | 469 |
| Also digests, records in shared memory at once, and early links | 44 | 69 | 149 |

## What the first run on machines showed

On 100 machines, of which 16% were starved, the second version still needed 2.4 and 3.1 s. A raster sends the whole data rate, four times, to the nodes of the current rows: each must read 25 MB from 35 batches within 2 s.
I had counted a read as two round trips. It took 20 ms on a healthy machine and 100 ms on a starved one, and the reads were sequential, so the last rows' nodes finished up to 2.2 s late. Up to 15 reads are now in flight.

With that, three scans on another cluster of 100 machines reached the first round after 0.69, 0.72 and 0.94 s; the last had three probe modes. Each step waits for the slowest machine:

| Step | ms, one mode |
|---|---|
| Until the gang has its slots | 70 to 120 |
| The last reads, and the typical frame's sum | 160 to 370 |
| The distribution of the frames' totals | 30 to 35 |
| Used frames, totals and extents | 30 to 35 |
| Shares, statistics and the region's plan | 90 to 95 |
| Arrays, the copy for retained memory, the first weights and their maximum | 120 to 240 |

In the second step all nodes of the last rows waited 140 ms for one read. I attribute it to the last full segment, which ended 180 ms before the scan: its output is read about five times over, and it holds back the
batches after it. The tail's segments now end 700, 385, 210, 115 and 65 ms before the scan. That is not measured by itself.

Three later scans with those segments, on a third cluster, reached the first round after 0.71, 0.88 and 0.88 s, against 0.89 to 1.43 s for 9bbc7da. The gang had its slots after 0.14, 0.31 and 0.49 s, and the seal was as
slow for both versions there. The last reads and the first sum took 50 to 130 ms. The slowest node's copy for retained memory took 90 to 130 ms, and is now the largest single part.

From the last round to the image these scans took 0.57 and 0.63 s with one mode: 0.1 s for the final error and the checks, 0.19 and 0.27 s until the output was replicated and committed, and 0.26 s for the client's read of 16 MB. The check of the probe's
curvature held all nodes for 35 ms, and 15 to 20 ms once it measured each ray only once.

## 3,200 loading ranks on one host

`host` on a quiet 32-core host, in three alternating runs with equal bits. The second version also has the other changes of that period.

| | Before | With loading |
|---|---|---|
| To the first round, s | 2.04, 1.28, 1.28 | 0.76, 0.80, 0.74 |
| Scan to image, s | 31.2, 31.5, 31.8 | 31.2, 31.5, 31.9 |
| The leader's CPU time in the whole run, s | 21, 23, 22 | 23, 24, 24 |

The rounds took the gain back, and I have not found why. The leader sends at most one message for each batch, to one worker, and `facility` has about 20 batches a second. I therefore did not coalesce them.

## Starved machines

The first speed reports take effect in round 6. An idle machine cannot time itself, because a starved one runs a short burst at full speed. Its stolen time still shows it. Five scans on 100 machines, in which 36 machines lost
over half of their time in the first second of the rounds:

| Predictor: stolen time above half of the requested time | Correlation | Of the 36 | Others |
|---|---|---|---|
| In the last 3 s of the scan, while idle | 0.70 to 0.84 | 31 | 28 |
| In the 0.6 s before the first round | 0.89 to 0.93 | 35 | 32 |

The solver uses the last 1.5 to 3 s before the end of the screening, and gives the balancer a first report from it. A wrong guess withholds one machine's share for a few rounds. It does nothing on bare metal, or with late positions.

## Memory

The pixel type and the compressed sizes are unknown when the buffers must be allocated, so a node reserves 9 bytes for each held pixel and writes about 2.2. Node buffers count against the machine's memory even where they are never written.
A scan whose reservation does not fit is therefore exchanged after its end. Borrowed frames are decoded while a node is idle, because a first use in the rounds cost four frames' time and set off further handoffs.

## What stands in the way

- Five sums over all nodes and one between neighbours follow the seal. Every node has all planned positions and the bitmap, so it could compute the region's plan itself, if the frame statistics no longer preceded the retained copy.
- The retained copy of the records takes 22 ms on one core, and up to 109 ms on a starved machine. The records' own buffer could be retained instead, if workers counted only the pages that a buffer uses.
- The gang waits for a slow node's borrowed frames too. It could leave those groups instead.
- A node connects to a filter's worker when it first reads from it. Above 256 test machines a first packet can take seconds, which has not been measured with this code.
- Without a known beam centre, the filter waits for the whole scan.
- At full size the client alone needs 0.39 s for 64 MB, so 0.6 s to the image needs a read that overlaps the replication and the commit.
- A queued scan of a pipeline still waits for the seal of its probe stream. That no longer starts the gang, but it holds back the slots for `concurrent_scans`, which the scheduler does not know.

## Two unexplained test failures

Each occurred once in a full suite on a busy host, and both tests now print the state that was missing.

- A streamed scan with cropped frames and a given beam centre gave another image than its file. 309 repeats passed, some on starved cores, and ThreadSanitizer found no race in the loader's and the screening's threads. Frames lost in a pause of the gateway would explain it.
- A second scan did not pass one whose frames were deleted, and no gang ended for 120 s. 24 repeats passed. The pipeline recognizes an unreadable scan by its job's wait reason, which has only one stage's; a loading gang's reason may hide it.

## Not built: versions that refer to blocks

A later version of a scan copies the previous version's frames through the controller. Two forms would avoid that.

| Form | Obstacle |
|---|---|
| The catalog appends a sealed stream's parts to an open one | A block's writer is its dataset. The verification after a restore and the adoption of a compaction's index assume that, so this needs its own fault tests |
| A version stores only its late frames, and readers follow the chain | A task stage reads one stream, so the solver, the beam search, the export and the archive would each need several inputs, and the stored scan a new format version |
