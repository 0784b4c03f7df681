# The backup of a lagging etcd member lacked acknowledged data

**Found by** the operations tester. `etcd backup` succeeded for a member that had been paused or cut off, and a restore then deleted the datasets that it had missed.

**Cause.** The command copied a stopped member's directory, which cannot show what the other two have committed.

**Fix.** With three members, the command first runs the member under its guard, until it has applied a new write and equals a peer. The backup therefore has
every write that preceded the command. Without two serving peers it is refused, so the upgrade now takes its backup before it stops them.

**Alternatives.** Refusing a member that is behind its peers would refuse every backup of a running cluster, in which a stopped member is always behind. A marker that the guard writes at
a clean stop says nothing about the time since. A peer's snapshot has no write-ahead log, and only `etcdctl` could restore it.

**Cost.** The command must run as the owner of the data directory, and takes as long as the member needs to catch up.

**Tests.** `test_backup_of_a_lagging_member_has_every_acknowledged_write` and `test_backup_is_refused_without_the_other_members`.
