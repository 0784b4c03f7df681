# Independent test of the upgrade, open streams, retained memory, the round loop and warm templates

All runs used local clusters on 12 cores, through the command line and Python.

## Upgrade from 9bbc7da

| Case | Runs | Result |
|---|---|---|
| The changelog's steps, with a stored scan, its result, a dataset of objects, an open stream and a job that reads it | 2 | All whole. The exported frames and the image are equal |
| Python gangs with a checkpoint that follow the two rules | 4 | Resumed at round 7 with the expected output |
| A Python gang with a header, in which only rank 0 restores | 1 | The job fails after the upgrade, although it resumes within either release. The old checkpoint lacks the runtime's annotation |
| The same with the header under a condition, or a conditional header after the restore | 2 each | The header is repeated without an error, as it is within 9bbc7da |
| A series only in the spool | 9 | Solved, with all 64 frames |
| The same, before `pipeline start` has returned | 8 | 7 [fail, and stay stored](../bugs/pipeline/options-digest-changes-with-release.md) |
| Two scans whose jobs are queued, against the changelog's first step | 1 | Both fail with the protocol error and are not submitted again. `reconstruct` gives the expected image |

## Open streams and retained memory

Three writers fed a nondeterministic task stage and a gang of 7 ranks, on 6 workers with 3 coordinators. The gang ran with and without a shuffle, without collectives, or loading with a retained array for each batch.
The faults were kills and 4 s pauses of ranks, workers and the leader, a worker killed together with the leader, and one wiped disk in each run.

In 7 runs with 165 faults, 122 attempts and 361,458 records, each record and header appeared once, in its writer's order. States and output derived from one version of each batch,
no attempt restored less than an acknowledged round, and no retained array differed from its batch.

Twelve further jobs were right. They covered an empty stream, ranks that return before the seal, 2,500 batches with a lagging rank or read backwards, a checkpoint every 1,200 batches, a kill after the last batch,
a retained array of 160 MB in each rank, and three kills of all workers and the coordinator. No worker had a memory file left after its jobs.

## iterate_rounds

Of 13 kinds of state, 7 [gave a wrong result after a retry](../bugs/python/round-loop-state.md). Four are fixed, one is refused, and two are open.
Random generators, containers, masked and sparse arrays, retained arrays and a PyTorch model with its optimizer and scheduler were right.

## Warm templates

In 10 jobs, forked and newly started processes had the same signal masks, capabilities, priority, affinity, descriptor count, variable names and thread count, and different random numbers.
A changed library and a paused or killed template cost no attempt. A [new optional module](../bugs/python/template-misses-new-optional-module.md) was missed.

## Not tested

Network cuts, power loss, failing disks, a second user, memory pressure on retained files, `minimum_rank_count`, the C++ interfaces, and an upgrade with live positions or three coordinators.
