# `etcd backup` was refused just after the kill of the Raft leader

**Found by** the tester of the core's fixes: "etcd-1 does not apply writes".

**Cause.** The command tried one write on each peer. A peer forwards it to the dead leader, where it is lost.

**Fix.** It repeats the check for 5 s, unless a peer's guard is stopped. `etcd replace` keeps its single check: its own member runs, so its procedure causes no election.

**Cost.** The refusal beside a paused peer takes 6 s instead of 3 s.

**Test.** `test_backup_of_the_killed_raft_leader_waits_for_the_election`.
