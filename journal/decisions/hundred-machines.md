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

## Result at fa78709b

106 gang machines with AVX-512 and a round trip of 2 ms ran both versions side by side. [The manual](../../docs/performance/machines.md#100-machines) has the times of all runs.

| Seconds in the third scan of fa78709b | Half of the machines | 90% | Last |
|---|---|---|---|
| The input is sealed and filtered, after the scan's end | | | about 0.5 |
| Screening ends, after that | 0.16 | 0.17 | 0.19 |
| The first round starts | 0.37 | 0.38 | 0.39 |
| The last round ends | 7.60 | 7.60 | 7.61 |
| The ranks have finished | 7.69 | 7.72 | 7.81 |
| The job has succeeded; the image is read 0.25 s later | | | 7.87 |

The frames took 4.0 s of each core, and the benchmark's limit was 7.3 to 9.7 s. That limit times FFTW on the client's machine, and varied from 7 to 18 s for the same scan, so it is
no bound. [The operation count](solver-kernel.md) gives 1.6 s. In the first scan, the gang's cores computed for 60% of its time, communicated for 2% and waited for 38%, and five machines got 33% to 54% of the CPU time that they requested.

1. **The scan takes 0.58 to 0.69 times the seconds of 9bbc7da**, and the goal is half. That release restarted once or twice for a straggler in each run. The first round starts after 0.7 to 0.9 s, and the image follows
   the last after 0.5 s. What remains is in the rounds: 7.2 s for 4.0 s of frames.
2. A lost machine adds 1.9 s, of which 1 s is detection. Ten cost no more than one. The leader's election makes its joint failure cost 4.4 s.
   Nineteen scans had 14 early fences and 14 injected cuts, so none was false.
   A slow link still costs a restart, because [its rounds are too slow for a report to take effect](detachment.md).
3. **Both hard scans work and miss their goals by far.**
   - `wide` needs 0.25 s a round, and its frames are 0.12 s of that. Few frames of a sparse scan have a second holder, so three starved machines each cost a restart of about 4 s. The client then reads 1.44 GB through one link for 9.7 s,
     and writes 3.8 GB on four cores for 14 s. Only a result that the workers write in parallel removes those 24 s.
   - `long` needs 4.5 s for a block that arrives in 3.3 s: 3.2 s of rounds, and 1.3 s for input, set-up and retirement, which do not overlap the rounds. So it fell behind by 93 s. The next block should load during the rounds.

My mistakes:

- The first injected kill hit the newest process of the solver's program, and aborted nothing. With a warm start that is probably the launcher of the filter tasks, and not a rank.
- Two runs were lost because I scheduled scans by the clock, and one had started late.
- I restarted a worker for the next experiment while `long` was still running at a lower rate, and released the machines before its repetition had ended. So that rate has no run without a fault.
