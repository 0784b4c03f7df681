# etcd's members diverged after a forced recovery

**Found by** the second tester of the procedures. After a power loss and the procedure for two lost disks, member 1 had 19 keys and the others 13.
Streams that were acknowledged after the recovery vanished when member 1 stopped. The manual had described a part of this as "possibly its own latest commits are lost".

**Cause.** etcd does not sync the commit index in its log, and `--force-new-cluster` discards the entries after that index. The survivor's database had
already applied the last one, but the new members replayed the log without it, so conditional writes had other outcomes on them.

**Fix.** The guard first appends a state record that commits the whole log, as a newly elected Raft leader would. It leaves a log with corruption in its middle to etcd.

**Cost.** The guard now writes one record in etcd's log format; before, it only read it.

**Test.** `test_override_recovers_from_the_loss_of_two_disks`. It had hidden the bug with an extra write, which is now removed. Removing only that write was not
enough to make it fail, because the coordinators' heartbeats followed.
