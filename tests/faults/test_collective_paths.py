"""Faults inside the collective paths that only one node, or the workers of one host, select."""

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
SIGNALS_BY_ATTEMPT = {1: signal.SIGKILL, 2: signal.SIGSTOP}
FAULT_FREE_CALL_COUNT = 3


def make_values(gang, rank, call_index, shape):
    return np.full(shape, (1000 * call_index + 100 * gang.attempt_number) + rank)


def check_eager_collectives(gang, call_index, element_count):
    values = np.array([make_values(gang, rank, call_index, element_count) for rank in range(gang.rank_count)])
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


PATHS = {
    "announcement_ring": (check_eager_collectives, ONE_NODE_RANK_COUNT, 100),
    "process_reads": (check_all_to_all, ONE_NODE_RANK_COUNT, 400_000),
    "staged_reduction": (check_allreduce, ONE_NODE_RANK_COUNT, 1_000_000),
    "recursive_doubling": (check_allreduce, TWO_NODE_RANK_COUNT, 100),
    "ring": (check_allreduce, TWO_NODE_RANK_COUNT, 200_000),
}


@pytest.fixture
def run_gang(shared_cluster):
    with connect_test_module(shared_cluster, __name__, max_user_failures=2) as client:
        yield lambda function, rank_count: client.parallelize([0]).map_gang(function, rank_count).collect()


@pytest.mark.parametrize("path", PATHS)
def test_killed_and_paused_rank_cause_no_wrong_result(run_gang, tmp_path, path):
    check_call, rank_count, element_count = PATHS[path]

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


def test_senders_that_disagree_in_their_last_call_commit_nothing(run_gang):
    with pytest.raises(lockstep.JobFailedError, match="mismatch"):
        run_gang(lambda gang, _: gang.broadcast(np.zeros(1), root=gang.rank), ONE_NODE_RANK_COUNT)


def test_receivers_that_wait_for_each_other_are_reported(run_gang):
    with pytest.raises(lockstep.JobFailedError, match=r"(?s)broadcast.*(root=0.*root=1|root=1.*root=0)"):
        run_gang(lambda gang, _: gang.broadcast(np.zeros(1), root=1 - gang.rank), 2)
