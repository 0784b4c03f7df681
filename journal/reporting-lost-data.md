# Reporting lost and unreachable data

A review of the storage code, followed by tests on real clusters, found no way to lose acknowledged data within the
replication factor. It found these cases beyond it, in which a user got no answer or a late one.

| Case | Before | Now |
|---|---|---|
| A writer crashes, one replica of its segment is wiped and the other returns with an old disk | The recovery sealed the shorter prefix without an error | The writer's heartbeat carries its acknowledged sequence number, and a recovery that ends below it fails the stream |
| A writer crashes, one replica holder restarts and the other never returns | The job waited without a reason or a timeout | After 30 s, the job and `seal_stream` name the workers, and the job's queue timeout applies |
| Every replica of a block is wiped | `data export` failed after 15 s as unavailable, without the dataset or the workers | It fails at once with `data_loss` and names both |
| A worker returns at once with an empty disk | Its blocks lacked a replica for the whole repair delay of 10 s | They are copied as soon as its inventory arrives |
| A user deletes a saved dataset to free a disk | The ended job retained the same blocks for seven days | Only the dataset retains them, and `job delete-output` frees other output |

## An old disk cannot always be detected

To its worker, a restored copy of a disk looks like a power loss. We considered three ways to tell them apart:

- **Record each acknowledgement in etcd.** Exact, but adds a transaction to every batch.
- **Treat every restart of all replicas as a loss.** A power loss of the cluster would then fail intact streams.
- **Send the acknowledged sequence number with the heartbeat.** Free, but misses the last 0.5 s and does not survive a
  failover.

We chose the third. The remaining case needs a crashed writer and the loss of as many disks as the replication factor,
and `docs/storage.md` states it.

The final audit added a fourth: **a directory's identifier includes the birth time of its identity file**, which no copy
preserves. A directory restored from a backup then counts like a wiped one, at no cost for appends, and one intact replica
still prevents a report. Without it, a test that restored both replicas exported 0 of 1,000 acknowledged records without
an error. The price is a false report if all replicas of an open segment are moved to other file systems. A volume
snapshot keeps the birth time and remains undetectable. Only the first option would find it, and that would stop
acknowledgements during each failover, which loses detector frames under a tolerated fault.
