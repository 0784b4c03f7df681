# Detecting a rollback of etcd

## Problem

`test_rollback_of_a_stream_stops_the_coordinator` failed once in CI after passing in every earlier run. The test restores an
old disk of the only etcd member and expects the coordinator to stop. In the failed run the coordinator accepted all
workers, and a sealed stream had vanished without an error.

Workers reported the etcd revision of the last write that they knew. The leader accepted a revision that was at most
the last one that it had loaded, or within the range of its own writes. A store that was rolled back assigns the same
revisions again. The log shows that worker 4, which held no revision, registered 70 ms before the three that did. Our
reading is that the write of its record reached the lost revision first, so that the lost write looked like the leader's own.
Any few writes before the first informed worker registers hide a short rollback in this way.

## Options

| Option | Result |
|---|---|
| Write nothing until the informed workers have registered | Rejected: a dead worker would delay every failover, and a late one would still be accepted |
| Report the epoch with the revision | Rejected: the epoch is a revision too, and repeats |
| Keep a hash of every write | Exact, but the store grows with the writes, or a worker that was away cannot be checked |
| A random identifier per leadership term, and each term's last position | Chosen: one small write per failover |

Within a term, each transaction requires the revision of its predecessor, so a leader cannot extend a sequence that was
truncated. A term identifier and a revision therefore identify a prefix. Job records and storage records are two such
sequences. With one combined revision, a leader that survived the loss of storage writes could continue its job writes and
overwrite the workers' evidence, so the position has both revisions.

The catalog's first write waits until the term is in the history. Otherwise a leader could write, crash, and have its write
counted as the end of the previous term.

Reading the code showed a second gap: a worker delays the file write by 0.5 s and dropped it at a clean shutdown. It now flushes it.

`rollback_detector_test.cpp` makes the revisions repeat deterministically. The integration test changed only in the file's name.

## Garbage collection waits for evidence

A new leader began to delete unreferenced blocks 10 s after its election. Only three workers knew the latest position. If they
booted later than that, the others had already deleted every replica of the datasets that etcd had forgotten, so a rollback
that restoring the right disk would have undone became a permanent loss.

| Option | Result |
|---|---|
| A longer delay | Rejected: machines can take any time to return after a power loss |
| Wait for every worker | Rejected: among 1,400 machines one is always down, and the disks would fill |
| Every worker persists a position after each write that names its blocks | Exact for each worker. Rejected by estimate: 400 more fsyncs for each checkpoint, on the disks that the checkpoint needs |
| Derive the witnesses from the worker records | Rejected: an unverified leader marks the missing witnesses lost, and its successor would then ask others |
| Record the witnesses in etcd, and wait for two of the three | Chosen. A normal failover is not delayed |

An old store names old witnesses, so a replaced witness also records the write that replaced it. An empty store names none, so
each worker records one position at its first registration. The 10 s delay remains only for clients to renew their leases.

## One writer

Job records and storage records had two writers with the same logic. They now share `TransactionWriter`. This removes the
second revision from the comparison of positions, the rule that held back the catalog's first write, and the transaction
source in every driver. A commit can now wait for one storage transaction in flight; in return, concurrent job and storage
updates share a transaction. Neither effect was measured.
