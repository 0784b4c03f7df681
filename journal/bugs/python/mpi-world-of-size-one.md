# A solver that summed with MPI gave a wrong image and succeeded

**Found by** running PtyPy as a `--solver` function. The image had seams, and there was no warning. In a small reproduction, 4 ranks differed from 1 rank by 54% of the phase contrast.

**Cause.** Only executed ranks got PMI and PMIx. In a forked rank, MPI found no launcher and started a world of size 1, so each rank solved its own frames. The result then took each tile
from its lowest rank, and nothing compared the ranks.

**Fix.** [Every rank gets the front ends](../../decisions/one-kind-of-rank.md). Before a solution is written, one region allreduce gives each rank the published values of its region. A difference above
0.01% of the largest amplitude fails the scan at once, and names the two ranks and the pixel. The reproduction now differs by 0.000.

**Tests.** `test_function_that_sums_with_mpi_gives_the_image_of_one_rank`, `test_invalid_solver_is_reported` and `test_forked_rank_libraries.py`.
