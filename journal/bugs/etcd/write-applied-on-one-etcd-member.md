# Acknowledged writes existed only on a corrupt etcd member

**Found by** the history tester. After one bit flipped in the `mod_revision` of a record on the Raft leader, the cluster acknowledged
writes that the other two members did not have.

**Cause.** Raft replicates a transaction, not its outcome. A new leader read the corrupt revision of `coordinator/sequence` and compared
with it. That comparison held on the corrupt member, which answered, and failed on the intact ones.

**Fix.** The store returns the result of a transaction only after a second member has returned the same reads at the same revision.
Otherwise the outcome is unknown, which every caller already handles, and another member gets the repetition.

**Alternatives.** Comparing values instead of revisions moves the fault to the value. Adding revisions to the digest covers only
corruption before an election, and not the election's keys. Asking both other members at once needs a second pool of connections; the store
asks one, and changes to the other after 200 to 400 ms.

**Cost.** One linearizable read after each commit and heartbeat, with three members only. In three alternating runs on one shared machine, the median
of 300 `create_stream` calls rose from 3.1, 3.3 and 3.2 ms to 6.4, 5.3 and 8.1 ms. The pause of a follower delays one commit by up to 0.4 s.
A coordinator that reaches only one etcd member can no longer lead.

**Test.** `test_new_leader_commits_on_the_intact_members[revision]`.
