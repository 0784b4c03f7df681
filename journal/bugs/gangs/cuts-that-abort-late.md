# Some cuts aborted a gang late or never

Found by the testers of gangs and of request histories.

| Fault | Before | Cause | Fix |
|---|---|---|---|
| A firewall resets the sender's end of a connection | 23 s | A closed socket has nothing in flight, so it looked idle | Its unacknowledged bytes count as a stall |
| TCP, but not UDP, is dropped between two MPI ranks | Never | Only connections that the worker had opened were watched | The worker reads all sockets from `sock_diag` twice a second, and applies the same rule to those of its ranks |

A library may use another network than the workers do, and may also talk to servers outside the gang. The start fence therefore
distributes all IP addresses of the gang's machines, and only connections to those count. Duplicating the ranks' descriptors was
rejected, because a library's `close` would then not end its connection.

A tester of this fix found that a listener with a full accept queue, which ignores SYNs, aborted its gang. A connection that has had no
data acknowledged now counts as stalled only if the worker's own connection to that address gets no answer either.

The manual's allowance of 3 s more for an idle link was obsolete and is deleted.

The cost is the socket dump, only for plain programs on several hosts. A TCP-only block is still noticed only from the next send.

Tests: `ConnectionProgressTest.UnacknowledgedBytesStallAlsoAfterAReset`, and `block_link_tcp` in `tests/faults/isolation_trial.py`.
