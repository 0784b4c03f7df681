# `etcd replace` stopped the cluster if another member was paused

**Found by** the second tester of the procedures: the command removed the second of two working members, and the cluster had no quorum.

**Cause.** A guard reports that it serves until its etcd exits, and the command trusted that.

**Fix.** The command and the guard first commit an empty write through each of the other members. The **cost** is up to 3 s before a refusal.

**Test.** `test_replacement_is_refused_while_the_etcd_of_another_member_is_paused`.
