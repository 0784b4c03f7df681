# Revoked access kept working, and errors showed other users' text

**Found by** the testers of the operator's tools and of the dashboard.

| Symptom | Cause | Fix |
|---|---|---|
| Tokens outlived the replacement of the credentials | Their key was independent of them | The record has a fingerprint of the data key, and gets a new key when that changes |
| A job read a stream after `--revoke` | Access was checked only at submission | It is checked at each change of an open stream, and the job fails |
| `job show` gave every user a log line or a record | Only the log tail was removed | The texts of errors, aborts and retries are removed too |

Deriving the token key from the data key was rejected, because it would invalidate the metrics token at the upgrade, and users of earlier releases know that key.

**Cost and limit.** Other users no longer see why a job failed. The cluster has no list of users, so it cannot tell whom new credentials exclude:
the procedure now starts with the cancellation of that user's jobs.

**Tests.** `tests/integration/test_revocation.py`.
