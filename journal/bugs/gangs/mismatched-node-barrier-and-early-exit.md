# A mismatched node barrier, or an exit before PyTorch's initialization, hung the gang

Found by the tester of collectives, and in a recheck of earlier fixes.

## Node barriers: fixed

`node_barrier`, `allocate_node_buffer` and `run_on_first_ranks` have no sequence number, so no rule of the stall diagnosis saw them. They cannot
get one, because nodes may call them a different number of times. Each rank now publishes its step in the node's barrier. The worker names
a rank that is behind, and the root fails the attempt after 2 s if that rank has finished or waits in a later collective.
`test_mismatched_node_barrier_names_both_ranks` shows it. The first version also timed a node barrier out while the awaited rank made
progress, which a tester found (`BlockedRanksTest.NodeBarrierTimesOutOnlyIfTheAwaitedRankMakesNoProgress`).

A node barrier against a send or receive of a local rank still waited for the collective timeout. It now fails after 5 s if both ranks sleep; during a transfer through shared memory, one of them
is runnable (`test_node_barrier_against_a_local_receive_names_both_ranks`). A cycle through a third rank still takes the timeout.

## PyTorch: fixed, except for one placement

A rank that exited with status 0 before `init_process_group` left the others waiting until PyTorch's own timeout of 30 minutes. The
rendezvous runs inside rank 0, and the workers take no part in it. Once some ranks have finished and all others sleep, node 0 now reads its state from the sockets:

| Case | Evidence | Why a correct program differs |
|---|---|---|
| Rank 0 runs | Its store has one used connection for each running rank, it has no other TCP socket, and its own connection has carried 100 requests and replies with the sizes of the constructor's poll | The store's constructor polls until the world is complete. In a smaller world it returns once all running ranks have joined, and Gloo opens sockets |
| All ranks of node 0 have exited | After 10 s the worker listens on `MASTER_PORT`, and a rank connects | No process can serve that port any more |

This is inference. A program without a process group whose rank 0 only polls a key with the same sizes, while all other ranks sleep or have finished, would fail wrongly.
The polling was observed only in PyTorch 1.13; a version that waits differently keeps its 30 minutes.

| Rejected option | Objection |
|---|---|
| Fail if `MASTER_PORT` starts listening after a rank's exit | A program may initialize a smaller world on purpose |
| Require a rate of polls, and that rank 0 sleeps | Built first. On a loaded host, the polling rank 0 is slow and almost always runnable |
| Serve the store from the worker | Its protocol is private and differs between PyTorch versions |
| Wrap the rendezvous from a `sitecustomize` module | It would be exact, but would change the start of every Python process of every plain gang |

**Cost.** While some ranks have finished and the others sleep, node 0 lists the host's sockets once a second.

**Tests:** `test_exit_before_the_initialization_of_pytorch_fails_the_attempt`, `test_smaller_world_of_pytorch_continues_after_the_exit_of_another_rank`.

**Still open.** Rank 0 exits while another rank of its worker runs. That rank might serve a smaller world, so the worker must not take the port, and a refused connection leaves no socket to inspect.
`job show` names the ranks. `test_exit_of_rank_0_beside_other_ranks_fails_the_attempt` is the expected failure.
