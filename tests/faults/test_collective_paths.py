"""Faults inside the collective paths that only one node, or the workers of one host, select."""

import contextlib
import itertools
import os
import signal
import threading

import numpy as np
import pytest

import lockstep
from support.python_client import connect_test_module

ONE_NODE_RANK_COUNT = 3
TWO_NODE_RANK_COUNT = 9  # The second node has one rank.
FOUR_NODE_RANK_COUNT = 25  # With fewer nodes, a binomial tree also relays no block.
SIGNALS_BY_ATTEMPT = {1: signal.SIGKILL, 2: signal.SIGSTOP}
FAULT_FREE_CALL_COUNT = 3


def make_values(gang, rank, call_index, shape):
    return np.full(shape, (1000 * call_index + 100 * gang.attempt_number) + rank)


def make_all_values(gang, call_index, element_count):
    return np.array([make_values(gang, rank, call_index, element_count) for rank in range(gang.rank_count)])


def check_eager_collectives(gang, call_index, element_count):
    values = make_all_values(gang, call_index, element_count)
    own_values = values[gang.rank]
    # Rank 0 only sends, so it runs ahead.
    results = [
        (gang.broadcast(own_values.copy()), values[0]),
        (gang.scatter(values, np.empty_like(own_values)), own_values),
        (gang.gather(own_values, root=1), values),
        (gang.reduce(own_values, root=1), values.sum(axis=0)),
    ]
    return all(np.array_equal(*pair) for pair in (results if gang.rank == 1 else results[:2]))


def check_all_to_all(gang, call_index, element_count):
    blocks = gang.all_to_all(make_values(gang, gang.rank, call_index, (gang.rank_count, element_count)))
    return all((block == make_values(gang, rank, call_index, 1)).all() for rank, block in enumerate(blocks))


def check_allreduce(gang, call_index, element_count):
    sums = gang.allreduce(make_values(gang, gang.rank, call_index, element_count))
    return (sums == sum(make_values(gang, rank, call_index, 1) for rank in range(gang.rank_count))).all()


def check_reduce_scatter(gang, call_index, element_count):
    values = make_all_values(gang, call_index, element_count)
    return np.array_equal(gang.reduce_scatter(values), gang.rank_count * values[gang.rank])


def select_root(gang, call_index):
    """Cycle through the rank that fails, the only rank of a node, and a rank that has no connection."""
    return [0, gang.rank_count - 1, gang.rank_count - 2][call_index % 3]


def check_scatter(gang, call_index, element_count):
    values = make_all_values(gang, call_index, element_count)
    block = gang.scatter(values, np.zeros_like(values[0]), root=select_root(gang, call_index))
    return np.array_equal(block, values[gang.rank])


def check_gather(gang, call_index, element_count):
    values = make_all_values(gang, call_index, element_count)
    root = select_root(gang, call_index)
    blocks = gang.gather(values[gang.rank], root=root)
    return gang.rank != root or np.array_equal(blocks, values)


PATHS = {
    "announcement_ring": (check_eager_collectives, ONE_NODE_RANK_COUNT, 100),
    "process_reads": (check_all_to_all, ONE_NODE_RANK_COUNT, 400_000),
    "staged_reduction": (check_allreduce, ONE_NODE_RANK_COUNT, 1_000_000),
    "recursive_doubling": (check_allreduce, TWO_NODE_RANK_COUNT, 100),
    "ring": (check_allreduce, TWO_NODE_RANK_COUNT, 200_000),
    "direct_scatter": (check_scatter, FOUR_NODE_RANK_COUNT, 2_000),
    "direct_gather": (check_gather, FOUR_NODE_RANK_COUNT, 2_000),
}


@contextlib.contextmanager
def connect_gang_runner(cluster):
    with connect_test_module(cluster, __name__, max_user_failures=2) as client:
        yield lambda function, rank_count: client.parallelize([0]).map_gang(function, rank_count).collect()


@pytest.fixture
def run_gang(shared_cluster):
    with connect_gang_runner(shared_cluster) as runner:
        yield runner


def check_calls_with_faults(run_gang, tmp_path, check_call, rank_count, element_count):
    def repeat_calls(gang, _):
        signal_number = SIGNALS_BY_ATTEMPT.get(gang.attempt_number)
        for call_index in itertools.count() if signal_number else range(FAULT_FREE_CALL_COUNT):
            if gang.rank == 0 and call_index == FAULT_FREE_CALL_COUNT:
                threading.Timer(0.02, os.kill, [os.getpid(), signal_number]).start()
            if not check_call(gang, call_index, element_count):
                (tmp_path / f"wrong-{gang.attempt_number}-{gang.rank}-{call_index}").touch()
        yield gang.attempt_number

    assert run_gang(repeat_calls, rank_count) == [len(SIGNALS_BY_ATTEMPT) + 1] * rank_count
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("path", PATHS)
def test_killed_and_paused_rank_cause_no_wrong_result(run_gang, tmp_path, path):
    check_calls_with_faults(run_gang, tmp_path, *PATHS[path])


@pytest.mark.parametrize(
    ("check_call", "slot_count"),
    [pytest.param(check_all_to_all, 1, id="bruck"), pytest.param(check_reduce_scatter, 7, id="two_trees")],
)
def test_faults_cause_no_wrong_result_on_five_workers(start_cluster, tmp_path, check_call, slot_count):
    with connect_gang_runner(start_cluster(worker_count=5, slot_count=slot_count)) as runner:
        check_calls_with_faults(runner, tmp_path, check_call, rank_count=5 * slot_count, element_count=2)


def test_senders_that_disagree_in_their_last_call_commit_nothing(run_gang):
    with pytest.raises(lockstep.JobFailedError, match="mismatch"):
        run_gang(lambda gang, _: gang.broadcast(np.zeros(1), root=gang.rank), ONE_NODE_RANK_COUNT)


def test_receivers_that_wait_for_each_other_are_reported(run_gang):
    with pytest.raises(lockstep.JobFailedError, match=r"(?s)broadcast.*(root=0.*root=1|root=1.*root=0)"):
        run_gang(lambda gang, _: gang.broadcast(np.zeros(1), root=1 - gang.rank), 2)
