# Data that a client uploaded or read was deleted after a partition or pause

## How it showed

The history tester kept a client on the old leader's side for 20 s, or stopped it for 65 s. Its read failed, or its job
was accepted without input and waited for an hour.

## Cause

Leases existed only in the leader's memory, a new leader deleted after 10 s, and a client never learned that its lease
had ended.

## Fix

Leases are stored in etcd before an upload or read starts. They last 60 s after a failover or a closed connection, and 1
hour while the connection is open. Before a submission the client renews its lease and checks that its blocks exist.

## Alternatives and wrong guesses

Deleting nothing for 60 s after each election would also hold every replaced checkpoint for that time.

## Cost

One etcd transaction for each uploaded block and each read, and one lookup for each submission. A read of deleted or
compacted data still fails if its client is disconnected for over 60 s.

## Tests

`StorageCatalogTest.NewLeaderKeepsALeaseThatTheClientCannotRenew` and
`LeaseOfAPausedClientLastsWhileItsConnectionIsOpen`.
