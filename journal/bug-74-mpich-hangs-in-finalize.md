# MPICH programs hung in MPI_Finalize on one host

Found by the tester of gangs, with an all-to-all of 1 MiB blocks on two workers.

Our default `UCX_TLS=^posix,cma` made UCX send large messages over TCP, with which MPICH 4.0 hangs when one rank stops polling before
another has flushed. On one host the default now also excludes TCP. Large messages then pass through System V shared memory.

Between machines without RDMA only TCP is available, and the upstream hang remains. Some ranks then wait in a PMI barrier, so `job show`
names the others, and each attempt fails at the collective timeout. A shorter timeout was rejected: PMI-1 does not say which barrier belongs
to `MPI_Finalize`, and a rank that still computes looks the same.

Test: `test_ucx_uses_no_tcp_between_the_workers_of_one_host`.
