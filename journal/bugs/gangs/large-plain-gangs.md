# Large plain gangs made workers miss their heartbeats on a saturated host

A review of the benchmarks' history found that the starvation scenario had failed with gangs that do not use the runtime, and was then changed to use other gangs.

## How it showed

With its plain gangs restored, the scenario never passed whole in three runs at commit 375a48b, with 1,400 workers on 32 cores. The leader declared a worker lost 1,300 to 2,400 times
for missing heartbeats. Two competing gangs finished in one run, and the gang of 3,200 ranks in two. With gangs that use the runtime, every scenario passed on a quiet machine.

## Cause

Only a plain gang starts a PMIx server on each worker, and each server registers the placement of all ranks. It was the only child of a worker that kept the worker's priority,
so hundreds of servers competed equally with the heartbeats. Ranks and tasks run 15 nice levels lower for this reason. This cause comes from reading the code, not from a profile.

Earlier guesses were the probes between all pairs of nodes, whose removal on one host did not help, and the virtual machine's waits of 426 to 657 s for its host's CPUs.

## Fix

The server runs at the priority of its ranks.

## Cost

On a busy host, a gang's launch waits for its servers' share of the CPUs, as it already does for its ranks.

## Tests

`test_pmix_server_has_the_low_priority_of_its_ranks`. The scenario is `benchmarks/scheduling/run_scenarios 1400 SEED`.
With seed 1 on 32 cores, it passed in three runs with the fix (738455f), and also in three without it (272e9be). The virtual machine waited only 7 to 39 s for its host's CPUs,
so these runs do not confirm the cause: the overloaded host may explain the earlier failures alone.
