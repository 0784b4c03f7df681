"""A rank that returns while others wait for it in an operation that its worker does not see."""

import pytest

import lockstep
from support.python_client import connect_test_module


def leave_group(gang, _):
    group = gang.split(0)
    if gang.rank != 1:
        group.barrier()


def leave_shared_work(gang, _):
    work = lockstep.SharedWork(gang, (1, 1), [[0, 0, 1, 1]], [[0]])
    if gang.rank != 1:
        list(work.iterate_items())


@pytest.mark.parametrize("function", [leave_group, leave_shared_work])
def test_job_fails_and_names_the_rank_that_returned(shared_cluster, function):
    with connect_test_module(shared_cluster, __name__, max_user_failures=1) as client:
        with pytest.raises(lockstep.JobFailedError, match="rank 1 exited with status 0 while rank"):
            client.parallelize([0]).map_gang(function, 3).collect()
