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
replicas; 24 eight-core machines hold 3 coordinators, 21 senders and 996 background workers. [Scan to image](../../docs/performance/scan.md) defines the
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

### The runs of commit 3549735

    benchmarks/scan/facility scan DIRECTORY --seed 304 --host-cores 4 --host-network 165

The script also starts the nodes and senders from lists of hosts. 404 four-core machines hold the gang and the replicas; 24 eight-core
machines hold 3 coordinators, 8 senders with their gateways, and 996 background workers. [Scan to image](../../docs/performance/scan.md) defines the
metric and the checks, and has the phases. These are all runs of commit 3549735 at full size, in order, on one cluster. 1,600 of the
3,200 ranks, one per core, process frames.

| Run | Seconds | Goal | `image_error` |
|---|---|---|---|
| Pipelined rounds, first scan of the cluster | 15.1 | 12 | 0.0303 |
| The next two | 14.6, 15.2 | 12 | The same bits |
| `--update-mode synchronous` | 24.7 | 18 | 0.0364 |
| A machine destroyed as the scan began; it may have been a spare | 15.9 | 1 more | The same bits as the first |
| A machine of the gang destroyed after round 110 | 21.7 | 5 more | The same bits as the first |

No run lost a frame or aborted an attempt without a fault. The mean machine processes frames for 5.8 s and the slowest for 7.5 to 8.4 s;
4.5 to 6.0 s are outside the rounds.
Machines that reach only some of their peers were not measured at this size.

At 4585b54, `lockstep bench wire-up --ranks 3200 --repeats 5` gave a median of 0.19 s on the 404 machines without background
load, and 0.77 s for the first run, which distributes the program.

### Its variants and faults on 100 machines

`--scale 0.25 --background-load 0.69` on 106 gang machines. Each figure is one run. The runs with a fault add `--external-fault
--minimum-ranks 720`; each lost no frame and gave the bits of the run without.

| Commit, seed | Case | Seconds |
|---|---|---|
| 3549735, 303 | No fault | 13.5 (first scan), 11.6, 11.7 |
| | `--variant spiral`; `--variant wide-probe` | 11.4; 11.6 |
| 380e831, 302 | No fault | 13.5 (first scan), 13.1 |
| | One link limited to 50 Mbit/s about 6 s before the scan's end | 11.9, in one attempt |
| | The same during the rounds | 14.2; the machine was replaced |
| | 5% packet loss on one machine during the rounds | 17.1; the machine was degraded but not replaced |
| | Eight machines with consecutive IDs cut off during the rounds | 18.7, which misses the goal of 5 s more |

## Border frames, a shorter set-up, and a noisy cluster

`docs/performance/machines.md` has the figures of commit 5868be3.

### What gained

| Comparison, on one cluster each | Before, s | After, s |
|---|---|---|
| 100 machines: border frames, overlapped set-up and the kernel's change together (e464229, 95e551c) | 13.3, 12.7 | 10.6, 10.0 |
| 40 machines, alternating: offloading alone | 8.2, 8.5, 9.0 | 8.7, 7.9, 8.7 |
| 40 machines, alternating: interleaved halves instead of the delayed sum | 8.7, 7.9, 8.7 | 12.6, 12.0, 15.9 |

From the 10.0 s on 100 machines we expected about 12 to 13 s on 400. That was wrong: the runs took 14.4, 18.9 and 16.4 s, and 3549735 had taken
14.6 to 15.2 s. The two commits ran on different clusters, so we cannot separate the code from the machines. Synchronous rounds fell from 24.7 to 15.0 s.

### Why 404 machines still miss 12 s

| Seconds | First scan | Synchronous scan | Budget |
|---|---|---|---|
| Frames of the mean machine | 6.1 | 5.5 | 6.5 |
| Excess of each round's slowest machine | 3.1 | 2.4 | 1.5 |
| The rest of the rounds | 1.3 | 4.5 | 2.5 |
| Outside the rounds | 4.0 | 2.6 | 1.5 |

- **Intermittently slow machines.** The leader degraded 12 machines for their processors in five minutes. Other programs left them 38% to 56% of
  their CPU time, or their ranks took 2.5 to 5.4 times the median. We infer contention on their hosts. Border frames can move about 40% of a node's work, which covers a
  factor of 1.7. The synchronous scan fell into a quiet period: its slowest machine computed for 6.0 s, against 7.1 to 7.8 s in the others without a fault.
- **A slow machine was released after 25 s and used again.** Worker 10 caused the restart of the second scan, passed its test, and caused that of the third.
- **Replacing it did not pay.** A restart repeats 1.6 to 1.8 s of wire-up, input and set-up, and the new attempts had other slow machines. The two scans that
  kept a machine at 2.9 and 3.8 times the median took 14.4 and 14.5 s. Two runs of each kind are weak evidence.
- **Leaving out every known slow machine may pay.** The last scan had `--minimum-ranks` and ran on 393 machines. It took 17.1 s including a destroyed machine,
  against 21.7 s for the scan before it, whose retry contained slow machines.
- **Outside the rounds,** the read takes 0.8 s, and input and set-up 1.3 to 2.1 s. On 100 machines, half of the latter were stalls of 200 ms in the network's
  tunnel (`scan-tail.md`).

To try next: a longer exclusion for a machine that was slow during the rounds, a replacement rule that knows how many other machines are slow, a smaller result, and frames
fetched during the scan. The reports and the timeline of this cluster exceeded the limit of the copy from it and were lost; only their printed summaries remain.

### Faults on 25 machines before the second failure detection

At d7e0ec8, 15 scans with a fault took 8.6 to 9.5 s if it began early and 8.6 to 12.5 s if it began late. Three healthy spares were degraded for 0.8% to 4% of "loss" when their
links were first tested, and one was then replaced as a straggler. A later experiment showed that nearly all TCP retransmissions on this network are spurious. Loss is now counted only on probes.

### Gateways

The first run on the gateway's own machine dropped 64% of the frames without any fault. Plain TCP between the sender's machine and a gateway machine carried only 36 MB/s, so the published runs send
bitshuffle-LZ4. With all disks full, workers were quarantined because their tasks could not store output on other workers; a shared lack of space now blames no worker.

### Continuous operation

1. At equal priority, the first scan had 768 of its 800 slots 100 s after its end, and we stopped it. The background load shared the gang's 106 machines, and a
   reservation waits for running tasks of its own priority. `facility scan` does not show this, because its background load has separate workers.
2. With `--priority 1` at eea20d1, 29 scans took 9.7 to 18.5 s, through packet loss, a destroyed machine, busy loops, a link of 50 Mbit/s, and cuts of the controller, one machine and eight
   neighbours. We stopped the cluster before the last scan and the report, so the frames and images of that run were not checked.
3. The published run had other faults. Its worst scan lost 16.2 s in an attempt that never reached a checkpoint: a link fell to 20 Mbit/s about 2 s before the scan's end,
   too late for the reservation's tests. We have not found out why its replacement took so long. The single-fault runs began 6 s before the end or at least 4 s after it, and so missed this interval.
