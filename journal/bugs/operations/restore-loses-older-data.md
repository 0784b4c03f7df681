# The documented backup and restore lost data that predated the backup

**Found by** the testers of the operator's tools and of the engine, and the reader of the manual's caveats.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The only copy of a compacted dataset was deleted | Only etcd linked the merged blocks to their dataset | An index block with a derived ID, which the restored leader adopts | `MetadataFromBeforeTheCompactionFindsTheMergedBlocks` |
| Spooled frames were never stored | The job counter was rolled back, and a gateway adopts only the spools of lower job IDs | IDs continue from the time of the recovery | `test_series_that_was_spooled_during_the_outage_is_stored_after_a_restore` |
| The pipeline solved no scan for an hour | A restored job waited for a deleted checkpoint | It fails once all workers have reported | `RestoredJobFailsOnceAllWorkersHaveReportedWithoutItsCheckpoint` |
| The first of two backups was restored | `cp` copies into an existing directory | `lockstep etcd backup`; the override refuses a nested, newer backup | `test_latest_backup_is_restored_twice_and_a_later_rollback_is_detected` |
| The survivor lost its own last write | [See the divergence of members](../etcd/forced-etcd-members-diverge.md) | | |

Two options for compaction were rejected. Keeping the old blocks until the next backup needs the cluster to know every backup, and fails for an older one.
Recomputing the merged manifest from the old one fails for a stream that was still open at the backup.

**Cost.** One small block for each compacted dataset. Job IDs have 13 digits after a recovery. In a recovered cluster, the blocks of an interrupted
compaction stay until that dataset is compacted or deleted. A compaction by an earlier release has no index, so a backup from before it still cannot read that dataset.
A restored job still waits for its queue timeout if a worker of the backup never returns.
