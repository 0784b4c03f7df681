# A region allreduce added and overwrote the patches of idle ranks

Found by the tester of clients: in `run_on_first_ranks`, a sum was 1111 instead of 101. The plan did not record who had declared a patch.

Each use of a tile now has its owner, and an execution skips the private patches of idle ranks. Patches in node buffers belong to the node.
The cost is one comparison per patch and tile.

`test_region_sum_omits_the_private_patches_of_idle_ranks` shows it.
