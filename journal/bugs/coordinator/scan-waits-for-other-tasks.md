# A scan with default settings waited for other users' tasks

Found in the continuous run on 100 machines, and reproduced by the engine tester with tasks on 70% of the slots.

## Causes

The default gang asked for half of all slots, free or not. A scan that arrived during another reserved nothing, so queued tasks took
the slots between the two. A gang of equal priority evicts no task, and tasks have no time limit.

## Fix

- A reconstruction has priority 1 by default. Queued tasks fill any free slot between scans, so no rule without preemption meets the deadline.
- Its default size exceeds 30% of the cluster only as far as slots are free.
- Every scan reserves from its turn on (`defers_reservation`).
- Preemption takes the youngest tasks of the whole cluster. It used to take those of the best-fitting workers, so any task could be
  evicted without limit. Now the oldest always finish, and each task becomes the oldest in turn.

A tester of this fix started another user's gang on 70% of the slots between two scans, after the second had been sized. A default
gang now shrinks to as few as half of its ranks (`test_default_scan_shrinks_to_the_slots_that_another_gang_leaves`). At first only a pipeline's did; the rule is now in
`make_reconstruction_job`, so it covers files and stored scans (`test_scan_from_a_file_shrinks_to_the_slots_that_another_gang_leaves`). A user's solver does not,
because it may depend on its rank count; it needs `minimum_ranks`. That case is open, and the same test has it as an expected failure.
A default minimum would break solvers that save `rank_state`, which a stage with a minimum refuses. Sizing the gang by the free slots would give it one rank
whenever tasks fill the cluster. A fix needs a stage whose first attempt sets its size, which we did not write.

Rejected: reserving for every queued scan at once. Two reservations of half the cluster would evict every task again and again.

## Cost

Tasks that start on the scans' share between two scans lose their work at the next one. In the test, with 10 slots, two scans of three ranks
restart none of the seven oldest tasks. The first version sometimes restarted the seventh, because a reservation did not count the slots of its
own running filter tasks. Those of a third, waiting scan can still displace as many older tasks. A gang that preempts can span more workers. Ranks with several cores or GPUs still choose by worker, and
a gang that is explicitly as large as the cluster evicts everything.

## Tests

`test_consecutive_scans_evict_only_the_youngest_tasks` and `StarvationTest.ConsecutiveGangsNeverEvictTheOldestTasks`.
