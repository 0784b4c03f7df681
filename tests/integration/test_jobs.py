"""Jobs of a C++ program that links the runtime, on a cluster of separate processes."""

import signal

import pytest
from support.job_program import SubmittedJob

SQUARES = [number**2 for number in range(1000)]
BROADCAST_SUM = sum(range(10))
NOT_FOUND_ERROR_CODE = 2


@pytest.mark.parametrize("signal_number", [0, signal.SIGKILL, signal.SIGSEGV])
def test_shuffle_delivers_each_record_once(shared_cluster, signal_number):
    job = SubmittedJob(shared_cluster, "shuffle", int(signal_number))
    assert job.read_rows() == [(sum(square for square in SQUARES if square % 5 == key),) for key in range(5)]
    assert shared_cluster.get_job(job.job_id)["stages"][1]["retried_task_count"] == bool(signal_number)


def test_executor_runs_several_tasks(start_cluster):
    pids = SubmittedJob(start_cluster(worker_count=1, slot_count=1), "write_pid").read_rows()
    assert len(pids) == 7 and len(set(pids)) == 1


@pytest.mark.parametrize(
    "function, message",
    [
        ("throw_exception", "uncaught exception: frame 7 is missing"),
        ("unregistered", "the program registers no task function 'unregistered'"),
    ],
)
def test_task_failure_names_its_cause(shared_cluster, function, message):
    assert message in SubmittedJob(shared_cluster, function).read_error()


@pytest.mark.parametrize("rank_count", [1, 5, 19])
def test_gang_reads_task_output_and_tasks_read_gang_output(shared_cluster, rank_count):
    job = SubmittedJob(shared_cluster, "gang_between_tasks", process_count=rank_count)
    assert job.read_rows() == [(rank_count * sum(SQUARES),)]


def test_partition_may_exceed_a_block_and_a_read_page(shared_cluster):
    job = SubmittedJob(shared_cluster, "gang_of_large_records", process_count=9)
    assert job.read_rows() == [(sum(range(80)), 80, BROADCAST_SUM)] * 9


def test_service_writes_a_stream_that_tasks_and_a_gang_consume(shared_cluster):
    job = SubmittedJob(shared_cluster, "stream", "job-program-numbers", process_count=9)
    assert job.read_rows() == [(sum(SQUARES), 1000, BROADCAST_SUM)] * 9
    shared_cluster.run("data", "delete", "job-program-numbers")


def make_expected_exchange(rank_count):
    ranks = range(rank_count)
    return [
        (10 * ((rank + 1) % rank_count), NOT_FOUND_ERROR_CODE, sum(1000 * peer + rank for peer in ranks))
        for rank in ranks
    ]


def test_ranks_exchange_values_across_workers(shared_cluster):
    job = SubmittedJob(shared_cluster, "exchange_values", process_count=27)
    assert job.read_rows() == make_expected_exchange(27)


def test_node_may_have_more_ranks_than_one_fork_message_holds(start_cluster):
    job = SubmittedJob(start_cluster(worker_count=1, slot_count=90), "exchange_values", process_count=90)
    assert job.read_rows() == make_expected_exchange(90)


@pytest.mark.parametrize(
    "job_name", ["iterate_with_checkpoints", "iterate_with_moving_owners", "attached_iteration"]
)
@pytest.mark.parametrize("signal_number, restored_round", [(0, 0), (signal.SIGKILL, 5)])
def test_gang_restores_shared_rank_and_array_state(shared_cluster, job_name, signal_number, restored_round):
    round_count, elements_per_tile_row = 9, 24
    job = SubmittedJob(shared_cluster, job_name, int(signal_number), process_count=19)
    increments = [
        (sum(range(1000)), rank, rank * elements_per_tile_row, (rank + 2) * elements_per_tile_row - 1)
        for rank in range(19)
    ]
    expected = [(restored_round, *(round_count * value for value in row)) for row in increments]
    assert job.read_rows() == expected
