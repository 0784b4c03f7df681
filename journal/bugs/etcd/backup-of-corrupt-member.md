# The backup of a corrupt etcd member replaced a good one

**Found by** the operations tester. `etcd backup` succeeded with a corrupt write-ahead log or database, and deleted the earlier backup.

**Cause.** Nothing read the copy before a restore needed it.

**Fix.** The command checks every record of the copy's log, restores a second copy with `--force-new-cluster`, and verifies the digest of its records. Only then does it
replace the earlier backup. One of three members is repaired first, [while it catches up](backup-of-lagging-member.md). The digest does not cover the
witnesses record, so a recovery now discards that record unread.

The trial has its own certificate authority. With the cluster's, it could answer the real Raft leader under the member's ID before it has removed its peers.

**Cost.** One start of etcd, and the space of one more copy during the command. A single member's log that ends in an interrupted write is refused until the member has run again.

**Tests.** `test_backup_of_a_corrupt_single_member_keeps_the_earlier_backup`, `test_backup_of_a_corrupt_member_has_the_data_of_the_others` and
`MetadataIntegrityTest.RecoveryIgnoresACorruptWitnessesRecord`.
