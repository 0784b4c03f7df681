# An hour without the compute workers would end a pipeline

**Found by** the operations tester, who saw the job wait for its unreadable program while its gateways captured. The rest is from reading.

**Cause.** The job had the default `queue_timeout` of one hour, which covers that wait and the controller's wait for a worker. The job's failure kills its gateways.

**Fix.** A pipeline's job has the longest `queue_timeout`, one year.

**Test.** None: the failure takes an hour, and no interface shows a job's timeout.
