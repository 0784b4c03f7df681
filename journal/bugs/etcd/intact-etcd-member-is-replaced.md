# A Raft snapshot spread one etcd member's corruption

**Found by** the tester of the [automatic replacement](corrupt-etcd-member-never-repaired.md). One member was down for over 10,000 log entries, and a bit flipped on the Raft leader.
The leader sent its database to the returning member, the two outvoted the intact one, and the next coordinator found the records corrupt.

**Cause.** Two equal members counted as independent, and only a majority could identify the corrupt one.

**Fix.** Two members outvote the third only if their records match their digest. That first fix kept the intact member, but left the other two corrupt.
Now the digest also decides between two members. If they hold the same digest, and only one matches it at a single revision, that one becomes the Raft leader and the other is replaced.
Each guard compares with the next member, so only one of two equally corrupt members begins. An empty member chooses its source in the same way.

The tester of that fix corrupted one member inside the digest and the next outside it. The first copied the second, and they outvoted the intact one.
The two must now agree on every key outside the digest (`test_member_that_is_corrupt_outside_the_digest_is_not_copied`). Otherwise nothing is replaced.

**Alternatives.** A comparison before each start misses a paused member, which gets a snapshot without a start. The guard cannot refuse a snapshot.
A matching digest alone proves too little, because a member that has rejected transactions matches an earlier one.

**Cost and limit.** Members that differ are read once more, and the read must end before etcd compacts its revision after a minute. For the few keys outside the digest, the majority still decides.

**Tests.** `test_intact_member_is_not_replaced_by_two_equally_corrupt_ones` and `test_empty_member_joins_beside_a_corrupt_raft_leader`.
The tester's case, with a killed and with a paused member, ended with three intact members.
