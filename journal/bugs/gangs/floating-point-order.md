# Floating-point sums depended on timing and on hosts

Found by the tester of collectives.

- Six equal runs of a region allreduce gave six results. A tile's terms were sorted by address, and the node's shared heap serves ranks in
  the order of their arrival. They now keep the order of the ranks and of each rank's patches.
- A retry with equal ranks per node changed a sum when one node moved to another host, because schedules and tile owners depend on whether
  all nodes share a host. The attempt's record now holds that choice, and a retry with the same ranks per node inherits it.

Such a retry can run with the slower schedules for its hosts.

Tests: `test_region_sum_has_the_order_of_the_ranks_whichever_allocates_first` and `test_retry_on_another_host_keeps_the_bits_of_a_sum`.
