# A worker deleted files that were not its own, and a job's files vanished

**Found by** the testers of the operator's tools and of the engine.

**Causes.** A worker emptied `programs/` and `attempts/` in any data directory; `services/` had the same mistake. A hidden directory was a writable tmpfs.

**Fix.** Without its lock file, a worker refuses a data directory in which one of the three has content. Hidden directories are read-only, so such a write fails.
The **cost** is that a data directory that was copied without `worker.lock` may be refused.

**Tests.** `test_worker_refuses_a_directory_with_files_that_it_would_delete` and `test_write_to_a_hidden_directory_fails`.
