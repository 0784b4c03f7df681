# Jobs could read other users' keys and data

**Found by** the testers of the operator's tools and of the engine.

**Causes.** Deleting `users/` detached the mount that hid it, and nothing hid its successor. Where namespaces were forbidden, the default only logged a warning.

**Fix.** The worker compares the inodes of the secret paths before each launch and, while it has jobs, at each tick. It hides a successor in all existing mount namespaces.
A new namespace for each job was rejected, because running jobs would still see the keys. The manual now replaces credentials while the nodes are stopped.
A worker without namespaces runs only the jobs of `administrator`, who may read everything anyway, unless `job_isolation` is `"off"`.

**Cost.** Clusters with several users in containers need that setting. If an operator replaces a directory under a running worker, a job that already runs sees it until the next tick.

**Tests.** `test_replaced_users_directory_is_hidden_from_new_and_running_jobs` and `test_worker_without_namespaces_admits_other_users_only_on_request`.
