"""Calls random collectives, and compares every element of each result with NumPy's."""

import numpy as np

KINDS = (
    *("barrier", "allreduce", "reduce", "reduce_scatter", "broadcast", "allgather", "allgather_v"),
    *("gather", "scatter", "all_to_all", "all_to_all_v", "send"),
)
# On both sides of the limits of eager collectives, direct reads and staging rounds.
ELEMENT_COUNTS = (0, 1, 1, 2, 5, 7, 9, 31, 64, 65, 128, 129, 256, 257, 512, 513, 4095, 4096, 4097, 70_001)
BUFFER_ELEMENT_COUNT = 600_000


class CollectiveCaller:
    """A rank's input depends on its element of `nonces` and on the number of the call."""

    def __init__(self, gang, nonces, rank_generator):
        self._gang = gang
        self._nonces = np.array(nonces, np.uint64)
        self._rank_generator = rank_generator
        self._call_number = 0
        self._shared_input = gang.allocate_array(BUFFER_ELEMENT_COUNT, np.uint64)
        self._shared_output = gang.allocate_array(BUFFER_ELEMENT_COUNT, np.uint64)
        self._node_output = gang.allocate_array(BUFFER_ELEMENT_COUNT, np.uint64, is_node_shared=True)

    def call_collective(self, kind, element_count, uses_node_output, root):
        """Return whether the result is correct."""
        self._call_number += 1
        count = min(element_count, BUFFER_ELEMENT_COUNT // self._gang.rank_count)
        values, expected, arguments = self._describe_call(kind, count, root)
        source = self._select_buffer(self._shared_input, values.shape)
        source[...] = values
        output = self._select_buffer(self._shared_output, expected.shape)
        if uses_node_output and kind in ("allreduce", "allgather", "broadcast"):
            output = self._node_output[: expected.size].reshape(expected.shape)
            if kind == "broadcast":
                self._gang.node_barrier()  # The root is about to write the node buffer.
        self._execute_call(kind, source, output, arguments)
        source[...] = 0  # No other rank may read the input after the call has returned.
        return np.array_equal(output, expected)

    def _execute_call(self, kind, source, output, arguments):
        gang = self._gang
        is_asynchronous = self._rank_generator.random() < 0.2
        function = getattr(gang.start if is_asynchronous else gang, "receive" if kind == "send" else kind)
        pending_requests = []
        if kind == "barrier":
            request = function()
        elif kind == "send":
            pending_requests.append(gang.start.send(source, arguments["receiver"]))
            request = function(output, arguments["sender"])
        elif kind == "broadcast":
            if gang.rank == arguments["root"]:
                output[...] = source
            request = function(output, **arguments)
        else:
            request = function(source, out=output, **arguments)
        for pending_request in pending_requests + ([request] if is_asynchronous else []):
            pending_request.wait()

    def _select_buffer(self, shared_buffer, shape):
        if self._rank_generator.random() < 0.3:
            return shared_buffer[: int(np.prod(shape))].reshape(shape)
        return np.zeros(shape, np.uint64)

    def _make_blocks(self, senders, receivers, count):
        factors = self._nonces[senders] + np.uint64(1000 * self._call_number) + np.uint64(receivers)
        return np.multiply.outer(factors, np.arange(1, count + 1, dtype=np.uint64))

    def _describe_call(self, kind, count, root):
        """Return this rank's input, its expected output and the other arguments."""
        rank, rank_count = self._gang.rank, self._gang.rank_count
        ranks, empty = np.arange(rank_count), np.empty(0, np.uint64)
        if kind in ("reduce_scatter", "scatter", "all_to_all", "all_to_all_v"):
            sent, received = self._make_blocks(rank, ranks, count), self._make_blocks(ranks, rank, count)
        else:
            sent, received = self._make_blocks(rank, 0, count), self._make_blocks(ranks, 0, count)

        def get_counts(senders, receivers):
            return count * ((senders + 2 * receivers + root) % 3) // 2

        def join_blocks(blocks, counts):
            return np.concatenate([block[:length] for block, length in zip(blocks, counts)])

        match kind:
            case "barrier":
                return empty, empty, {}
            case "allreduce" | "reduce_scatter":
                return sent, received.sum(axis=0), {}
            case "allgather" | "all_to_all":
                return sent, received, {}
            case "reduce":
                return sent, received.sum(axis=0) if rank == root else empty, dict(root=root)
            case "gather":
                return sent, received if rank == root else empty, dict(root=root)
            case "broadcast" | "scatter":
                return sent, received[root], dict(root=root)
            case "allgather_v":
                counts = get_counts(ranks, 0)
                return sent[: counts[rank]], join_blocks(received, counts), dict(counts=counts)
            case "all_to_all_v":
                send_counts, receive_counts = get_counts(rank, ranks), get_counts(ranks, rank)
                arguments = dict(send_counts=send_counts, receive_counts=receive_counts)
                return join_blocks(sent, send_counts), join_blocks(received, receive_counts), arguments
            case "send":
                sender = (rank - root) % rank_count
                return sent, received[sender], dict(sender=sender, receiver=(rank + root) % rank_count)
