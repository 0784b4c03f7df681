# A retry omitted the healthy worker that had reported a crash

Found as a rare failure of `test_array_is_restored_on_fewer_ranks`: after one of four workers was killed, the retry had 4 ranks instead of 6.

A peer reported the closed connection 1 ms before the leader saw the crash. One failed link degrades both of its ends, and the gang, which
had a minimum rank count, was sized in that interval. A retry with a suspect skipped the wait for the old ranks' release, because a silent worker
never reports it. After a closed connection it now waits too: the peer either releases its ranks or is found lost. That costs at most 250 ms.

`HealthServiceTest.RetryKeepsTheWorkerThatReportsACrashBeforeTheLeaderSeesIt` shows it.
