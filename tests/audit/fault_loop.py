"""Injects faults into a NamespaceCluster at random times, independently of the clients."""

import contextlib
import signal
import time

from faults.fault_kinds import FAULT_KINDS, FaultKind, Target
from faults.history import append_event
from faults.namespace_cluster import pause_processes, send_signal
from support.cluster import is_process_running, wait_until

FAULTS_FILE_NAME = "faults.jsonl"
DURATIONS_SECONDS = (0.2, 1.5, 3, 5, 12)


def pause_node_briefly(target):
    for node in (target.worker, f"coordinator-{target.leader_number}", target.peer_worker):
        with pause_processes(target.cluster.list_node_pids(node)):
            time.sleep(0.5)
    return contextlib.nullcontext()


def terminate_leader(target):
    node = f"coordinator-{target.leader_number}"
    pid = target.cluster.get_node_pid(node)
    send_signal([pid], signal.SIGTERM)
    wait_until(lambda: not is_process_running(pid))
    return target.cluster.kill_nodes(node)


KINDS = [
    *(kind for kind in FAULT_KINDS.values() if kind.scope not in ("job", "client", "disk")),
    FaultKind("pause_node_briefly", pause_node_briefly, "harmless", False),
    FaultKind("terminate_leader", terminate_leader, "coordinator", False),
]


def list_running_gangs(cluster):
    for job in cluster.list_jobs():
        for stage in cluster.get_job(job["job_id"])["stages"] if job["state"] == "running" else []:
            yield from (entry["ranks"] for entry in stage.get("attempts", []) if entry["state"] == "running")


def select_target(cluster, generator):
    """Prefer two workers of the largest running gang."""
    ranks = max(list_running_gangs(cluster), key=len, default=[{"pid": None, "worker_id": 1}])
    rank = generator.choice(ranks)
    worker = f"worker-{rank['worker_id']}"
    peers = {f"worker-{other['worker_id']}" for other in ranks} - {worker} or set(cluster.workers) - {worker}
    peer, member = generator.choice(sorted(peers)), generator.choice(cluster.etcd_members)
    return Target(cluster, 0, rank["pid"], worker, peer, cluster.find_leader_number(), member)


def list_cut_links(kind, target):
    """Return the pairs of worker IDs that cannot communicate while the fault lasts."""
    if kind.scope not in ("worker", "link") or kind.loses_worker_disk or kind.name.endswith("from_heads"):
        return []
    peers = [target.peer_worker] if "_link" in kind.name else target.cluster.workers
    links = [(target.worker, peer) for peer in peers if peer != target.worker]
    return [[int(worker.removeprefix("worker-")) for worker in link] for link in links]


def is_fully_replicated(cluster):
    return cluster.get_status()["metrics"]["lockstep_storage_underreplicated_blocks"] == 0


def inject_faults(runner, seconds, scopes):
    cluster, generator = runner.cluster, runner.generator
    kinds = [kind for kind in KINDS if not scopes or kind.scope in scopes]
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        time.sleep(generator.uniform(0.5, 3))
        kind = generator.choice(kinds)
        if kind.loses_worker_disk:
            wait_until(lambda: is_fully_replicated(cluster))
        target = select_target(cluster, generator)
        fields = dict(kind=kind.name, scope=kind.scope, worker=target.worker, time=time.time())
        fields.update(pid=target.pid if kind.scope == "process" else None)
        with kind.inject(target):
            time.sleep(generator.choice(DURATIONS_SECONDS))
            fields.update(end_time=time.time(), cut_links=list_cut_links(kind, target))
        append_event(runner.directory / FAULTS_FILE_NAME, "fault", **fields)
        cluster.wait_until_healthy()
