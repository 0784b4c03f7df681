# The guard replaced the only intact etcd member

**Found by** the tester of the [automatic replacement](bug-corrupt-etcd-member-never-repaired.md). One member was down for over 10,000 log entries, and a bit flipped on the Raft leader.
The leader sent its database to the returning member, the two outvoted the intact one, and the next coordinator found the records corrupt.

**Cause.** Two equal members counted as independent.

**Fix.** A guard replaces its member only if the others' records also match their digest.

**Cost and limit.** A commit during that check postpones the replacement to the next comparison. After these two faults, two members stay corrupt: use the procedure for two lost disks with the intact one.

**Test.** `test_intact_member_is_not_replaced_by_two_equally_corrupt_ones`.
