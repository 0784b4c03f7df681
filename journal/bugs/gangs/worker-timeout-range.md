# A worker timeout above the documented range was accepted

**Found by** the second tester of the procedures, with `worker_timeout_milliseconds = 9000`.

**Cause.** Both timeouts shared the link timeout's maximum.

**Fix.** The worker timeout ends at the documented 7,000 ms. The **cost** is that a coordinator with a larger value no longer starts.

**Test.** `ConfigurationTest.WorkerTimeoutEndsAtItsDocumentedMaximum`.
