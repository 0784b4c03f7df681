"""A cluster of separate machines, each a network namespace, deployed as in docs/operations.md."""

import contextlib
import math
import os
import re
import signal
import subprocess
import time
from datetime import datetime

from faults.etcd_client import EtcdClient
from faults.network import Network
from support.cluster import (
    BUILD_DIRECTORY,
    LOCKSTEP,
    ClusterClient,
    is_process_running,
    list_descendant_pids,
    run_lockstep,
    run_program,
    wait_until,
)

HEAD_NUMBERS = (1, 2, 3)
DISK_FAULT_LIBRARY = BUILD_DIRECTORY / "test-bin/libdisk_faults.so"


def send_signal(pids, signal_number):
    for pid in filter(None, pids):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


@contextlib.contextmanager
def pause_processes(pids):
    send_signal(pids, signal.SIGSTOP)
    yield
    send_signal(pids, signal.SIGCONT)


def is_repair_complete(cluster):
    return cluster.get_status()["metrics"]["lockstep_storage_underreplicated_blocks"] == 0


class NamespaceCluster(ClusterClient):
    """The machine head-N runs the nodes coordinator-N and etcd-N. Each worker-N has a machine of its own."""

    def __init__(self, directory, worker_count=8, slot_count=4):
        super().__init__(directory / "client.toml")
        self.directory = directory
        self.slot_count = slot_count
        self.workers = [f"worker-{number}" for number in range(1, worker_count + 1)]
        self.heads = [f"head-{number}" for number in HEAD_NUMBERS]
        self.etcd_members = [f"etcd-{number}" for number in HEAD_NUMBERS]
        self.coordinators = [f"coordinator-{number}" for number in HEAD_NUMBERS]
        self.nodes = self.etcd_members + self.coordinators + self.workers
        self.network = Network(self.heads + self.workers)
        self.faults = []
        self._processes = {}
        addresses = [self.network.get_address(head) for head in self.heads]
        run_lockstep(
            *("cluster", "init", "--directory", directory),
            *("--coordinators", ",".join(addresses), "--failure-domains", worker_count),
        )
        self.etcd = EtcdClient(directory)
        for name in ("logs", "history", "old-data"):
            (directory / name).mkdir()
        for member in self.etcd_members:
            run_lockstep("etcd", "bootstrap", "--config", self.get_configuration_file(member))
        for node in self.nodes:
            self.start_node(node)
        self.wait_until_healthy()
        for node in self.etcd_members + self.workers:
            with pause_processes(self.list_node_pids(node)):
                run_program("cp", "--archive", self.get_data_directory(node), directory / "old-data")
        # A slow copy can cause a failover, during which a descriptor count lacks the workers' connections.
        self.wait_until_healthy()

    def start_node(self, node):
        kind, number = node.split("-")
        machine = node if kind == "worker" else f"head-{number}"
        arguments = ["etcd", "run"] if kind == "etcd" else [kind]
        arguments += ["--config", self.get_configuration_file("worker" if kind == "worker" else node)]
        if kind == "worker":
            arguments += ["--worker-id", number, "--slots", str(self.slot_count), "--interface", "eth0"]
            arguments += ["--failure-domain", node, "--data-directory", self.get_data_directory(node)]
        prefix = self.network.get_command_prefix(machine)
        if kind == "worker":
            prefix += ["env", f"LD_PRELOAD={DISK_FAULT_LIBRARY}"]
            prefix += [f"LOCKSTEP_TEST_DISK={self.get_data_directory(node).resolve()}"]
            prefix += [f"ASAN_OPTIONS=verify_asan_link_order=0:{self.environment.get('ASAN_OPTIONS', '')}"]
        with open(self.directory / f"logs/{node}.log", "a") as log:
            command = [*prefix, LOCKSTEP, *arguments]
            self._processes[node] = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment)

    @contextlib.contextmanager
    def kill_nodes(self, *nodes):
        """Send SIGKILL on entry, and start the nodes again on exit."""
        etcd_pids = [pid for node in nodes if node in self.etcd_members for pid in self.list_node_pids(node)]
        send_signal([*map(self.get_node_pid, nodes), *etcd_pids], signal.SIGKILL)
        for node in nodes:
            self._processes[node].wait()
        wait_until(lambda: not any(map(is_process_running, etcd_pids)), interval_seconds=0.001)
        yield
        for node in nodes:
            self.start_node(node)

    @contextlib.contextmanager
    def inject_disk_fault(self, worker, fault):
        """`fault` is "error", "full" or "hang" (disk_fault_library.cpp)."""
        path = self.get_data_directory(worker).with_suffix(f".{fault}")
        path.touch()
        yield
        path.unlink()

    @contextlib.contextmanager
    def record_fault(self, scope, workers, job_id=None):
        """Add a fault that lasts from entry to exit to `faults`."""
        fault = dict(scope=scope, workers=workers, job_id=job_id, time=time.time(), end_time=math.inf)
        self.faults.append(fault)
        yield fault
        fault["end_time"] = time.time()

    def read_coordinator_events(self, message):
        return self.read_log_events(self.coordinators, message)

    def read_log_events(self, nodes, message):
        """Yield the node, the time and the fields of each line with `message` in the logs of `nodes`."""
        for node in nodes:
            for line in (self.directory / f"logs/{node}.log").read_text().splitlines():
                if f'message="{message}"' in line:
                    fields = re.findall(r'(\w+)=("(?:[^"\\]|\\.)*"|\S+)', line)
                    event = {key: int(value) if value.isdigit() else value for key, value in fields}
                    yield dict(event, node=node, time=datetime.fromisoformat(event["time"]).timestamp())

    def swap_in_old_disk(self, node):
        """Give a killed node the data that it had at its previous swap, or at the start of the cluster."""
        current, old = self.get_data_directory(node), self.directory / "old-data" / node
        temporary = current.rename(current.with_suffix(".swap"))
        old.rename(current)
        temporary.rename(old)

    def get_configuration_file(self, node):
        return self.directory / f"nodes/{node}.toml"

    def get_data_directory(self, node):
        return self.directory / "data" / node

    def get_node_pid(self, node):
        return self._processes[node].pid

    def list_node_pids(self, node):
        return [self.get_node_pid(node), *list_descendant_pids(self.get_node_pid(node))]

    def find_leader_number(self):
        (pid,) = (entry["pid"] for entry in self.get_status()["coordinators"] if entry["is_leader"])
        return next(number for number in HEAD_NUMBERS if self.get_node_pid(f"coordinator-{number}") == pid)

    def wait_until_healthy(self):
        """Raise AssertionError if a node has exited by itself."""

        def is_healthy():
            for node, process in self._processes.items():
                assert process.poll() is None, f"{node} exited with {process.returncode}"
            status = self.get_status()
            pids = {entry["pid"] for entry in status["coordinators"]}
            pids |= {entry["pid"] for entry in status["workers"] if entry["state"] == "live"}
            has_all_nodes = pids == set(map(self.get_node_pid, self.coordinators + self.workers))
            return has_all_nodes and all(map(self.etcd.is_serving, HEAD_NUMBERS))

        wait_until(is_healthy, description="every node is in service", interval_seconds=0.1)
