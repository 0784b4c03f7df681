# The solver's recovery from memory

## Problem

On 92 machines with 22 ms rounds, a killed rank made a scan of 9.8 to 11.5 s take 13.0 s. From the launch of the retry to its first round, 1.29 s passed: 0.31 s in the engine's broadcast of the shared state, 0.72 s in reading,
screening and exchanging the frames, and 0.26 s in planning and restoring.

## What is retained

| Option | Outcome |
|---|---|
| The decoded frames, without a copy | The arrays list a node's own frames first, and those change when a share has no node. Borrowed frames are decoded later, into memory that would be sealed. Saves 28 ms |
| **A copy of the compressed records, and of the layout** | Chosen. It is a tenth of the size, is what a new node needs anyway, and leaves the input free to change its buffers |

The layout is on every node, and includes the region's tile counts, so the resumed set-up has one collective: an allreduce of who has which share.
The rejections and excluded pixels are output records of the set-up, so the checkpoint has them. That is why a retry without a checkpoint reads the input again.

`restored_round` restores the output. If it were called before the decision to read the input, the set-up's records would be there twice.

## A lost share

| Option | Outcome |
|---|---|
| The balancer and the sums know absent nodes | Not needed: the retry removes the share from its groups, and divides those of which it was the home. Neighbours then have up to a sixth more |
| A new node gets the frames before the rounds | Everybody waits for 20 MB, which took 0.19 s on machines |
| It gets them frame by frame during the rounds | Needs a state for each frame in the queue, the checkpoints and the positions |
| **It waits for its frames, and starts late as a follower** | Chosen. The sums that it misses wait in its inbox, and a follower's round takes only a few ms. The holders only queue messages |

Shares keep their numbers through all attempts, so faults do not use up the holders, and a worker that returns has a valid share or takes a vacant one.

## The rest of the retry

Times on 92 to 100 machines, from the retry's launch. Each column is one run. The last three had rounds of 30 to 40 ms and machines with 23% to 35% of their CPU time, and the last one is from another cluster.

| Ends, in ms, on the median node; on the last | Before, killed rank | Killed rank | Stopped machine | The same, with known speeds |
|---|---|---|---|---|
| The engine's broadcasts | 179; 311 | 80; 168 | 77; 112 | 59; 101 |
| The nodes know each other's shares | | 174; 197 | 128; 145 | 113; 129 |
| Frames are decoded | 813; 1,031 | 208; 432 | 161; 319, and 504 on a new node | 144; 282 |
| The checkpoint is restored | 1,117; 1,216 | 593; 683 | 461; 572 | 375; 410 |
| The first round starts | 1,294 | 724 | 549 | 448 |

In the last run, the scan took 13.6 s against 10.8 s in one without a fault. The timeline shows 1.5 s of that: 1 s until the fence and 0.5 s until the first round. The rest is the repeated rounds and the variation between scans.

's state left the shared state.** The engine broadcast its 2.6 MB before the function could start. It is now an array, which one node reads and a dense sum distributes, while another rank restores the object.
  That sum does not wait for a joining node.
- **A retry knew no speeds.** Every step above waited for a starved machine, and the first rounds of the killed rank's retry took 70 ms. The checkpoint now has the speeds, and the balancer applies them before the first round.
- **Decoding preceded the restore**, which then waited up to 0.13 s for machines that were slow, but not slow enough to follow. Now the other ranks decode while two restore.
- Keeping each node's own copy of the probe's state would save the sum, but costs every node 2.6 MB of copies at every checkpoint.

## Result at fa78709b

`facility --scale 0.25` on 100 machines took 8.3 to 8.6 s without a fault, and 9bbc7da 12.6 to 14.3 s, with restarts for stragglers. Each row is one run of each version, and all had the same bits.

| Fault | Now | 9bbc7da | From the retry's launch to its first round, on the median node |
|---|---|---|---|
| One machine is cut off | 10.45 s | 15.7 s | 0.36 s |
| Ten are cut off; six spares join and the gang shrinks to 96 | 10.56 s | 13.9 s | 0.35 s |

The run that was meant to kill a rank had only one attempt, so that fault and repeated cuts remain to be timed.

## Random faults

On 8 machines in network namespaces, 36 reconstructions with random schedules, modes, checkpoint intervals and rank counts had killed ranks, killed workers that returned without memory, and nodes that were
paused again and again. Many faults hit a retry before its first checkpoint. All had the bits and frame counts of a run on one rank, and the cross-checks reported nothing. The mechanism's author wrote the script, so it is no independent test.

## What stands in the way

- The rounds since the acknowledged checkpoint: five on average, three until it is saved, and its commit.
- Launch, two broadcasts and an allreduce over new connections take 0.35 s, and each waits for the slowest machine.
- A frame of a gang on one machine has one holder, so a lost worker there costs the whole input. The new node could read only its own frames, if the screening's result were part of the layout.
