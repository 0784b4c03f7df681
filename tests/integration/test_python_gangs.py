import os
import signal
import sys

import numpy as np
import pytest

import lockstep
from support.python_client import connect_test_module

RANK_COUNT = 11  # Two workers with unequal rank counts.
RANKS = list(range(RANK_COUNT))


@pytest.fixture
def run_gang(shared_cluster):
    with connect_test_module(shared_cluster, __name__, max_user_failures=2) as client:
        numbers = client.parallelize(range(20), 20)
        yield lambda function, rank_count=RANK_COUNT, **options: numbers.map_gang(
            function, rank_count, **options
        ).collect()


def test_ranks_receive_each_partition_once(run_gang):
    assert run_gang(lambda _, records: records) == list(range(20))
    assigned = run_gang(lambda _, records: [list(records)], 3, partitioner=lambda index: index % 3)
    assert assigned == [list(range(rank, 20, 3)) for rank in range(3)]


def test_every_collective_returns_expected_values(run_gang):
    def run_collectives(gang, _):
        rank = gang.rank
        blocks = 100 * rank + np.arange(RANK_COUNT)
        sending = gang.start.send(rank, (rank + 1) % RANK_COUNT, tag=3)
        results = {
            "receive": gang.receive(np.array(0), (rank - 1) % RANK_COUNT, tag=3),
            "send": sending.wait(),
            "allreduce": gang.allreduce(np.complex64(rank + 1j)),
            "maximum": gang.start.allreduce(np.float32(rank), "maximum").wait(),
            "reduce": gang.reduce([rank], root=9),
            "reduce_scatter": gang.reduce_scatter(blocks),
            "broadcast": gang.broadcast(np.array([rank]), root=10),
            "allgather": gang.allgather(rank),
            "allgather_v": gang.allgather_v(np.full(rank, rank), RANKS),
            "gather": gang.gather(rank, root=1),
            "scatter": gang.scatter(blocks, np.array(0), root=2),
            "all_to_all": gang.all_to_all(blocks),
            "all_to_all_v": gang.all_to_all_v(np.full(sum(RANKS), rank), RANKS, [rank] * RANK_COUNT),
        }
        gang.barrier()
        yield {name: array.tolist() for name, array in results.items()}

    assert run_gang(run_collectives) == [
        {
            "receive": (rank - 1) % RANK_COUNT,
            "send": [],
            "allreduce": sum(RANKS) + RANK_COUNT * 1j,
            "maximum": RANK_COUNT - 1,
            "reduce": [sum(RANKS)] if rank == 9 else [],
            "reduce_scatter": 100 * sum(RANKS) + RANK_COUNT * rank,
            "broadcast": [10],
            "allgather": RANKS,
            "allgather_v": np.repeat(RANKS, RANKS).tolist(),
            "gather": RANKS if rank == 1 else [],
            "scatter": 200 + rank,
            "all_to_all": [100 * source + rank for source in RANKS],
            "all_to_all_v": np.repeat(RANKS, rank).tolist(),
        }
        for rank in RANKS
    ]


def test_allreduce_writes_node_shared_array(run_gang):
    def sum_shared_arrays(gang, _):
        values = gang.allocate_array(300_000, np.float32)
        total = gang.allocate_array(300_000, np.float32, is_node_shared=True)
        values[:] = gang.rank
        yield np.unique(gang.allreduce(values, out=total)).tolist()

    assert run_gang(sum_shared_arrays) == [[sum(RANKS)]] * RANK_COUNT


def test_region_allreduce_equals_dense_allreduce(run_gang):
    def compare_sums(gang, _):
        row, shape = 32 * gang.rank, (32 * RANK_COUNT + 32, 64)
        values = gang.allocate_array((64, 32), np.int64)
        values[:] = np.random.default_rng(gang.rank).integers(1000, size=values.shape)
        dense = np.zeros(shape, np.int64)
        dense[row : row + 64, 32:] = values
        array = lockstep.RegionArray(shape, np.int64, [lockstep.Patch(row, 32, values)])
        gang.plan_region_allreduce(array).run()
        yield np.array_equal(values, gang.allreduce(dense)[row : row + 64, 32:])

    assert run_gang(compare_sums) == [True] * RANK_COUNT


def test_fence_publishes_values(run_gang):
    def exchange_values(gang, _):
        gang.put(f"key {gang.rank}", {"rank": gang.rank})
        gang.fence()
        yield gang.get(f"key {RANK_COUNT - 1 - gang.rank}")["rank"]

    assert run_gang(exchange_values) == RANKS[::-1]


def test_forked_ranks_have_different_random_sequences(run_gang):
    assert len(set(run_gang(lambda *_: [np.random.random()]))) == RANK_COUNT


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_gang_resumes_from_acknowledged_checkpoint(run_gang, signal_number):
    def count_rounds(gang, records):
        restored_round, total, local_total = gang.restore_checkpoint(0, sum(records))
        for round_number in range(restored_round + 1, 7):
            total += int(gang.allreduce(local_total))
            local_total += 1
            gang.save_checkpoint(round_number, total, local_total)
            if (gang.attempt_number, gang.rank, round_number) == (1, 9, 4):
                gang.wait_for_checkpoint()
                os.kill(os.getpid(), signal_number)
        yield gang.attempt_number, restored_round, total

    assert run_gang(count_rounds) == [(2, 4, 6 * 190 + 15 * RANK_COUNT)] * RANK_COUNT


def test_rank_exception_has_traceback(run_gang):
    def fail_in_one_rank(gang, _):
        if gang.rank == 9:
            raise KeyError("missing calibration")
        gang.barrier()

    with pytest.raises(lockstep.JobFailedError, match=r"(?s)rank 9.*fail_in_one_rank.*missing calibration"):
        run_gang(fail_in_one_rank)


def test_mismatched_counts_are_reported(run_gang):
    with pytest.raises(lockstep.JobFailedError, match=r"(?s)allreduce.*(333.*777|777.*333)"):
        run_gang(lambda gang, _: gang.allreduce(np.zeros(333 if gang.rank == 9 else 777, np.uint8)))


def test_oversized_gang_is_refused(run_gang):
    with pytest.raises(lockstep.InvalidArgumentError, match="33"):
        run_gang(lambda *_: None, 33)


def test_exit_inside_run_gang_function_commits_no_truncated_output(shared_cluster):
    code = "import lockstep, os; lockstep.run_gang_function(lambda gang: os._exit(0))"
    with connect_test_module(shared_cluster, __name__, max_user_failures=1) as client:
        dataset = client.parallelize([0], 1).map_program([sys.executable, "-c", code], rank_count=1)
        with pytest.raises(lockstep.JobFailedError, match="status 0 before its stage function returned"):
            dataset.collect()
