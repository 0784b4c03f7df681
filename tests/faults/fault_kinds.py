"""The faults. Each function returns a context manager that injects its fault on entry and ends it on exit."""

import contextlib
import os
import shutil
import signal
from dataclasses import dataclass
from typing import Callable

from faults.namespace_cluster import NamespaceCluster, pause_processes, send_signal
from support.cluster import run_lockstep

BLOCK_HEADER_SIZE_BYTES = 64


@dataclass
class Target:
    cluster: NamespaceCluster
    job_id: int
    pid: int | None  # A rank, a task, a service, or the template from which a node's ranks fork.
    worker: str
    peer_worker: str
    leader_number: int
    etcd_member: str


@dataclass
class FaultKind:
    name: str
    inject: Callable[[Target], contextlib.AbstractContextManager]
    scope: str  # "process", "worker", "disk", "link", one of CONTROL_SCOPES, "cluster", "job" or "client".
    loses_worker_disk: bool


FAULT_KINDS = {}
CONTROL_SCOPES = {"coordinator", "etcd", "head"}


def register_fault(scope, loses_worker_disk=False):
    def register(function):
        FAULT_KINDS[function.__name__] = FaultKind(function.__name__, function, scope, loses_worker_disk)
        return function

    return register


def partition_machine(target, machine, peers=None, drops_outgoing=True, drops_incoming=True):
    peers = [peer for peer in peers or target.cluster.network.machines if peer != machine]
    links = [(machine, peer) for peer in peers if drops_outgoing]
    return target.cluster.network.drop_packets(links + [(peer, machine) for peer in peers if drops_incoming])


def restart_with_empty_disk(cluster, node):
    with cluster.kill_nodes(node):
        shutil.rmtree(cluster.get_data_directory(node))
    return contextlib.nullcontext()


def restart_with_old_disk(cluster, node):
    with cluster.kill_nodes(node):
        cluster.swap_in_old_disk(node)
    return contextlib.nullcontext()


@register_fault("process")
def kill_process(target):
    return contextlib.nullcontext(send_signal([target.pid], signal.SIGKILL))


@register_fault("process")
def pause_process(target):
    return pause_processes([target.pid])


@register_fault("worker")
def kill_worker(target):
    return target.cluster.kill_nodes(target.worker)


@register_fault("worker")
def pause_worker(target):
    """Its ranks continue to run and to send."""
    return pause_processes([target.cluster.get_node_pid(target.worker)])


@register_fault("worker")
def pause_worker_machine(target):
    return pause_processes(target.cluster.list_node_pids(target.worker))


@register_fault("worker", loses_worker_disk=True)
def wipe_worker_disk(target):
    return restart_with_empty_disk(target.cluster, target.worker)


@register_fault("worker", loses_worker_disk=True)
def revert_worker_disk(target):
    return restart_with_old_disk(target.cluster, target.worker)


@register_fault("disk")
def fail_worker_disk(target):
    return target.cluster.inject_disk_fault(target.worker, "error")


@register_fault("disk")
def fill_worker_disk(target):
    return target.cluster.inject_disk_fault(target.worker, "full")


@register_fault("disk")
def hang_worker_disk(target):
    return target.cluster.inject_disk_fault(target.worker, "hang")


@register_fault("disk", loses_worker_disk=True)
@contextlib.contextmanager
def corrupt_worker_disk(target):
    """Inverts the first byte of each replica of the running worker."""
    for path in (target.cluster.get_data_directory(target.worker) / "storage").iterdir():
        if path.suffix in (".block", ".pooled"):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                if byte := os.pread(file.fileno(), 1, BLOCK_HEADER_SIZE_BYTES):
                    os.pwrite(file.fileno(), bytes([byte[0] ^ 0xFF]), BLOCK_HEADER_SIZE_BYTES)
    yield
    # A restart verifies every replica, so that the next fault does not meet undetected corruption.
    with target.cluster.kill_nodes(target.worker):
        pass


@register_fault("worker")
def partition_worker(target):
    return partition_machine(target, target.worker)


@register_fault("worker")
def partition_worker_outgoing(target):
    return partition_machine(target, target.worker, drops_incoming=False)


