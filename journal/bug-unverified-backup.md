# Unverified backup (open)

The operations tester found it. `etcd backup` accepts a lagging or corrupt member. Use a new directory for each backup.

Cause, from reading the code: The command neither compares the member with its peers nor verifies the copy.

There is no fix and no test yet.
