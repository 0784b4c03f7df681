"""Rounds with idle ranks, delayed sums and queued checkpoints, and their timeline."""

import collections
import json
import os
import signal
import time

import numpy as np
import pytest

import lockstep
from support.python_client import connect_test_module

ROUND_COUNT = 12
SLOT_COUNT = 2


@pytest.fixture
def client(shared_cluster):
    with connect_test_module(shared_cluster, __name__) as client:
        yield client


def sum_rounds(gang, _):
    sums = gang.allocate_array((SLOT_COUNT, 64, 64), np.int32, is_node_shared=True)
    plan = gang.plan_region_allreduce(lockstep.RegionArray((64, 64), np.int32, [(0, 0, sums[0])]))
    checkpoint = gang.restore_checkpoint(shared_state=0)
    totals = gang.allocate_array(1, np.int64, is_node_shared=True)

    def start_round(round_number):
        with gang.record_span('fill "sums"'):
            sums[round_number % SLOT_COUNT] = round_number if gang.node_index == gang.node_count - 1 else 0
        return plan.start(round_number % SLOT_COUNT * sums.strides[0])

    def run_rounds():
        totals[0] = checkpoint.shared_state
        request = start_round(checkpoint.round_number + 1)
        for round_number in range(checkpoint.round_number + 1, ROUND_COUNT + 1):
            next_request = start_round(round_number + 1)
            gang.advance_requests()
            request.wait()
            request = next_request
            totals[0] += sums[round_number % SLOT_COUNT, -1, -1]
            gang.save_checkpoint(round_number, int(totals[0]), maximum_pending_count=3)
            if (round_number, gang.attempt_number, gang.rank) == (8, 1, 0):
                os.kill(os.getpid(), signal.SIGKILL)
        request.wait()
        gang.start_node_allreduce(totals, "minimum").wait()

    gang.set_background_progress(False)
    gang.run_on_first_ranks(1, run_rounds)
    yield checkpoint.round_number, int(gang.allreduce(totals.copy())[0]), gang.node_count


def test_restores_queued_checkpoints_and_exports_the_timeline(shared_cluster, client, tmp_path):
    job = client.parallelize([0]).map_gang(sum_rounds, 9).submit()
    ((restored_round, total, node_count),) = set(job.collect())
    assert 5 <= restored_round <= 8
    assert total == 9 * sum(range(ROUND_COUNT + 1))

    shared_cluster.run("job", "timeline", str(job.job_id), "--output", str(tmp_path / "timeline.json"))
    events = json.loads((tmp_path / "timeline.json").read_text())["traceEvents"]
    processes = [event for event in events if event["name"] == "process_name"]
    process_ids = [event["pid"] for event in processes if "attempt 2" in event["args"]["name"]]
    assert len(process_ids) == node_count
    for process_id in process_ids:
        counts = collections.Counter(event["name"] for event in events if event["pid"] == process_id)
        assert counts["save_checkpoint"] == ROUND_COUNT - restored_round
        for name in ('fill "sums"', "region_allreduce", "wait region_allreduce"):
            assert counts[name] == ROUND_COUNT - restored_round + 1
        assert counts["allreduce"] == 1


def test_idle_ranks_outlast_the_collective_timeout(client):
    def compute_on_first_rank(gang, _):
        gang.run_on_first_ranks(1, lambda: time.sleep(2.5))
        yield int(gang.allreduce(np.array([1]))[0])

    options = lockstep.JobOptions(collective_timeout_seconds=1)
    job = client.parallelize([0]).map_gang(compute_on_first_rank, 2).submit(options)
    assert job.collect() == [2, 2]


def test_job_reports_the_exception_of_an_active_rank(client):
    def fail_on_first_rank(gang, _):
        gang.run_on_first_ranks(1, lambda: 1 / 0)

    with pytest.raises(lockstep.JobFailedError, match="ZeroDivisionError"):
        client.parallelize([0]).map_gang(fail_on_first_rank, 3).collect()


def sum_rows_incrementally(gang, _):
    sums = gang.allocate_array((96, 64), np.int32)
    plan = gang.plan_region_allreduce(lockstep.RegionArray((96, 64), np.int32, [(0, 0, sums)]))
    request = plan.start_incremental()
    for row in range(0, 96, 32):
        assert not request.is_complete()
        sums[row:row + 32] = row
        plan.finish_tiles(row, 0, (32, 64))
    request.wait()
    yield tuple(np.unique(sums).tolist())


def test_sums_tiles_that_are_written_after_the_start(client):
    assert set(client.parallelize([0]).map_gang(sum_rows_incrementally, 9).collect()) == {(0, 9 * 32, 9 * 64)}
