# One flipped bit on one etcd member deleted all replicas of a block

## How it showed

The operator tester flipped a bit of a block ID in the database file of the Raft leader and restarted the leading
coordinator. Ten seconds later the three intact replicas were deleted as garbage.

## Cause

Neither etcd nor the records had checksums, and a new leader reads one member.

## Fix

Each transaction stores a digest of all keys and values in `coordinator/sequence`. A new leader verifies its snapshot,
reads the other members on a mismatch, and exits if none matches.

## Alternatives and wrong guesses

A checksum in each record cannot show that a record is missing, which is what a flipped bit in its key looks like.

## Cost

The leader keeps each key and its hash in memory. With a single member, any corrupt record now stops the cluster. The
first leader after an upgrade has no digest to verify.

## Tests

`MetadataIntegrityTest.NewLeaderRefusesEveryChangedValueAndKey` and
`test_new_leader_does_not_use_the_records_of_a_corrupt_etcd_member`.
