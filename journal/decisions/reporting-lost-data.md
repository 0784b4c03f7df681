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

## Detecting an old disk

To its worker, a restored copy of a disk looks like a power loss. We considered three ways to tell them apart:

- **Record each acknowledgement in etcd.** Exact, but adds a transaction to every batch.
- **Treat every restart of all replicas as a loss.** A power loss of the cluster would then fail intact streams.
- **Send the acknowledged sequence number with the heartbeat.** Free, but misses the last 0.5 s and does not survive a
  failover.

We first chose the third. The remaining case needs a crashed writer and the loss of as many disks as the replication factor.

The final audit added a fourth: **a directory's identifier includes the birth time of its identity file**, which no copy
preserves. A directory restored from a backup then counts like a wiped one, at no cost for appends, and one intact replica
still prevents a report. Without it, a test that restored both replicas exported 0 of 1,000 acknowledged records without
an error. The price is a false report if all replicas of an open segment are moved to other file systems. A volume
snapshot keeps the birth time and remains undetectable. Only the first option would find it, and that would stop
acknowledgements during each failover, which loses detector frames under a tolerated fault.

That argument was wrong, because it assumed that one event both frees the writer's buffer and acknowledges a record.
The two are now separate. The replicas' fsync frees the buffer, so `append` continues through a failover. The
acknowledgement follows when etcd has the sequence number. It travels with the seals and heartbeats, so a receiver adds
almost no transaction, and only a caller that flushes or polls pays for an early one. A loss of acknowledged records is
now detected exactly, and the birth time, with its false reports, is removed.

A disk generation that the coordinator knows was rejected: a snapshot taken after the last increment is still invisible,
so it only narrows the interval. A witness that is written in parallel with the replicas was rejected because a power loss
between the two writes would report a loss that is none.

What remains undetectable is a rollback of every copy of the fact: the replicas, etcd and the workers that record etcd's
revision, together. That state equals an earlier state of the whole cluster.
