# A timeout of `Duration::max()` expired at once

**Found by** the operations tester: with `ClientOptions::request_timeout = Duration::max()`, `wait_for_job` failed with a negative timeout.

**Cause.** The client added the duration of its long poll to the timeout, which overflowed. `start_local_cluster` had the same mistake with `start_timeout`.
The coordinator limits the timeouts of a job, and the other timeouts of the API are only compared.

**Fix.** The client limits its timeout so that the sum fits, and the launcher compares the elapsed time. It costs nothing.

**Test.** `UnlimitedTimeoutTest` in tests/client. Only the case of the client failed without the fix; the cluster was ready at the launcher's first check.
