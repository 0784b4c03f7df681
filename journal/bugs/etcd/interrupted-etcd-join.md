# A crash while an etcd member joined the survivor stopped the cluster

**Found by** a tester's lead, and reproduced with real members. After `--force-new-cluster`, the first empty member crashed between its addition and its first
start. All three guards then ran, but the cluster never served.

**Cause.** The addition makes a cluster of two, whose quorum needs the new member. Its guard repeats a replacement only through a quorum.

**Fix.** An empty member starts under its existing ID if a running member lists just the two of them, and the empty one has never started. The guard reads
that list from the peer port, because a member that starts without a quorum serves no client.

**Alternatives.** A marker file can be written before or after the addition, but not with it, and one that is written before is wrong when two members join at once.

**Test.** `test_member_that_crashed_while_it_joined_the_survivor_joins_later`.
