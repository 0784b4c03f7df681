# The main job on 100 machines

## First questions

[Shared frames](shared-frames-on-machines.md) have run on 25 machines only. One host cannot answer these:

1. Do the speed table, the probe's tree and the handoffs still work with 100 nodes, where slow machines are often neighbours and the trees are a level deeper?
2. With a real network stack, what uses the CPU time that is not spent in frames?
3. Does a [fence timeout](early-fencing.md#the-fence-timeout) of 1.25 s abort gangs without a fault, on machines that their hosts starve?
4. Where does the time of a recovery go before the solver uses retained memory?

`facility --scale 0.25` needs 100 gang machines, and is the smallest size at which the fault targets are defined.

## Result at f279343

100 gang machines with AVX-512, a round trip of 2 ms and a background load of 69%. All runs of a seed and schedule gave the same bits, also after the faults. Seconds after the scan's end:

| Run | Scan to image | Last node has its frames | First round | Rounds | A round in ms: median, 90%, 99% | Cores in the rounds: ranks, kernel, withheld, idle |
|---|---|---|---|---|---|---|
| Seed 2001 | 11.2 | 2.0 | 2.4 | 8.2 | 22, 42, 108 | 51%, 13%, 6%, 28% |
| Seed 2002, three times | 9.8, 10.9, 11.5 | 1.5, 2.2 in the last two | 1.8, 2.5 | 8.6, 8.5 | 22, 42, 151; 22, 39, 180 | 49%, 13%, 7%, 29% |
| `--object-delay 2`, twice | 10.8, 12.5 | 1.2 in the first | 1.5 | 8.8 | 20, 38, 264 | 47%, 13%, 6%, 31% |
| `--probe-modes 3` | 28.6 | 1.5 | 2.1 | 25.7 | 68, 117, 341 | 59%, 10%, 6%, 23% |
| A rank is killed | 13.0 | | | | | |
| A worker and its ranks are paused | 13.8 | | | | | |

1. The mechanisms work, but **the cores wait again**: 29% of their time is idle, against 8% on 25 machines. The frames need 3.7 s of each core. Rounds above twice the median take 27% of the time.
   A longer object delay only moves the wait to the probe's sum.
2. My guess from 25 machines, that packing and merging are the next bottleneck, was wrong at this size. The ranks spend about 6% of the cores outside frames. Half of the kernel's share is the virtual network's tunnel.
   The profile had no symbols, because the archive strips the programs.
3. No gang was aborted in nine scans, although the worst machine of a scan lost 45% to 59% of its time. That is too few scans to change the default.
4. The killed rank was fenced after 32 ms and the paused worker after 1.14 s. The retry then spent 1.2 s on input and set-up.

## Second questions

The solver now [loads during the scan](warm-start.md), resumes from memory and has a live schedule, and a silent machine is fenced after 1 s. The goals for all of these are defined on 100 machines,
because they depend on round trips, on machines that their hosts starve, and on partitions between real kernels.

1. What is the ratio to 9bbc7da on one cluster, and how long are the steps before the first round and after the last?
2. What does each fault add, beside 9bbc7da? Does the early fence abort a gang without a fault?
3. Do `long` and `wide` work at their full size, and what limits them?
