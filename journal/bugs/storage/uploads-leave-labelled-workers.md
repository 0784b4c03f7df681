# A job's uploads were stored on workers without its labels

**Found by** the history tester, who killed a holder of a running job's input. The repair copied it to a worker without the job's `required_labels`.

**Cause.** The job retained its program and uploaded inputs without labels. Reading showed two more ways: a client reused a program file that it had uploaded for other labels,
and a block took the labels of the retention with the highest replication factor, which can be a reader's.

**Fix.** Uploads are retained with the job's labels, the client's cache is keyed by them, and a retention without labels never lifts another's.

**Cost.** A client uploads a program once for each set of labels.

**Test.** `test_replica_labels.py` and `ProgramUploadTest`.
