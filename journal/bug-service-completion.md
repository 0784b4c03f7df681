# The end of a stateful service was misjudged

**Found by** the client tester. After one instance had succeeded, a pause of the other's worker made the job succeed, and that instance was killed. After a cluster restart,
an instance that had succeeded ran again.

**Cause.** A lost attempt was forgotten, so the stage saw no running instance. An instance's success exists only in memory.

**Fix.** A finishing stage waits for a worker that it loses with an active instance, and fails after the job's `queue_timeout`, or at most an hour.

**Open.** Neither that wait nor an instance's success survives a restart of the cluster; both need a durable record. An instance that was lost, and could not be replaced, before the first success is
not awaited, because a pipeline could then not stop while its standby's machine is down.

**Tests.** `test_service_completion.py`, whose second test is an expected failure.
