"""Retries and minimum rank counts on real clusters."""

import contextlib
import os
import signal

import pytest

import lockstep
from support.cluster import get_gang_stage
from support.job_program import SubmittedJob
from support.python_client import connect_test_module


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(worker_count=4, slot_count=2)


@pytest.fixture
def client(cluster):
    with connect_test_module(cluster, __name__) as client:
        yield client


def fail_on_first_worker(marker_path):
    worker_id = os.environ["LOCKSTEP_WORKER_ID"]
    with contextlib.suppress(FileExistsError):
        os.symlink(worker_id, marker_path)
    if os.readlink(marker_path) == worker_id:
        raise OSError("device error")
    return "succeeded"


def test_retries_leave_defective_worker(client, tmp_path):
    source = client.parallelize([0], partition_count=1)
    gang = source.map_gang(lambda *_: [fail_on_first_worker(tmp_path / "gang")], 2)
    assert gang.collect() == ["succeeded"] * 2
    assert source.map(lambda _: fail_on_first_worker(tmp_path / "task")).collect() == ["succeeded"]


def test_rank_that_is_always_killed_fails_job_after_three_attempts(cluster, client):
    with pytest.raises(lockstep.JobFailedError, match="attempt 3"):
        client.parallelize([0]).map_gang(lambda *_: os.kill(os.getpid(), signal.SIGKILL), 1).collect()
    assert {worker["health"] for worker in cluster.get_status()["workers"]} == {"healthy"}


def test_gang_continues_with_minimum_rank_count_after_worker_is_killed(cluster, client):
    worker_pid = cluster.get_status()["workers"][-1]["pid"]

    def sum_records(gang, records):
        total = gang.allreduce(sum(records))
        if gang.restore_checkpoint().round_number == 0:
            gang.save_checkpoint(1, shared_state=total)
            gang.wait_for_checkpoint()
            if gang.rank == 0:
                os.kill(worker_pid, signal.SIGKILL)
            signal.pause()
        yield total

    numbers = client.parallelize(range(100), partition_count=10)
    assert numbers.map_gang(sum_records, 8, minimum_rank_count=5).collect() == [4950] * 6
    stage = get_gang_stage(cluster.get_job(cluster.list_jobs()[-1]["job_id"]))
    assert stage["attempts"][-1]["restored_round"] == 1
    worker = cluster.get_status()["workers"][-1]
    assert worker["health"] == "degraded" and "lost" in worker["health_reason"]


def test_array_is_restored_on_fewer_ranks(cluster):
    worker_pid = cluster.get_status()["workers"][-1]["pid"]
    job = SubmittedJob(cluster, "restore_array_after_worker_loss", worker_pid, process_count=8)
    assert job.read_rows() == [(100, 107)] * 6


def test_minimum_rank_count_is_validated(client):
    source = client.parallelize([0])
    with pytest.raises(lockstep.LockstepError, match="minimum_rank_count 3 exceeds rank_count 2"):
        source.map_gang(lambda *_: None, 2, minimum_rank_count=3).collect()
    ranks = source.map_gang(lambda gang, _: gang.save_checkpoint(1, rank_state=1), 2, minimum_rank_count=1)
    with pytest.raises(lockstep.JobFailedError, match="cannot save rank_state"):
        ranks.collect()


def test_reported_node_is_quarantined_until_it_is_released(cluster, client):
    def report_last_node(gang, records):
        assert gang.is_new_node
        with pytest.raises(lockstep.InvalidArgumentError, match="node_index is 4"):
            gang.report_defective_node(gang.node_count, "no such node")
        gang.barrier()
        if gang.rank == 0:
            with contextlib.suppress(lockstep.DefectiveNodeError):
                gang.report_defective_node(gang.node_count - 1, "the sums differ")
        yield 0

    def list_quarantined_workers():
        workers = cluster.get_status()["workers"]
        return [worker["worker_id"] for worker in workers if worker["health"] == "quarantined"]

    source = client.parallelize([0])
    with pytest.raises(lockstep.DefectiveNodeError, match="worker 4 .*the sums differ; the worker is quar"):
        source.map_gang(report_last_node, 8).collect()
    job = cluster.get_job(cluster.list_jobs()[-1]["job_id"])
    assert job["error_code"] == "defective_node" and len(get_gang_stage(job)["attempts"]) == 1
    assert list_quarantined_workers() == [4]
    assert source.map_gang(lambda gang, _: [gang.rank_count], 8, minimum_rank_count=1).collect() == [6] * 6
    with pytest.raises(lockstep.DefectiveNodeError, match="the checksum differs$"):
        source.map_gang(lambda gang, _: gang.report_defective_node(None, "the checksum differs"), 2).collect()
    cluster.run("release", "4")
    assert list_quarantined_workers() == []


def test_gang_with_a_checkpoint_keeps_its_other_nodes_when_a_worker_is_stopped(cluster, client):
    worker_pids = {worker["worker_id"]: worker["pid"] for worker in cluster.get_status()["workers"]}

    def stop_last_worker(gang, _):
        if gang.restore_checkpoint().round_number == 0:
            gang.save_checkpoint(1)
            gang.wait_for_checkpoint()
            gang.barrier()
            if gang.rank == gang.rank_count - 1:
                os.kill(worker_pids[int(os.environ["LOCKSTEP_WORKER_ID"])], signal.SIGSTOP)
            signal.pause()
        yield gang.is_new_node

    assert client.parallelize([0]).map_gang(stop_last_worker, 6).collect() == [False] * 4 + [True] * 2
