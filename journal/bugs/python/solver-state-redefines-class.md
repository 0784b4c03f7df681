# After a retry, every rank of a Python solver computed with rank 0's frames

**Found by** the client tester, with a shared state whose class is local to `solve_scan` and reads that rank's frames.

**Cause.** [The fix for gangs](records-redefine-classes.md) reads a checkpoint with the running function's classes. `Scan.restore_checkpoint` did not ask for that.

**Fix.** It does now, at no cost. There is no third reader of checkpoints.

**Test.** `test_solver_accepts_its_restored_values[restore_local_class]`.
