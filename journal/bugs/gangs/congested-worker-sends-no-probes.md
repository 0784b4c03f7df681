# A worker with delayed heartbeats was lost after 2.5 s if commands still reached it

**Found by** the simulator at seed 7013022, where one delayed frame aborted a gang. On real processes, dropping a worker's TCP data to the leader for 3.5 s, while other jobs
on that worker were cancelled, aborted its gang with "it sent no heartbeat for at least 2.5 s". The manual gives a congested link 8 s.

**Cause.** A worker sends UDP probes when the answers to its heartbeats are overdue, but it took any message of the leader for such an answer.

**Fix.** Only the answer to a heartbeat or a registration counts. The same trial now aborts nothing.

The first attempt to reproduce it dropped all TCP packets of that direction and showed nothing, probably because the leader's commands stop too without acknowledgements.

**Cost.** A busy worker whose TCP data alone is blocked is lost after 8 s, like an idle one.

**Test.** `WorkerMachineTest.ProbesTheLeaderIfCommandsArriveButNoAnswersToHeartbeats`.
