# The Slurm script deleted scans that it reported as kept

**Found by** the testers of the operator's tools and of the engine: after `scancel`, no replica remained, and a series that was only in a spool was deleted without a message.

**Cause.** Each worker's step deleted its directory unless a marker existed, and `scancel` signals all steps before the batch shell can write one. The check asked only for datasets.

**Fix.** Deletion is a separate step. It runs only after the workers have stopped, the coordinator has listed no scan and every node has reported no spool.

**Cost.** Two more short `srun` steps. After `scancel`, the directories remain even without a scan. The change was tested with a stand-in for `srun`, not with Slurm.

**Tests.** The last two of `tests/integration/test_slurm_script.py`.
