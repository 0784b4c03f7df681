# Any user could read and extend a private block

**Found by** the tester of the engine, with a client of the documented protocol and a block ID from `job show`.

**Cause.** Every session received the data key, and a storage port checked nothing else.

**Fix.** Users get a derived key, which only storage ports accept, and each block then needs a [grant](../../../docs/formats/storage-protocol.md#grants).
A submitted job needs grants too, because its workers would otherwise read any named block for the user.

| Option | Result |
|---|---|
| The worker asks the leader | Rejected: appends would wait for a failover |
| One grant for each writer ID | Rejected: a revoked reader could read a stream's later segments |
| One grant for each block, inside `BlockId` | Chosen: readers and stream writers already copy that message |

**Cost.** One HMAC for each block of a manifest and for each request; not measured. Users who are not administrators must upgrade their clients to submit jobs with uploads.
A user who kept the data key from an earlier release retains access until the credentials are replaced.

**Test.** `tests/storage/block_grant_test.cpp`. The other storage tests now use the users' key too.
