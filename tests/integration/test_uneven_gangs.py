"""Gangs whose ranks do different work, or make their calls at different times."""

import os
import re
import signal
import time

import numpy as np
import pytest

import lockstep
from support.cluster import get_gang_stage
from support.python_client import connect_test_module

TWO_NODE_RANK_COUNT = 9  # The second node has one rank.


@pytest.fixture
def run_gang(shared_cluster):
    """A function that returns a gang's records, and fails after one failure of the program."""
    options = dict(max_user_failures=1, collective_timeout_seconds=30)
    with connect_test_module(shared_cluster, __name__, **options) as client:
        yield lambda function, rank_count: client.parallelize([0]).map_gang(function, rank_count).collect()


def test_late_receiver_gets_the_message_of_a_finished_rank(run_gang):
    def send_and_return(gang, _):
        # It exceeds the receive window, and fits into the send buffer.
        values = np.full(100_000, gang.rank)
        if gang.rank == 8:
            gang.send(values, 0)
        elif gang.rank == 0:
            time.sleep(14)
            gang.receive(values, 8)
            yield int(values.sum())

    assert run_gang(send_and_return, TWO_NODE_RANK_COUNT) == [800_000]


@pytest.mark.parametrize("call", ["send", "node_barrier"])
def test_calls_without_a_sequence_number_are_progress(run_gang, call):
    def repeat_call(gang, _):
        gang.barrier()
        gang.set_stall_timeout(1.5)
        for _ in range(60):
            time.sleep(0.05 * (gang.rank == 0))
            if call == "node_barrier":
                gang.node_barrier()
            else:
                (gang.receive if gang.rank else gang.send)(np.zeros(1), 1 - gang.rank)
        yield gang.attempt_number

    assert run_gang(repeat_call, 2) == [1, 1]


@pytest.mark.parametrize(
    "other_call, message",
    [
        ("barrier", r"rank 0 called node_barrier, but rank 1 called collective \d+, barrier"),
        (None, "rank 1 exited with status 0 while rank 0 waited in node_barrier"),
    ],
)
def test_mismatched_node_barrier_names_both_ranks(run_gang, other_call, message):
    def call_differently(gang, _):
        if gang.rank == 0:
            gang.node_barrier()
        elif other_call:
            gang.barrier()

    with pytest.raises(lockstep.JobFailedError, match=message):
        run_gang(call_differently, 2)


def test_node_barrier_against_a_local_receive_names_both_ranks(run_gang):
    def wait_for_each_other(gang, _):
        if gang.rank == 0:
            gang.node_barrier()
        else:
            gang.receive(np.zeros(1), 0)

    with pytest.raises(lockstep.JobFailedError, match="rank 0 called node_barrier, but rank 1 waited for it"):
        run_gang(wait_for_each_other, 2)


def test_region_sum_has_the_order_of_the_ranks_whichever_allocates_first(run_gang):
    def sum_patches(gang, _):
        for rank in (0, 2, 1, 3):
            if rank == gang.rank:
                patch = gang.allocate_array((32, 32), np.float32)
            gang.barrier()
        array = lockstep.RegionArray(patch.shape, np.float32, [lockstep.Patch(0, 0, patch)])
        plan = gang.plan_region_allreduce(array)
        patch[:] = (1e8, 1, -1e8, 1)[gang.rank]
        plan.run()
        yield float(patch[0, 0])

    assert run_gang(sum_patches, 4) == [1.0] * 4


@pytest.mark.parametrize("data_type", [np.int32, np.float32])
def test_region_sum_omits_the_private_patches_of_idle_ranks(run_gang, data_type):
    def sum_on_first_ranks(gang, _):
        values = gang.allocate_array((32, 32), data_type)
        values[:] = 1 << gang.rank
        # Only the idle rank 1 and the other node use the second tile.
        patch = lockstep.Patch(32 * (gang.rank in (1, 8)), 0, values)
        plan = gang.plan_region_allreduce(lockstep.RegionArray((64, 32), data_type, [patch]))
        gang.run_on_first_ranks(1, plan.run)
        yield int(values[0, 0])

    assert run_gang(sum_on_first_ranks, TWO_NODE_RANK_COUNT) == [1 << rank for rank in range(9)]


def test_stall_timeout_applies_after_the_other_ranks_have_finished(run_gang):
    def hang_in_last_rank(gang, _):
        gang.set_stall_timeout(0.5 * gang.rank)
        time.sleep(30 * gang.rank)

    with pytest.raises(lockstep.JobFailedError, match="rank 1 stayed in user code while rank 0 waited"):
        run_gang(hang_in_last_rank, 2)


def test_refused_plan_and_refused_allocation_have_no_effect(run_gang):
    def make_invalid_calls(gang, _):
        values = gang.allocate_array((32, 64), np.int32)
        patches = [lockstep.Patch(row, 0, values) for row in (0, 32)]
        try:
            gang.plan_region_allreduce(lockstep.RegionArray((64, 64), np.int32, patches))
        except lockstep.InvalidArgumentError:
            yield "plan"
        gang.barrier()
        with open("/proc/meminfo") as file:
            sizes = [int(line.split()[1]) << 10 for line in file if line.startswith(("MemT", "SwapT"))]
        try:
            gang.allocate_array(sum(sizes) + 1, np.uint8)  # No page is written.
        except lockstep.LockstepError:
            yield "allocation"
        gang.barrier()

    assert run_gang(make_invalid_calls, 1) == ["plan", "allocation"]


def test_retry_on_another_host_keeps_the_bits_of_a_sum(start_cluster, tmp_path):
    def sum_and_fail_twice(gang, _):
        total = gang.allreduce(np.random.default_rng(gang.rank).normal(size=1000))
        if gang.rank == 3:
            (tmp_path / f"sum-{gang.attempt_number}").write_bytes(total.tobytes())
            if gang.attempt_number <= 2:  # A rank stays on its worker after the first kill.
                os.kill(os.getpid(), signal.SIGKILL)

    cluster = start_cluster(worker_count=4, slot_count=1)
    path = cluster.directory / "nodes/worker.toml"
    path.write_text(re.sub(r'listen_host = ".*"', 'listen_host = "127.0.0.1"', path.read_text()))
    cluster.start_extra_worker(5, "spare", slot_count=1)
    with connect_test_module(cluster, __name__) as client:
        job = client.parallelize([0]).map_gang(sum_and_fail_twice, 4).submit()
        assert get_gang_stage(cluster.wait_for_job(job.job_id))["attempts"][2]["ranks"][3]["worker_id"] == 5
    assert (tmp_path / "sum-1").read_bytes() == (tmp_path / "sum-3").read_bytes()
