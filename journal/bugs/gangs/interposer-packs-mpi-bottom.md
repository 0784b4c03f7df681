# The interposer fails a broadcast from MPI_BOTTOM with MPICH (open)

The job fails with MPICH's message `Null pointer in parameter inbuf`. No result is wrong. The same program works with Open MPI, and without `--collectives lockstep`.

**Cause.** `PackedBlocks` passes the call's buffer to `PMPI_Pack` and `PMPI_Unpack`. For a datatype with absolute addresses that buffer is `MPI_BOTTOM`, a null pointer, which MPICH 4.0 accepts in
`MPI_Bcast` but not in `MPI_Pack`. `MPI_Allgather` uses the same code.

**A fix** cannot leave such a call to the library, because only some ranks may pass `MPI_BOTTOM`. It can pack from any address with a datatype that is displaced by the negated address.

**Test.** `test_mpich_broadcasts_from_mpi_bottom[lockstep]` is an expected failure.
