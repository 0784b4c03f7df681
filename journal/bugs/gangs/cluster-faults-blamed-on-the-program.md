# Faults of the cluster were blamed on the program

Found by the testers of crashes and of gangs.

- A worker at its descriptor limit could not receive a rank's checkpoint, and reported invalid data from the rank, which is never retried.
  The error had the same code as an oversized frame. It now has its own and is a failure of the cluster, as is a failed mapping of a rank's write.
- A reset connection made a rank return `kAborted`, which counted as a failure of the program. Ranks no longer close connections, so a rank's
  error is a failure of the cluster if one of its connections is closed.

Neither has a cost. `test_worker_without_descriptors_is_a_failure_of_the_cluster` and `test_closed_connection_is_a_failure_of_the_cluster` show them.
