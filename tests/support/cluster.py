"""Runs the `lockstep` program and controls local clusters. Uses only the standard library."""

import contextlib
import ctypes
import json
import os
import select
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("LOCKSTEP_BUILD_DIRECTORY", REPOSITORY_DIRECTORY / "build/release"))
LOCKSTEP = BUILD_DIRECTORY / "bin/lockstep"
DEFAULT_TIMEOUT_SECONDS = 120
LOG_TAIL_LINE_COUNT = 40
SYS_PIDFD_OPEN = 434


def wait_until(condition, timeout_seconds=DEFAULT_TIMEOUT_SECONDS, description=None, interval_seconds=0.05):
    """Return the first true result of `condition()`, or raise TimeoutError."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() >= deadline:
            raise TimeoutError(f"not true after {timeout_seconds} s: {description or condition}")
        time.sleep(interval_seconds)
    return result


def make_environment(client_file=None):
    """Return an environment with the built programs in PATH, and `client_file` as its only cluster."""
    environment = dict(os.environ, PATH=f"{LOCKSTEP.parent}:{os.environ['PATH']}")
    environment.pop("LOCKSTEP_CLUSTER", None)
    if client_file:
        environment["LOCKSTEP_CLUSTER"] = str(client_file)
    return environment


def run_program(*command, client_file=None, check=True, timeout_seconds=DEFAULT_TIMEOUT_SECONDS, **options):
    """Return the CompletedProcess with text output. With `check`, a failure raises AssertionError."""
    command = [str(argument) for argument in command]
    options.setdefault("env", make_environment(client_file))
    result = subprocess.run(
        command, capture_output=True, text=True, errors="replace", timeout=timeout_seconds, **options
    )
    if check and result.returncode != 0:
        raise AssertionError(f"{command} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result


def run_lockstep(*arguments, **options):
    return run_program(LOCKSTEP, *arguments, **options)


def is_process_running(pid):
    """Return whether `pid` exists and has not exited. A stopped process is running."""
    descriptor = ctypes.CDLL(None).syscall(SYS_PIDFD_OPEN, pid, 0)  # conda's Python lacks os.pidfd_open.
    if descriptor < 0:
        return False
    try:
        poller = select.poll()
        poller.register(descriptor, select.POLLIN)
        return not poller.poll(0)
    finally:
        os.close(descriptor)


def kill_process(pid):
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_process_running(pid), interval_seconds=0.005)


def read_parent_pids():
    """Return the parent of every process, including those that have exited and are not reaped."""
    parent_pids = {}
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError), open(f"/proc/{name}/stat", "rb") as file:
            parent_pids[int(name)] = int(file.read().rpartition(b")")[2].split()[1])
    return parent_pids


def list_child_pids(parent_pid):
    return [pid for pid, parent in read_parent_pids().items() if parent == parent_pid]


def list_descendant_pids(ancestor_pid):
    parent_pids = read_parent_pids()
    pids = [ancestor_pid]
    for parent_pid in pids:
        pids += [pid for pid, parent in parent_pids.items() if parent == parent_pid]
    return pids[1:]


def list_descriptor_targets(pid):
    targets = []
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            targets.append(os.readlink(path))
    return targets


class TcpSocket(NamedTuple):
    local_address: tuple[str, int]
    remote_address: tuple[str, int]
    is_listening: bool


def list_tcp_sockets(pid):
    """Return the IPv4 sockets of the process `pid`."""

    def parse_address(text):
        host, port = text.split(":")
        return socket.inet_ntoa(int(host, 16).to_bytes(4, sys.byteorder)), int(port, 16)

    targets = list_descriptor_targets(pid)
    rows = [line.split() for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]]
    return [
        TcpSocket(parse_address(row[1]), parse_address(row[2]), is_listening=row[3] == "0A")
        for row in rows
        if f"socket:[{row[9]}]" in targets
    ]


def get_gang_stage(job):
    """Return the first gang stage in the result of `job show`."""
    return next(stage for stage in job["stages"] if stage["kind"] == "gang")


class ClusterClient:
    """Runs commands against the cluster of `client_file`."""

    def __init__(self, client_file):
        self.client_file = Path(client_file)
        self.environment = make_environment(client_file)

    def run(self, *arguments, **options):
        return run_lockstep(*arguments, client_file=self.client_file, **options)

    def run_json(self, *arguments, **options):
        return json.loads(self.run("--json", *arguments, **options).stdout)

    def get_status(self):
        return self.run_json("status")

    def list_jobs(self):
        return self.run_json("job", "list")["jobs"]

    def get_job(self, job_id):
        return self.run_json("job", "show", job_id)

    def submit_program(self, *run_arguments):
        """Return the job ID of `lockstep run --detach` with `run_arguments`."""
        return int(self.run("run", "--detach", *run_arguments).stdout)

    def wait_for_job(self, job_id):
        """Return the job when it has ended in any state."""
        return self.run_json("job", "wait", job_id, check=False)

    def wait_for_running_attempt(self, job_id, attempt_number=1):
        """Return that attempt of the job's first gang, once it runs and every rank's pid is known."""

        def find_attempt():
            job = self.get_job(job_id)
            for attempt in get_gang_stage(job)["attempts"]:
                is_running = attempt["state"] == "running" and all(rank["pid"] for rank in attempt["ranks"])
                if attempt["attempt_number"] == attempt_number and is_running:
                    return attempt
            assert job["state"] in ("queued", "running"), job

        return wait_until(find_attempt, description=f"attempt {attempt_number} of job {job_id} runs")


class LocalCluster(ClusterClient):
    """A cluster of `lockstep cluster start`. Its nodes are named worker-N, coordinator-N and etcd-N."""

    def __init__(self, directory, worker_count=4, slot_count=8, coordinator_count=1, start_arguments=()):
        self.directory = Path(directory)
        super().__init__(self.directory / "client.toml")
        self._start_arguments = ["--workers", worker_count, "--slots", slot_count]
        self._start_arguments += ["--coordinators", coordinator_count, *start_arguments]
        self._background_processes = []

    def start(self):
        """Start every node that is not running, and wait until all are ready."""
        run_lockstep("cluster", "start", "--directory", self.directory, *self._start_arguments)

    def stop(self):
        run_lockstep("cluster", "stop", "--directory", self.directory)

    def close(self):
        """Kill the background commands, stop the cluster and delete its data. The logs remain."""
        for process in self._background_processes:
            with process:
                process.kill()
        self.stop()
        shutil.rmtree(self.directory / "data")

    def start_command(self, *arguments, program=LOCKSTEP, **options):
        """Return the Popen of a background command, by default with text pipes for its output."""
        defaults = dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=self.environment)
        process = subprocess.Popen([program, *map(str, arguments)], **(defaults | options))
        self._background_processes.append(process)
        return process

    def start_worker_process(self, worker_id, *arguments):
        """Return the Popen of a worker that `start` and `stop` do not manage."""
        return self.start_command(
            *("worker", "--config", self.directory / "nodes/worker.toml", "--worker-id", worker_id),
            *("--data-directory", self.get_data_directory(f"worker-{worker_id}"), *arguments),
            stderr=subprocess.DEVNULL,
        )

    def start_extra_worker(self, worker_id, label, slot_count=0):
        """Like start_worker_process, but wait until the worker has registered."""
        process = self.start_worker_process(worker_id, "--slots", slot_count, "--labels", label)
        wait_until(lambda: any(worker["pid"] == process.pid for worker in self.get_status()["workers"]))
        return process

    def get_node_pid(self, node_name):
        """For etcd-N, return the pid of its guard, which is the parent of etcd."""
        return int((self.directory / f"run/{node_name}.pid").read_text().split()[0])

    def get_data_directory(self, node_name):
        return self.directory / "data" / node_name

    def get_leader_name(self):
        (pid,) = (entry["pid"] for entry in self.get_status()["coordinators"] if entry["is_leader"])
        return next(name for name in self.list_node_names() if self.get_node_pid(name) == pid)

    def list_node_names(self):
        return sorted(path.stem for path in (self.directory / "run").iterdir())

    def read_log(self, node_name):
        return (self.directory / f"logs/{node_name}.log").read_text(errors="replace")

    def kill_node(self, node_name):
        pids = self._list_node_pids(node_name)
        kill_process(pids[0])
        wait_until(lambda: not any(map(is_process_running, pids)))

    def pause_node(self, node_name):
        for pid in self._list_node_pids(node_name):
            os.kill(pid, signal.SIGSTOP)

    def resume_node(self, node_name):
        for pid in self._list_node_pids(node_name):
            os.kill(pid, signal.SIGCONT)

    def restart_node(self, node_name, wipe_disk=False):
        self.kill_node(node_name)
        if wipe_disk:
            shutil.rmtree(self.get_data_directory(node_name))
        self.start()

    def _list_node_pids(self, node_name):
        pid = self.get_node_pid(node_name)
        return [pid, *list_child_pids(pid)] if node_name.startswith("etcd") else [pid]


@contextlib.contextmanager
def run_cluster(tmp_path_factory, **options):
    cluster = LocalCluster(tmp_path_factory.mktemp("cluster"), **options)
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.close()
        # pytest shows this output only for a failed test.
        for node_name in cluster.list_node_names():
            lines = cluster.read_log(node_name).splitlines()[-LOG_TAIL_LINE_COUNT:]
            print(f"--- {cluster.directory}/logs/{node_name}.log", *lines, sep="\n")
