# A single etcd member with an old disk can lose recent writes unnoticed

## How it showed

The audit of the promises saw an idle leader continue after its only etcd member had returned with an old disk, and
deduced the other case.

## Cause

A leader noticed only at its next transaction. Witnesses store a write's position up to 0.5 s after its acknowledgement.

## Fix

Partly fixed: an idle leader now checks the store every 2 s. Still open: if the witnesses also lose power, and the old
disk lacks only the writes of their last 0.5 s, nothing notices. Three etcd members prevent this.

## Alternatives and wrong guesses

No later check can find this loss. After the two faults, every disk and process is in a state that it also has in a run in which the
request was never sent, and in that run the cluster must serve. A fix must therefore change a second disk before each acknowledgement.

Coordinators have no disk, so that is a worker's. Without a live worker, submissions and cancellations are acknowledged and no such disk
exists, so that case has no fix. For the other case we built a prototype: the worker stores each position at once and confirms it, and the
leader holds its answers to clients until then. Three alternating runs with one worker, at a load average of 270 to 324 on 8 cores:

| | Without | Prototype |
|---|---|---|
| Median of 200 `create_stream` calls | 9.6 to 13.7 ms | 16.5 to 23.2 ms |
| `job cancel` while the worker's disk hangs | 0.07 to 0.16 s | 20 to 24 s |

It was undone. A hung disk stops the answers to all clients until it is declared failed, and the leader must then acknowledge without
evidence again. At best it would report the loss, whereas three members prevent it.

## Cost

One read-only etcd transaction every 2 s.

## Tests

`MetadataIntegrityTest.IdleLeaderNoticesARollback`. `RollbackIsNoticedIfAllWitnessesLoseTheirUnsyncedPositions` is the
expected failure.
