# What the correctness fixes cost

Commit 9997787 against the fixes, alternating on one virtual machine with 32 cores.

| Quantity | 9997787 | With the fixes | Commit and runs |
|---|---|---|---|
| `bench scan --preset host`, scan end to image; the third run destroys a worker | 36.6, 28.6, 33.2 s | 32.1, 29.9, 32.6 s | 375a48b, three |
| Its peak memory | 14.5 to 15.6 GB | 15.9 to 16.8 GB | f0eea0e, three |
| Its `drain` phase | 0.03 s | 0.12 to 0.24 s | f0eea0e, three |
| `bench ingest` with 5 GB/s offered on one socket | 2.7 to 3.2 GB/s | 2.8 to 2.9 GB/s | 375a48b, three |
| Starts of empty tasks at 1,400 workers | 24,300 a second | 20,500 a second | f0eea0e, one |
| Leader killed, until a new job has finished | 3.8 s | 4.3 s | f0eea0e, one |

The first scan at 375a48b failed: its sender fell 0.5 s behind and dropped about 200 frames while the machine waited for its host's CPUs. We did not prove that
this was the cause. The other five scans with the fixes passed, with the image hashes of 9997787.

## After the confirmation of etcd writes

`lockstep bench scan --preset host --seed 411 --kill-round 164`, which destroys a worker, three times for each commit, alternating on a virtual machine with 32 cores.

| Quantity | 9997787 | 738455f |
|---|---|---|
| Scan end to image | 43.4, 43.3, 34.6 s | 55.5, 43.8, 41.9 s |
| Wire-up | 0.8, 0.6, 0.6 s | 6.5, 0.6, 2.4 s |
| Peak memory | 15.4 to 15.6 GB | 16.9 to 17.1 GB |
| Wait for the host's CPUs, of about 1,200 s of CPU time | 220, 210, 98 s | 264, 183, 153 s |

No run lost a frame, and all have one image hash. One wire-up exceeded the 5 s of the brief. The machine was short of CPUs in every run, and we have not shown that this was the cause.

In `benchmarks/scheduling/run_scenarios 1400 1`, from 272e9be to 738455f, three runs each: a task's median queue time rose from 4 ms to between 7 and 9 ms, and a failover
from between 4.1 and 4.5 s to between 4.3 and 4.7 s. Starts of empty tasks were 20,000 to 22,600 a second before, and 17,300 to 21,400 after.

## After the scheduler's state was stored

The same command, three times for each commit, alternating. The machine waited for its host's CPUs for at most 6 s in each run.

| Quantity | 9997787 | db2ac5b |
|---|---|---|
| Scan end to image | 30.4, 28.9, 28.6 s | 30.8, 30.7, 30.2 s |
| Wire-up | 0.45, 0.47, 0.49 s | 0.37, 0.37, 0.36 s |
| Peak memory | 15.3 to 15.5 GB | 16.8 GB |
| Work that other users' tasks lost to evictions | 0 | 132 to 168 task-seconds |

No run lost a frame, and all have one image hash. Five such runs of 3c2677f had wire-ups of 0.34 to 0.49 s, so the one of 6.5 s did not recur on a quiet host.

The checks of the position scale added 13 and 16 s in two runs of a correct scan with `--probe`: 400 frames of 256 x 256 pixels with position errors of 0.4 pixels, on four ranks of a busy host. Without them it took 8.4 s.

## At c297f7e

The scan with a destroyed worker took 32.4, 30.9 and 31.0 s, against 31.0, 29.7 and 30.2 s for 9997787. Wire-up took at most 0.53 s, no frame was lost, and the images were equal.

In the scheduling scenarios, three runs each, starts of empty tasks were 17,500 to 18,700 a second at 3c2677f and 16,000 to 18,200 at c297f7e. All eight scenarios passed.
Our timeout ended each run before the trace that follows them had reported.
