"""Starting and stopping clusters on one host."""

import resource
from pathlib import Path

import pytest

from support.cluster import ClusterClient, is_process_running, make_environment, run_lockstep, wait_until


def get_node_pids(cluster):
    return {name: cluster.get_node_pid(name) for name in cluster.list_node_names()}


def test_start_restarts_only_the_missing_nodes(cluster):
    old_pids = get_node_pids(cluster)
    cluster.kill_node("worker-2")
    cluster.kill_node("etcd-1")
    cluster.start()
    assert {name for name, _ in get_node_pids(cluster).items() - old_pids.items()} == {"worker-2", "etcd-1"}
    cluster.run("run", "--ranks", 32, "--", "true")


def test_stop_ends_paused_nodes_and_keeps_the_jobs(start_cluster):
    cluster = start_cluster(coordinator_count=3)
    cluster.run("run", "--ranks", 2, "--", "true")
    pids = get_node_pids(cluster).values()
    cluster.pause_node("worker-1")
    cluster.stop()
    assert not any(map(is_process_running, pids))
    run_lockstep("cluster", "start", "--directory", cluster.directory)
    assert [job["state"] for job in cluster.list_jobs()] == ["succeeded"]
    assert len(cluster.get_status()["coordinators"]) == 3


def test_start_reports_why_a_node_exits(cluster):
    cluster.kill_node("worker-1")
    with open(cluster.directory / "nodes/worker.toml", "a") as file:
        file.write("slots = 3\n")
    result = run_lockstep("cluster", "start", "--directory", cluster.directory, check=False)
    assert "worker-1 has exited" in result.stderr and '"slots" is an unknown key' in result.stderr


def test_invalid_options_create_no_files(tmp_path):
    result = run_lockstep("cluster", "start", "--directory", tmp_path, "--coordinators", 2, check=False)
    assert "must be 1 or 3" in result.stderr
    assert not any(tmp_path.iterdir())
    assert "no cluster.toml" in run_lockstep("cluster", "stop", "--directory", tmp_path, check=False).stderr


@pytest.mark.parametrize("failed_step", ["credentials", "etcd_bootstrap"])
def test_start_succeeds_after_an_interrupted_first_start(tmp_path: Path, failed_step: str) -> None:
    arguments = ["cluster", "start", "--directory", tmp_path, "--workers", 1]
    if failed_step == "credentials":
        result = run_lockstep(
            *arguments, check=False, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))
        )
    else:
        (tmp_path / "data").touch()
        result = run_lockstep(*arguments, check=False)
        (tmp_path / "data").unlink()
    assert result.returncode != 0
    try:
        run_lockstep(*arguments)
        ClusterClient(tmp_path / "client.toml").run("run", "--ranks", 1, "--", "true")
    finally:
        run_lockstep("cluster", "stop", "--directory", tmp_path, check=False)
    assert not (tmp_path / "cluster.incomplete").exists()


def test_start_does_not_change_the_directory_of_another_cluster(tmp_path: Path) -> None:
    (tmp_path / "client.toml").touch()
    result = run_lockstep("cluster", "start", "--directory", tmp_path, check=False)
    assert "client.toml already exists" in result.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["client.toml"]


def test_run_without_a_cluster_uses_a_temporary_one(tmp_path):
    result = run_lockstep(
        "run", "--ranks", 40, "--", "echo", env=make_environment() | {"TMPDIR": str(tmp_path)}
    )
    assert result.stdout == "\n" * 40
    assert not any(tmp_path.iterdir())


def test_temporary_cluster_ends_with_its_killed_owner(shared_cluster, tmp_path):
    environment = make_environment() | {"TMPDIR": str(tmp_path)}
    owner = shared_cluster.start_command(
        "run", "--ranks", 1, "--", "sh", "-c", "echo $$; sleep 600", env=environment
    )
    rank_pid = int(owner.stdout.readline())
    status = ClusterClient(next(tmp_path.glob("*/client.toml"))).get_status()
    owner.kill()
    pids = [rank_pid] + [node["pid"] for node in status["coordinators"] + status["workers"]]
    wait_until(lambda: not any(map(is_process_running, pids)) and not any(tmp_path.iterdir()))
