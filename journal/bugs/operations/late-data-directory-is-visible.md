# A job could read etcd's database if its worker started first

**Found by** the operator tester, with a worker that shared the cluster directory with an etcd member and started before `etcd bootstrap`.

**Cause.** `data/` was hidden once, when the worker started, and an absent directory cannot be hidden. [Only the keys](jobs-read-other-users-keys.md) were hidden again later.

**Fix.** `data/` is in the same list as the keys, at no cost.

**Test.** `test_data_directory_that_is_created_later_is_hidden`.
