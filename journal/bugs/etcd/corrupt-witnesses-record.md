# A corrupt witnesses record on one etcd member stopped all coordinators

**Found by** the history tester. Each coordinator won the election, read the record from the Raft leader, and exited.

**Cause.** The digest leaves out the keys that an operator or the guard changes: `witnesses`, `rollback` and `recovery/request`, and it
cannot cover `sequence`, which holds it. A snapshot with a corrupt one passed the verification.

**Fix.** A new leader also reads these keys in a transaction, [which two members confirm](write-applied-on-one-etcd-member.md), and reads the next
member's snapshot if they differ. Adding them to the digest would have rejected the digests that are already stored.

**Cost.** One more transaction in each election.

**Test.** `test_new_leader_commits_on_the_intact_members[witnesses]`.
