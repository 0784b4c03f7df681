# A mismatched node barrier, or an exit before PyTorch's initialization, hung the gang

Found by the tester of collectives, and in a recheck of earlier fixes.

## Node barriers: fixed

`node_barrier`, `allocate_node_buffer` and `run_on_first_ranks` have no sequence number, so no rule of the stall diagnosis saw them. They cannot
get one, because nodes may call them a different number of times. Each rank now publishes its step in the node's barrier. The worker names
a rank that is behind, and the root fails the attempt after 2 s if that rank has finished or waits in a later collective.
`test_mismatched_node_barrier_names_both_ranks` shows it. The first version also timed a node barrier out while the awaited rank made
progress, which a tester found (`BlockedRanksTest.NodeBarrierTimesOutOnlyIfTheAwaitedRankMakesNoProgress`).

## PyTorch: open

A rank that exits with status 0 before `init_process_group` leaves the others waiting until PyTorch's own timeout of 30 minutes. The
rendezvous runs inside rank 0, and the workers see none of it. `job show` now names the finished rank and the waiting ones.

| Option | Objection |
|---|---|
| Fail if `MASTER_PORT` starts listening after a rank's exit | A program may initialize a smaller world on purpose. It also misses an exit of rank 0 |
| Serve the store from the worker | Its protocol is private and differs between PyTorch versions |

`test_exit_before_the_initialization_of_pytorch_fails_the_attempt` is the expected failure.
