"""Gang.split, and the narrow types and variable counts of the Python collectives."""

import numpy as np
import pytest

import lockstep
from support.python_client import connect_test_module

RANK_COUNT = 10  # Two workers of the shared cluster.


@pytest.fixture
def run_gang(shared_cluster):
    with connect_test_module(shared_cluster, __name__, max_user_failures=1) as client:
        yield lambda function, rank_count: client.parallelize([0]).map_gang(function, rank_count).collect()


def gather_members(gang, _):
    for _ in range(3):  # The earlier groups are released.
        group = gang.split(None if gang.rank == 9 else gang.rank % 2, key=-gang.rank)
    request = gang.start.allreduce(1)
    members = group and group.allgather(gang.rank).tolist()
    pair_sum = group and group.rank < 2 and int(group.create_group([1, 0]).allreduce(gang.rank))
    yield members, group and (group.rank, group.rank_count), pair_sum, int(request.wait())


def test_split_orders_each_color_by_key(run_gang):
    members = [[8, 6, 4, 2, 0], [7, 5, 3, 1]]
    expected = [
        (group, (group.index(rank), len(group)), rank in group[:2] and sum(group[:2]), RANK_COUNT)
        for rank, group in zip(range(9), members * 5)
    ]
    assert run_gang(gather_members, RANK_COUNT) == [*expected, (None, None, None, RANK_COUNT)]


def test_mismatched_calls_in_a_group_fail(run_gang):
    with pytest.raises(lockstep.JobFailedError, match="mismatch"):
        run_gang(lambda gang, _: gang.split(0).allreduce(np.zeros(1 + gang.rank)), 2)


def use_narrow_types_and_counts(gang, _):
    yield [gang.allreduce(np.array(gang.rank + 2, dtype), "product").item() for dtype in "bhHe"]
    yield gang.allreduce(1 << gang.rank, "bitwise_or").item()
    counts, rows = [2, 0, 1], np.arange(6, dtype=np.int16).reshape(3, 2)
    share = gang.scatter_v(rows, counts, np.empty((counts[gang.rank], 2), np.int16), root=1)
    yield share.tolist(), gang.gather_v(share, counts, root=2).tolist()
    yield gang.reduce_scatter_v(rows, counts).tolist()


def test_narrow_types_and_variable_counts(run_gang):
    assert run_gang(use_narrow_types_and_counts, 3) == [
        *([24] * 4, 7, ([[0, 1], [2, 3]], []), [[0, 3], [6, 9]]),
        *([24] * 4, 7, ([], []), []),
        *([24] * 4, 7, ([[4, 5]], [[0, 1], [2, 3], [4, 5]]), [[12, 15]]),
    ]
