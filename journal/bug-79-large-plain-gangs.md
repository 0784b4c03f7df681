# Large plain gangs do not finish on a saturated host (open)

A review of the benchmarks' history found that the starvation scenario had failed with gangs that do not use the runtime, and was then changed to use other gangs.

## Cause

Originally, the workers of such a gang probed all pairs of nodes. Workers on one host no longer do, but the scenario still fails, and we do not know why.
In three runs at commit 375a48b, with 1,400 workers on 32 cores, the leader declared a worker lost 1,300 to 2,400 times for missing heartbeats. The virtual machine
waited for its host's CPUs for 426 to 657 s in each run, against about 1,700 s of CPU time, so these runs cannot separate a starved machine from a defect.

## Fix

The scenario has its plain gangs of 2 s again. Two competing gangs finished in one of three runs, and the gang of 3,200 ranks in two, after 14 and 26 s.
No run passed every scenario. With the earlier gangs, which use the runtime, one run on a quiet machine passed every scenario at both 9997787 and f0eea0e.

## Cost

None yet.

## Test

`benchmarks/scheduling/run_scenarios 1400 SEED`. There is no expected-failure test, because the failure needs a saturated host with 1,400 workers.
