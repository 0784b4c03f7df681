# What running the scan on separate machines showed

`docs/performance/machines.md` lists every run at full size.

## A destroyed machine damaged the next scan

In a rehearsal on 11 machines, a machine with a receiver was destroyed during the rounds. That scan was correct. The next one,
19 s later, was stored without its start message and gave no image; the one after it was correct again.

A destroyed machine sends no reset. The detector's PUSH socket keeps the idle connection and gives it its share of the next
series, until its buffers are full. Tests on one host never showed this, because the kernel closes a killed process's sockets. It
probably also explains the full-size run that lacked 18 frames, which followed a destroyed machine too, and which we had
attributed to a stalled connection. Idle receivers now send ZMTP heartbeats with a time to live of 6 s, so that the detector's end
closes the connection. The same rehearsal then passed, with the same machine destroyed.

## Four defective machines among 404

In the run of 85d65bd, four machines kept their connection to the coordinator, but often could not reach a new peer within 8 to
10 s. The network's own status named the same four. The three scans had 15 aborted attempts:

| Reason | Attempts |
|---|---|
| A link between two workers of the gang, always with a defective end | 5 |
| A block's holder had not answered for 10 s | 9 |
| The machine that we destroyed | 1 |

No result was wrong, but the cold scan lost 20.6 s and the warm one 9.3 s. The third lost 23 s before its first round. When a healthy
machine was destroyed at round 84, 399 healthy ones remained for a gang of 400, and three more attempts failed before we had to
stop the cluster. The rehearsals could not show this, because the network opens links on demand only above 256 machines.

- **The scheduler forgot the machines.** It avoided both ends of a failed link for 30 s, which is shorter than a scan, so each job found
  the same machines again at 8 s or more apiece. A worker that is an end of a second failed link while it is suspect is now avoided
  for 10 minutes. That has a unit test and has not run at full size. It does not help with a machine that fails once per scan.
- **Healthy machines used up the spares.** A failed link implicates its healthy end too, and there were only four spares. The weights
  separate the two ends only after a second failure.
- **Five attempts failed within 2.5 s of their start with a timeout of 10 s,** because a worker counts a holder's silence across attempts.
  That identifies a defective machine sooner, but each counts toward the limit of 20 infrastructure failures.

Not built: testing the links of a reserved gang during the scan, which would move this search before the scan's end.

## The rounds

In the warm scan, the 300 rounds took 26.1 s. The mean machine computed frames for 7.7 s and the slowest for 12.1 s; the sum of
each round's slowest machine was 14.8 s. The other 11 s, or 38 ms a round, are communication. The first cluster had taken 27.3 s.

## Every full-size run of release 0.1.0

    benchmarks/scan/facility scan DIRECTORY --seed 21 --host-cores 4 --host-network 165

The script also starts the nodes and senders from lists of hosts. 404 four-core machines hold the gang, the receivers and the
replicas; 24 eight-core machines hold 3 coordinators, 21 senders and 996 background workers. [Scan to image](../docs/performance/scan.md) defines the
metric and the checks. These are all runs at full size, in order, with region allreduce. The limit is 90 s and the goal 45 s.

| Commit | Receivers per sender | Machine destroyed | Time | Outcome |
|---|---|---|---|---|
| 4585b54 | 4 | | 31.4 s | Passed |
| | 4 | | 30.1 s, 30.4 s | **Failed**: the senders dropped 429 and 1,661 frames |
| | 4 | Round 108 | 34.3 s | Passed |
| | 8 | | 31.9 s, 29.3 s, 31.0 s | Passed |
| | 8 | Round 142, round 172 | 34.2 s, 35.5 s | Passed |
| | 8 | Round 71, leaving no spare | 58.5 s | **Failed**: 18 sent frames were reported as missing |
| 85d65bd | 8, the default | | 52.8 s, cold | Passed; 20.6 s went to 4 aborted attempts |
| | | | 41.2 s, warm | Passed; 9.3 s went to 1 aborted attempt |
| | | Round 84 | **Unfinished** after 66 s | Stopped with the cluster, after 10 aborted attempts |

The cluster of 85d65bd had four defective machines, which reached the coordinator but often no new peer within 8 s. That is as
many as it had spares, so after one more machine was destroyed, every gang contained a defective one. The two finished scans
lost no frame, sent none more than 9 ms late, and gave the same bits. Their successful attempts and the phases outside them took
32 s each, of which the slowest machine computed for 12 s. The background load held 69% to 70% of the slots.

At 4585b54, `lockstep bench wire-up --ranks 3200 --repeats 5` gave a median of 0.19 s on the 404 machines without background
load, and 0.77 s for the first run, which distributes the program. With `--scale`, one scan took 18.0 s on 25 gang machines and
one 22.8 s on 100.

## Gateways, worker health and pipelined rounds

`docs/performance/machines.md` has the final figures. These runs came before them.

### 25 machines, commit 7de8e2a: two defects that no test on one host had shown

Without a fault, and still with the old rounds, the scan took 14.5 and 13.0 s. Of seven scans with a fault, four gave no image.

- **A retry with fewer ranks read the wrong tiles.** A checkpoint's tile keys follow one key per rank, and the reader used its own rank
  count. The image was 899 pixels wide, so an edge tile had another size and the restore failed. With a side that is a multiple of the tile
  size, the image would have been silently wrong. The only test of the minimum rank count saved no array. The header now has the rank count.
- **Healthy machines were degraded and replaced.** Rates from storage transfers were taken for link tests, and ordinary retransmissions for
  loss. Gangs then shrank to avoid those machines, which exposed the first defect. `worker-health.md` has the new rules.

### 100 machines, commit 380e831, one run each

| Setting | Total | Input | Mean, slowest machine's frames | Wait for the object, the probe |
|---|---|---|---|---|
| Default | 13.05 | 1.36 | 5.93, 8.50 | 2.07, 1.18 |
| `--object-delay 2` | 11.63 | 0.96 | 6.12, 8.17 | 1.34, 2.36 |
| No checkpoints | 11.43 | 0.96 | 5.76, 7.88 | 3.03, 0.65 |
| Synchronous | 21.70 | | | |

A delay of 2 misses the Siemens star's limit, so it is not the default. The synchronous run restarted twice to replace stragglers although no
fault was injected, once for "50.0%" loss. We infer that each link had lost one of two probes; a link now needs five packets to count.
No run on separate machines has restarted without a fault since (11 scans).

Shares from a 30 ms calibration left the slowest machine at 1.4 times the mean. Dividing the frames again during the rounds (3549735, another
cluster) gave 1.2 to 1.35, and cost 0.6 to 0.9 s. No run compares it alone, and it may not pay.

### Why 404 machines take 14.6 s and not 12 s

| Seconds | Measured | Budget |
|---|---|---|
| Frames of the mean machine | 5.8 | 6.5 |
| The rest of the rounds: slower machines, communication, checkpoints | 4.3 | 4 |
| Outside the rounds, with 0.96 s for dividing the frames again | 4.5 | 1.5 |

The miss is almost wholly outside the rounds. Not yet tried: merging the roughly 14 serial collectives of the set-up, fetching frames during the
scan, a higher threshold for dividing the frames again, and a smaller result (its read takes 0.9 s). Within the rounds, the first node still waits
2.4 s for the probe's sum. A destroyed machine added 6.6 s: 2.5 s to detect it, and 3 s to repeat the launch, the input and the set-up.
