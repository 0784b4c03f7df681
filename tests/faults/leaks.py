"""Finds the resources that an idle cluster still holds."""

import contextlib
import os
from collections import Counter
from pathlib import Path

from support.cluster import read_parent_pids, wait_until

# It exceeds the idle timeouts of task executors and peer connections, and the lease of a killed client.
RELEASE_TIMEOUT_SECONDS = 100
# A coordinator's connections depend on its role: workers, clients, etcd members and the dashboard.
MAXIMUM_COORDINATOR_DESCRIPTOR_COUNT = 48


def count_resources(cluster):
    counts = Counter()
    expected_pids = {1, os.getpid(), *map(cluster.get_node_pid, cluster.nodes)}
    for pid in read_parent_pids().keys() - expected_pids:
        with contextlib.suppress(OSError):
            counts[f"processes named {Path(f'/proc/{pid}/comm').read_text().strip()}"] += 1
    for node in cluster.workers + cluster.coordinators:
        process_directory = Path(f"/proc/{cluster.get_node_pid(node)}")
        allowance = MAXIMUM_COORDINATOR_DESCRIPTOR_COUNT if node in cluster.coordinators else 0
        counts[f"descriptors of {node}"] = max(len(os.listdir(process_directory / "fd")), allowance)
        counts[f"shared mappings of {node}"] = (process_directory / "maps").read_text().count("/memfd:")
    for worker in cluster.workers:
        counts["attempt directories"] += len(os.listdir(cluster.get_data_directory(worker) / "attempts"))
    for worker in cluster.get_status()["workers"]:
        counts["occupied slots"] += worker["slot_count"] - worker["free_slot_count"]
    return counts


def count_resources_and_blocks(cluster):
    counts = count_resources(cluster)
    counts["blocks in the catalog"] = int(cluster.get_status()["metrics"]["lockstep_storage_blocks"])
    for worker in cluster.workers:
        for _, _, file_names in os.walk(cluster.get_data_directory(worker) / "storage"):
            counts["storage files"] += len(file_names)
    return counts


@contextlib.contextmanager
def check_for_leaks(runner, count_function):
    """Record a violation for each count of `count_function` that does not return to its value on entry."""
    baseline = count_function(runner.cluster)
    yield
    with contextlib.suppress(TimeoutError):
        wait_until(
            lambda: count_function(runner.cluster) <= baseline, RELEASE_TIMEOUT_SECONDS, interval_seconds=1
        )
    leaks = count_function(runner.cluster) - baseline
    runner.record_check("leaks", [f"leak: {count} {name}" for name, count in leaks.items()])
