"""What a job can read on its worker, and what remains of it when the worker is killed."""

import os
import shutil
import tempfile
from pathlib import Path

import pytest

from support.cluster import LOCKSTEP, ClusterClient, is_process_running, run_program, wait_until
from support.job_program import JOB_PROGRAM
from support.python_client import connect_test_module

NOBODY_ID = 65534


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(worker_count=1)


@pytest.fixture
def require_namespaces():
    if run_program("unshare", "--map-root-user", "--mount", "true", check=False).returncode != 0:
        pytest.skip("cannot create namespaces")


def add_user(cluster, name):
    cluster.run("cluster", "add-user", "--directory", cluster.directory, name)
    return ClusterClient(cluster.directory / "users" / name)


def make_search_command(directory):
    return f"find {directory} -name private_key.pem -o -name data.key -o -name '*.block' -o -name '*.wal'"


def test_job_finds_no_key_block_or_metadata(cluster, require_namespaces):
    with connect_test_module(cluster, __name__) as client:
        client.parallelize(range(10), 1).save("private")
        command = make_search_command(cluster.directory)
        assert client.parallelize([command]).map(lambda text: os.popen(text).read()).collect() == [""]
    suffixes = {Path(path).suffix for path in run_program("sh", "-c", command).stdout.split()}
    assert suffixes == {".pem", ".key", ".block", ".wal"}
    assert add_user(cluster, "bob").run("run", "--ranks", 1, "--", "sh", "-c", command).stdout == ""


def test_job_reads_the_files_of_only_its_own_processes(cluster, require_namespaces):
    alice = add_user(cluster, "alice")
    attempt = alice.wait_for_running_attempt(alice.submit_program("--ranks", 1, "--", "sleep", "600"))
    pids = f"$$ {attempt['ranks'][0]['pid']} {cluster.get_node_pid('worker-1')}"
    script = f"for pid in {pids}; do ls /proc/$pid/root/ >/dev/null && echo readable || echo refused; done"
    output = add_user(cluster, "bob").run("run", "--ranks", 1, "--", "sh", "-c", script).stdout
    assert output.split() == ["readable", "refused", "refused"]


def test_service_has_the_credentials_of_only_its_own_user(cluster, require_namespaces):
    script = f"""
        {make_search_command(cluster.directory)}
        {LOCKSTEP} status >/dev/null && ! LOCKSTEP_USER=alice {LOCKSTEP} status 2>&1"""
    bob = add_user(cluster, "bob")
    job_id = run_program(JOB_PROGRAM, "run_command", script, client_file=bob.client_file).stdout.split()[0]
    key_path, refusal = bob.run("job", "logs", job_id).stdout.splitlines()
    assert key_path.endswith("/state/.credentials/private_key.pem")
    assert "user bob may not act as user alice" in refusal


@pytest.mark.skipif(os.geteuid() != 0, reason="the other tests run without root already")
def test_unprivileged_cluster_isolates_jobs(require_namespaces):
    with tempfile.TemporaryDirectory() as directory:
        os.chown(directory, NOBODY_ID, NOBODY_ID)
        for name in ("lockstep", "lockstep-pmix-server"):
            shutil.copy(LOCKSTEP.with_name(name), directory)
        command = ["setpriv", f"--reuid={NOBODY_ID}", f"--regid={NOBODY_ID}", "--clear-groups", "./lockstep"]
        command += ["run", "--ranks", 1, "--", "sh", "-c", f"id -u; {make_search_command(directory)}"]
        result = run_program(*command, cwd=directory, env={"PATH": "/usr/bin", "TMPDIR": directory})
    assert result.stdout == f"{NOBODY_ID}\n"


def test_daemon_of_a_rank_ends_with_the_killed_worker(cluster):
    script = "(setsid env -i sleep 600 & echo $!); exec sleep 600"
    job_id = cluster.submit_program("--ranks", 1, "--", "sh", "-c", script)
    pid = int(wait_until(lambda: cluster.run("job", "logs", job_id).stdout).split()[-1])
    wait_until(lambda: os.getsid(pid) == pid)
    cluster.kill_node("worker-1")
    wait_until(lambda: not is_process_running(pid))
