# A gang without PyTorch failed as if it waited in its rendezvous

**Found by** the tester of [that diagnosis](mismatched-node-barrier-and-early-exit.md). After the ranks of node 0 had finished, another rank opened a connection to `MASTER_PORT` and closed it.

**Cause.** Any entry in the accept queue counted as a waiting client.

**Fix.** The worker accepts the connection, which must stay open for 2 s. The diagnosis takes that much longer.

**Test.** `test_closed_connection_to_the_master_port_fails_no_gang`.
