# Corrupt etcd member (open)

The history tester found it. One corrupt etcd member can stop all coordinators or hold the only copy of later writes, and `etcd replace` can spread its corruption.

Cause, from reading the code: The digest omits revisions and the witness record, and nothing compares the members.

There is no fix and no test yet.
