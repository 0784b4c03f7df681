# MPICH programs hung in MPI_Finalize

Found by the tester of gangs, with an all-to-all of 1 MiB blocks on two workers.

Our default `UCX_TLS=^posix,cma` made UCX send large messages over TCP, with which MPICH 4.0 hangs when one rank stops polling before
another has flushed. On one host the default now also excludes TCP. Large messages then pass through System V shared memory.

## Between machines

Without RDMA only TCP is available, so each attempt hung until the collective timeout of 30 minutes. A rank that has flushed waits in a PMI barrier and reads no socket,
while its peer waits for the answer to its own flush.

A shorter timeout was rejected, because a rank that still computes looks the same to the PMI server. We then believed that the barrier could not be released early either, because
PMI-1 does not name it. A trace of MPICH's requests showed otherwise: it is the only barrier without a `put` after the keys `-allgather-*`. With a mock server that answered
it early, all ranks exited with status 0, because the closed connection completes the peer's flush.

The worker releases a rank from that barrier only if one of its TCP sockets holds exactly the 25 unread bytes of UCX's flush request, so a program without the deadlock keeps the whole barrier.
The first version accepted any unread bytes. It failed a program with a late rank 0 that had succeeded before: its sockets held 1 to 18 harmless bytes, whereas every hung run had sockets with 25.
Releasing every rank was rejected:
we cannot test what an early exit does to RDMA connections. If another MPICH version has such a barrier in `MPI_Init`, the rank's next request still waits for all ranks.

**Cost.** While a rank waits there, its worker lists the host's sockets after 1 s, and then at doubling intervals of up to 16 s.

**Remaining.** If one rank causes the release while another still computes, the late rank's flush can meet a closed connection, and its `MPI_Finalize` fails. That attempt would have hung before.
Waiting for the late rank needs to know which ranks are in their flush, which only the other nodes' sockets show.
It has no expected failure, because 26 runs did not show it: 3 ranks on two workers, over TCP on loopback, with four kinds of collective and two ranks late by 1 s and 7 to 9 s.

**Tests:** `test_ucx_uses_no_tcp_between_the_workers_of_one_host`, `test_finalization_over_tcp_ends`, `test_other_unread_bytes_release_no_rank_from_the_finalization`.
