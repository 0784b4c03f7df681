# A controller that was cut from the other workers stalled the pipeline

**Found by** the history tester: a scan was still `receiving` after 90 s, with no error.

**Cause.** The controller retried its storage operations without limit, and a service moves only when it fails or its worker is lost.

**Fix.** When an operation times out or has run for 10 s, `StorageProbe` writes one record. If that times out although enough workers are live, the controller
fails, and the coordinator starts it on another worker. A limit on the operations themselves was rejected, because copying a large scan may rightly take minutes.

**Cost.** The move takes about 30 s. The controller of `reconstruct` probes only in its first two attempts, because a third failure would end its job.

**Test.** `test_pipeline_links.py[controller]`.
