# Gangs that read an open stream

## Problem

A gang was launched only after its whole input existed. In the main job on 400 machines, 2.2 to 3.3 s passed between the end of the scan and the first
round, of which about 1.1 s were the launch and the first read. A solver that imports PyTorch lost 8 s. A reconstruction during the scan was impossible.
An earlier estimate (`scan-to-image.md`) gave preloading at most 0.2 s, because it counted only the read, and not the screening, decoding and planning that can follow it.

## The order of batches

| Option | Cost |
|---|---|
| The order in which tasks finish | The leader must store the order before it sends a batch: an etcd write for each, or an order that a failover can change |
| **The index of the segment or task** | A slow task delays the later batches. Nothing is stored, because the stream's manifest already has a durable order |

The second was chosen without building the first. The last batch decides when a loading gang can start, whatever the order.

## What a checkpoint must fix

The first design had one number, the consumed batches. That is wrong for a gang with a window, and for a solver that reads all frames again after a retry: its
state depends on batches that it has not consumed. A commit therefore has two positions. The program states what it never reads again. The engine adds what the root has
*received*, which no node can exceed, and fixes that. It is conservative by up to the lookahead, and needs no count from the ranks.

The fixed batches could be copied into the gang's record. With 1,600 tasks that would add 0.4 MB to each of three commits a second, and another reader of the
same stage would not be bound by it. Instead the task stage commits a prefix of itself, in pages of 64 tasks, so a commit writes only what is new.

Between commits nothing is stored. The fingerprint of a prefix is a sum over its batches, the root repeats it to a new leader, and the leader compares it with the results that
workers report. If the worker that ran a task is gone too, the attempt is fenced, although the replicas may exist. The simulator's check that every abort has a cause found this in 2 of 5,000
seeds, and now permits it. Recording each batch would remove the restart, at one etcd write for each batch.

## Slots

**Producers of a running gang.** Three forms were considered.

1. Further slots inside the gang's allocation. A slot on a worker that is no node of the gang can be lost without a fence, and a broken worker cannot be left.
2. Further ranks in the gang's reservation. These would need the ranks' GPUs and memory.
3. **A second reservation that is never ready.** It is served with its gang while that waits, and first once it runs. Repair, lending and failover are those of any reservation.

No placement prevents the loss of the last usable slot, so the gang is then preempted.

**Loading.** A reservation used to move onto whole workers as tasks ended. A loading attempt cannot move, so it chooses whole workers at once, and prefers those with the fewest tasks.
Its reservation may be incomplete, which is how it waits on its predecessor's slots. With consecutive scans the predecessor is usually still loading when the next job arrives. A plain reservation would then take a second set of
slots from other users' tasks, so the job waits for the predecessor to run instead.

The existing rule that one user's ready gang overtakes that user's reservation was widened for loading gangs: any ready gang of at least their priority may. A lower priority may not, because running gangs cannot yet be preempted, and a batch
of reprocessing would displace a live scan. [Lending](accounts-and-preemption.md) has since replaced that rule.

The grant of the slots waits for etcd. Sending it first would save one write, but a new leader could then lend slots on which ranks compute.

## Checks

- Simulator: 5,000 seeds with batched gangs gave no wrong result and no deadlock. In 250 seeds, nodes started to load 486 times, 169 were aborted while loading, and 7 attempts were preempted for their memory.
- Scheduler: 20,000 random histories, in which a gang's input depends on its own tasks and on its user's earlier jobs, all ended. The suite runs 2,000.
- A unit test found one defect: a node whose ranks all abstain from the position never dropped its manifests. The acknowledgement now carries the position.

## Measurements

One host with 100 workers and a gang of 400 ranks, 201 batches from a shuffle, three runs of each case. The host was overloaded by other work, so the times are upper bounds.

| Quantity | Result |
|---|---|
| From the last task's result to the allocation | The same step of the leader |
| From there until `wait_for_slots` returns, at a load average of 250 on 32 cores | Median rank 38 to 62 ms; last rank 0.33 to 0.61 s |
| Wire-up that loading moves before the seal | 0.5 to 1.0 s |
| CPU time of all workers during the scan: no gang yet; ranks that only wait for the slots; every rank waits for and reads every batch | 2.5 to 5.1 s; 3.8 to 4.2 s; 18 to 22 s |

So the tree costs about 65 µs for each node and batch, and a rank's wait and read about 0.2 ms. With an allreduce over all ranks after each batch, the gang fell 6 to 10 s behind on 10 cores. A solver should
let one rank of each node read, and use no collective for each batch. Nothing has been measured on separate machines.

## What remains

- The leader sends a message for each batch. At 160 batches a second and 400 nodes on one host, that projects to 4 cores. A minimum interval of 25 ms between messages before the seal would remove three quarters of them.
- The leader's plan visits every task of a job at each checkpoint, and its entries for segments and tasks last until the job ends. A stream of millions of segments needs both to be dropped with the consumed prefix.
- Every node gets every batch's manifest. A subtree could get only its partitions if the stage declared which node reads them.
