"""A user's later jobs are forked from a process that has imported their libraries."""

import contextlib
import os
import re
import signal
import subprocess

import pytest

from support.cluster import is_process_running, kill_process, wait_until
from support.python_client import connect_test_module

# It takes the name of a library that templates import.
LIBRARY_SOURCE = """import os
import_pid = os.getpid()
job_ids = []
try:
    from optional_backend import version
except ImportError:
    version = {}
"""


def describe_library(gang, _):
    import pandas

    pandas.job_ids.append(os.environ["LOCKSTEP_JOB_ID"])
    assert pandas.job_ids == [str(gang.job_id)] and gang.allreduce([1])[0] == gang.rank_count
    print(f"output of job {gang.job_id}")
    yield pandas.import_pid, pandas.version


class WarmWorker:
    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.library_directory = directory / "second"
        self.earlier_directory = directory / "first"
        self.library_directory.mkdir()
        self.write_library(1)

    def write_library(self, version, directory=None):
        ((directory or self.library_directory) / "pandas.py").write_text(LIBRARY_SOURCE.format(version))

    @contextlib.contextmanager
    def connect(self, **variables):
        variables["PYTHONPATH"] = f"{self.earlier_directory}:{self.library_directory}"
        with connect_test_module(self.cluster, __name__, environment=variables) as client:
            yield client

    def run_gang(self, function=describe_library, **variables):
        with self.connect(PYTHONDONTWRITEBYTECODE="1", **variables) as client:
            return client.parallelize([0], 1).map_gang(function, 2).collect()

    def list_template_pids(self):
        return list(map(int, re.findall(r'template is ready" pid=(\d+)', self.cluster.read_log("worker-1"))))


@pytest.fixture
def worker(start_cluster, tmp_path):
    worker = WarmWorker(start_cluster(worker_count=1), tmp_path)
    worker.run_gang()
    (worker.template_pid,) = wait_until(worker.list_template_pids)
    return worker


def test_later_gangs_and_tasks_share_the_import_but_no_state(worker):
    for _ in range(2):
        assert worker.run_gang() == [(worker.template_pid, 1)] * 2
    assert worker.cluster.run("job", "logs", 3).stdout.count("output of job 3") == 2
    with worker.connect(PYTHONDONTWRITEBYTECODE="1") as client:
        pids = client.parallelize(range(4), 4).map(lambda _: __import__("pandas").import_pid).collect()
    assert pids == [worker.template_pid] * 4
    worker.cluster.stop()
    assert not is_process_running(worker.template_pid)


@pytest.mark.parametrize("is_shadowed", [False, True])
def test_job_never_sees_an_outdated_library(worker, is_shadowed):
    worker.earlier_directory.mkdir()
    worker.write_library(2, worker.earlier_directory if is_shadowed else None)
    assert {version for _, version in worker.run_gang()} == {2}
    wait_until(lambda: len(worker.list_template_pids()) == 2)
    assert worker.run_gang() == [(worker.list_template_pids()[1], 2)] * 2


def test_job_sees_an_optional_module_that_has_appeared_or_was_repaired(worker):
    backend_file = worker.library_directory / "optional_backend.py"
    backend_file.write_text("raise ImportError")
    assert worker.run_gang()[0][0] != worker.template_pid
    wait_until(lambda: len(worker.list_template_pids()) == 2)
    assert worker.run_gang() == [(worker.list_template_pids()[1], 1)] * 2
    backend_file.write_text("version = 2")
    assert {version for _, version in worker.run_gang()} == {2}


def test_other_environment_or_user_gets_no_template(worker, monkeypatch):
    assert worker.run_gang(LOCKSTEP_WARM_TEMPLATES="0")[0][0] != worker.template_pid
    cluster = worker.cluster
    cluster.run("cluster", "add-user", "--directory", cluster.directory, "bob")
    monkeypatch.setattr(cluster, "client_file", cluster.directory / "users/bob")
    assert worker.run_gang()[0][0] != worker.template_pid


def test_job_starts_without_a_template_that_is_stopped(worker):
    os.kill(worker.template_pid, signal.SIGSTOP)
    assert [version for _, version in worker.run_gang()] == [1, 1]
    wait_until(lambda: not is_process_running(worker.template_pid))


def test_forked_job_is_isolated_and_leaves_no_process(worker):
    has_namespaces = "namespaces are unavailable" not in worker.cluster.read_log("worker-1")

    def start_daemon(gang, _):
        import pandas

        daemon = subprocess.Popen(["setsid", "sleep", "600"])
        yield pandas.import_pid, daemon.pid, os.access(f"/proc/{pandas.import_pid}/root/etc", os.R_OK)

    for import_pid, daemon_pid, reaches_template in worker.run_gang(start_daemon):
        assert (import_pid, reaches_template) == (worker.template_pid, not has_namespaces)
        wait_until(lambda: not is_process_running(daemon_pid))
    kill_process(worker.cluster.get_node_pid("worker-1"))
    wait_until(lambda: not is_process_running(worker.template_pid))
