"""What a job can read on its worker, and what remains of it when the worker is killed."""

import contextlib
import os
import resource
import shutil
import signal
import tempfile
from pathlib import Path

import pytest

from support.cluster import (
    LOCKSTEP, ClusterClient, is_process_running, kill_process, read_parent_pids, run_program, wait_until
)
from support.job_program import JOB_PROGRAM
from support.python_client import connect_test_module

NOBODY_ID = 65534
RLIMIT_LOCKS = 10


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


def test_replaced_users_directory_is_hidden_from_new_and_running_jobs(cluster, require_namespaces):
    bob = add_user(cluster, "bob")
    attempt = bob.wait_for_running_attempt(bob.submit_program("--ranks", 1, "--", "sleep", "600"))
    shutil.rmtree(cluster.directory / "users")
    add_user(cluster, "alice")
    command = make_search_command(cluster.directory)
    assert add_user(cluster, "bob").run("run", "--ranks", 1, "--", "sh", "-c", command).stdout == ""
    assert os.listdir(f"/proc/{attempt['ranks'][0]['pid']}/root{cluster.directory}/users") == []


def test_data_directory_that_is_created_later_is_hidden(cluster, require_namespaces, tmp_path):
    directory = tmp_path / "copy"
    shutil.copytree(cluster.directory, directory, ignore=shutil.ignore_patterns("data"))
    worker = cluster.start_command(
        *("worker", "--config", directory / "nodes/worker.toml", "--worker-id", 2, "--slots", 1),
        *("--data-directory", tmp_path / "worker", "--labels", "late"),
    )
    wait_until(lambda: any(entry["pid"] == worker.pid for entry in cluster.get_status()["workers"]))
    (directory / "data/etcd-1").mkdir(parents=True)
    assert cluster.run("run", "--ranks", 1, "--labels", "late", "--", "ls", directory / "data").stdout == ""


def test_write_to_a_hidden_directory_fails(cluster, require_namespaces):
    command = ["run", "--ranks", 1, "--max-attempts", 1, "--", "touch", cluster.directory / "data/result"]
    result = cluster.run(*command, check=False)
    assert result.returncode == 1 and "Read-only file system" in result.stderr


def test_worker_without_namespaces_admits_other_users_only_on_request(cluster, require_namespaces, tmp_path):
    def restart_without_namespaces():
        cluster.stop()
        prefix = "unshare --map-root-user setpriv --bounding-set=-sys_admin --inh-caps=-sys_admin".split()
        run_program(*prefix, LOCKSTEP, "cluster", "start", "--directory", cluster.directory)

    restart_without_namespaces()
    bob = add_user(cluster, "bob")
    cluster.run("run", "--ranks", 1, "--", "true")
    result = bob.run("run", "--ranks", 1, "--", "touch", tmp_path / "has-run", check=False)
    assert "cannot create namespaces" in result.stderr and not (tmp_path / "has-run").exists()
    with connect_test_module(bob, __name__) as client, pytest.raises(Exception, match="create namespaces"):
        client.parallelize([1]).map(str).collect()
    with open(cluster.directory / "nodes/worker.toml", "a") as file:
        file.write('\njob_isolation = "off"\n')
    restart_without_namespaces()
    bob.run("run", "--ranks", 1, "--", "true")


def find_watcher_pid(cluster):
    marker = resource.prlimit(cluster.get_node_pid("worker-1"), RLIMIT_LOCKS)[0]
    for pid in read_parent_pids():
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/cmdline").read_bytes().endswith(b"descendant-guard\0%d\0" % marker):
                return pid


def start_daemon(cluster, prefix=""):
    """Return the pid of a process of a job that has left its rank's session."""
    script = f"(setsid {prefix} sh -c 'echo $$; exec sleep 600' &); exec sleep 600"
    job_id = cluster.submit_program("--ranks", 1, "--", "sh", "-c", script)
    return int(wait_until(lambda: cluster.run("job", "logs", job_id).stdout).split()[-1])


def assert_process_ends_with_worker(cluster, pid, timeout_seconds=60):
    cluster.kill_node("worker-1")
    try:
        wait_until(lambda: not is_process_running(pid), timeout_seconds)
    except TimeoutError:
        kill_process(pid)
        raise AssertionError(f"process {pid} has outlived its worker") from None


def test_daemon_that_changes_its_limit_ends_with_the_killed_worker(cluster, require_namespaces):
    assert_process_ends_with_worker(cluster, start_daemon(cluster, "prlimit --locks=5"))


def test_daemon_ends_with_the_killed_worker_after_its_watcher_was_killed(cluster):
    pid = start_daemon(cluster)
    kill_process(find_watcher_pid(cluster))
    wait_until(lambda: find_watcher_pid(cluster), timeout_seconds=60)
    assert_process_ends_with_worker(cluster, pid)


def test_daemon_ends_if_the_worker_and_its_watcher_are_killed_together(cluster):
    pid = start_daemon(cluster)
    os.kill(cluster.get_node_pid("worker-1"), signal.SIGSTOP)
    kill_process(find_watcher_pid(cluster))
    assert_process_ends_with_worker(cluster, pid)


def find_watchdog_pid(cluster):
    marker = resource.prlimit(cluster.get_node_pid("worker-1"), RLIMIT_LOCKS)[0]
    for pid in read_parent_pids():
        with contextlib.suppress(OSError):
            is_watchdog = Path(f"/proc/{pid}/comm").read_text() == "scope-watchdog\n"
            if is_watchdog and f" {marker} " in Path(f"/proc/{pid}/limits").read_text():
                return pid


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing remains that could kill the daemon")
def test_daemon_ends_if_the_worker_its_watcher_and_its_watchdog_are_killed_together(cluster):
    pid = start_daemon(cluster)
    os.kill(cluster.get_node_pid("worker-1"), signal.SIGSTOP)
    kill_process(find_watcher_pid(cluster))
    kill_process(find_watchdog_pid(cluster))
    assert_process_ends_with_worker(cluster, pid, timeout_seconds=1)
