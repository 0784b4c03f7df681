"""Cores, GPUs and memory for each rank. The GPUs are only declared; no device is used."""

import os

import pytest

import lockstep
from support.cluster import LOCKSTEP, run_program, wait_until
from support.python_client import connect_test_module

PRINT_DEVICES = ["sh", "-c", "echo $CUDA_VISIBLE_DEVICES/$OMP_NUM_THREADS"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(worker_count=3, start_arguments=["--gpus", "a,b", "c,d", "e,f"])


def test_each_rank_has_its_own_devices(cluster):
    output = cluster.run("run", "--ranks", 6, "--gpus-per-rank", 1, "--", *PRINT_DEVICES).stdout
    assert sorted(output.split()) == [f"{gpu}/1" for gpu in "abcdef"]

    def describe_rank(gang, _):
        yield os.environ["CUDA_VISIBLE_DEVICES"], os.environ["OMP_NUM_THREADS"], gang.local_rank_count

    with connect_test_module(cluster, __name__) as client:
        source = client.parallelize([0])
        ranks = source.map_gang(describe_rank, 3, gpus_per_rank=2, cores_per_rank=3).collect()
        assert sorted(ranks) == [(gpus, "3", 1) for gpus in ("a,b", "c,d", "e,f")]
        memory_bytes = client.get_cluster().workers[0].memory_bytes * 2 // 3
        ranks = source.map_gang(describe_rank, 3, memory_per_rank=memory_bytes).collect()
        assert [local_rank_count for *_, local_rank_count in ranks] == [1, 1, 1]
        with pytest.raises(lockstep.InvalidArgumentError, match="rank_count 4 exceeds the 3 ranks"):
            source.map_gang(describe_rank, 4, memory_per_rank=memory_bytes).collect()


def test_gang_waits_for_gpus_that_another_holds_across_a_failover(cluster):
    def submit_gang(rank_count, *command):
        options = ["--gpus-per-rank", 1, "--cores-per-rank", 2, "--memory-per-rank", "1MB"]
        return cluster.submit_program("--ranks", rank_count, *options, "--", *command)

    def sum_used(name):
        return sum(worker[name] - worker[f"free_{name}"] for worker in cluster.get_status()["workers"])

    holder_id = submit_gang(6, "sleep", "600")
    cluster.wait_for_running_attempt(holder_id)
    assert cluster.run("run", "--ranks", 1, "--", *PRINT_DEVICES).stdout == "/1\n"
    cluster.kill_node("coordinator-1")
    cluster.start()
    waiting_id = submit_gang(2, "true")
    wait_until(lambda: "0 of 2 ranks with 2 cores, 1 GPU" in cluster.get_job(waiting_id)["wait_reason"])
    assert list(map(sum_used, ["slot_count", "gpu_count", "memory_bytes"])) == [12, 6, 6_000_000]
    cluster.run("job", "cancel", holder_id)
    cluster.run("job", "wait", waiting_id)


def test_temporary_cluster_uses_the_visible_gpus():
    environment = {"PATH": os.environ["PATH"], "CUDA_VISIBLE_DEVICES": "3,5"}
    command = [LOCKSTEP, "run", "--ranks", 2, "--gpus-per-rank", 1, "--cores-per-rank", 6]
    output = run_program(*command, "--", *PRINT_DEVICES, env=environment).stdout
    assert sorted(output.split()) == ["3/6", "5/6"]


def test_device_with_the_local_rank_is_the_own_one_with_either_visibility(cluster):
    def list_devices(*options):
        command = ["sh", "-c", "echo $CUDA_VISIBLE_DEVICES/$LOCAL_RANK/$LOCAL_WORLD_SIZE/$NCCL_SOCKET_IFNAME"]
        output = cluster.run("run", "--ranks", 6, "--gpus-per-rank", 1, *options, "--", *command).stdout
        return sorted(output.split())

    assert list_devices() == [f"{gpu}/0/1/=lo" for gpu in "abcdef"]
    expected = [f"{gpus}/{local_rank}/2/=lo" for gpus in ("a,b", "c,d", "e,f") for local_rank in (0, 1)]
    assert list_devices("--gpu-visibility", "node") == expected
    result = cluster.run("run", "--ranks", 1, "--env=LOCKSTEP_GPU_VISIBILITY=all", "--", "true", check=False)
    assert "LOCKSTEP_GPU_VISIBILITY is 'all', expected 'rank' or 'node'" in result.stderr