@register_fault("worker")
def partition_worker_incoming(target):
    return partition_machine(target, target.worker, drops_outgoing=False)


@register_fault("worker")
def partition_worker_from_heads(target):
    return partition_machine(target, target.worker, target.cluster.heads)


@register_fault("link")
def partition_worker_from_workers(target):
    return partition_machine(target, target.worker, target.cluster.workers)


@register_fault("link")
def partition_link(target):
    return partition_machine(target, target.worker, [target.peer_worker])


@register_fault("link")
def partition_link_one_way(target):
    return partition_machine(target, target.worker, [target.peer_worker], drops_incoming=False)


@register_fault("link")
def block_link_tcp(target):
    return target.cluster.network.block_tcp(target.worker, target.peer_worker)


@register_fault("coordinator")
def kill_leader(target):
    return target.cluster.kill_nodes(f"coordinator-{target.leader_number}")


@register_fault("coordinator")
def pause_leader(target):
    return pause_processes(target.cluster.list_node_pids(f"coordinator-{target.leader_number}"))


@register_fault("etcd")
def kill_etcd(target):
    return target.cluster.kill_nodes(target.etcd_member)


@register_fault("etcd")
def pause_etcd(target):
    return pause_processes(target.cluster.list_node_pids(target.etcd_member))


@register_fault("etcd")
def wipe_etcd_disk(target):
    return restart_with_empty_disk(target.cluster, target.etcd_member)


@register_fault("etcd")
def revert_etcd_disk(target):
    return restart_with_old_disk(target.cluster, target.etcd_member)


@register_fault("etcd")
def replace_etcd_member(target):
    configuration_file = target.cluster.get_configuration_file(target.etcd_member)
    return contextlib.nullcontext(run_lockstep("etcd", "replace", "--config", configuration_file))


@register_fault("head")
def kill_leader_machine(target):
    return target.cluster.kill_nodes(f"coordinator-{target.leader_number}", f"etcd-{target.leader_number}")


@register_fault("head")
def partition_leader(target):
    return partition_machine(target, f"head-{target.leader_number}")


@register_fault("head")
def partition_leader_outgoing(target):
    return partition_machine(target, f"head-{target.leader_number}", drops_incoming=False)


@register_fault("head")
def partition_leader_incoming(target):
    return partition_machine(target, f"head-{target.leader_number}", drops_outgoing=False)


@register_fault("head")
def partition_leader_from_heads(target):
    """The workers and the client can reach both the old leader and its successor."""
    return partition_machine(target, f"head-{target.leader_number}", target.cluster.heads)


@register_fault("head")
def partition_leader_from_workers(target):
    return partition_machine(target, f"head-{target.leader_number}", target.cluster.workers)


@register_fault("cluster")
def kill_all_nodes(target):
    """A power loss, except that the page cache keeps unsynced writes."""
    with target.cluster.kill_nodes(*target.cluster.nodes):
        return contextlib.nullcontext()


@register_fault("client")
def exceed_size_limits(target):
    """Other jobs are refused, or fail with a long message that is not UTF-8."""
    cluster = target.cluster
    for arguments in (
        ["--ranks", 2**32 - 1, "--", "true"],
        ["--ranks", 1, "--name", "n" * 100_000, "--", "true"],
        ["--ranks", 1, "--labels", ",".join(map(str, range(10_000))), "--", "true"],
        ["--ranks", 1, "--", "true", *["a" * 100_000] * 12],
    ):
        result = cluster.run("run", "--detach", *arguments, check=False)
        assert result.returncode in (1, 2) and result.stderr, result.returncode
    script = r"head -c 5000000 /dev/zero | tr '\0' '\351' >&2; exit 127"
    with cluster.record_fault("process", []) as fault:
        options = ["--name", f"failing-{len(cluster.faults)}", "--ranks", 1, "--max-attempts", 1]
        fault["job_id"] = cluster.submit_program(*options, "--", "sh", "-c", script)
        assert cluster.wait_for_job(fault["job_id"])["state"] == "failed"
    return contextlib.nullcontext()


@register_fault("job")
def cancel_job(target):
    return contextlib.nullcontext(target.cluster.run("job", "cancel", target.job_id, check=False))
