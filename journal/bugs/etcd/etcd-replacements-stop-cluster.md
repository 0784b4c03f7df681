# Two simultaneous replacements, or a copied member directory, stopped the cluster

**Found by** the tester of the engine: both guards waited with `this member has no usable data`, or two copies of one member started and the third waited for them.

**Causes.** A guard discarded its log position when it stopped for a replacement. No guard knew whose data its directory held.

**Fix.** The position counts until the other two have committed a write, so one of the two members restarts with its data and is replaced afterwards. No lock is needed.
A serving member stores its name beside its data, and another member's data counts as empty. The member ID in etcd's log was no alternative, because it changes with each replacement.

**Cost.** None, but a directory is recognized only after it has served once under this release.

**Tests.** `test_simultaneous_replacements_run_one_after_the_other` and `test_member_with_a_copy_of_another_members_directory_is_replaced`.
