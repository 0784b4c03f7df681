"""Finds the resources that an idle cluster still holds."""

import contextlib
import os
from collections import Counter
from pathlib import Path

from support.cluster import list_tcp_sockets, read_parent_pids, wait_until

# It exceeds the idle timeouts of task executors and peer connections, and the lease of a killed client.
RELEASE_TIMEOUT_SECONDS = 80
ETCD_CLIENT_PORT = 7402
# A coordinator opens its pool on demand: 8 connections and one for the status, to each of 3 members.
ETCD_CONNECTION_POOL_SIZE = 27


def count_resources(cluster):
    counts = Counter()
    expected_pids = {1, os.getpid(), *map(cluster.get_node_pid, cluster.nodes)}
    for pid in read_parent_pids().keys() - expected_pids:
        with contextlib.suppress(OSError):
            counts[f"processes named {Path(f'/proc/{pid}/comm').read_text().strip()}"] += 1
    for node in cluster.workers + cluster.coordinators:
        process_directory = Path(f"/proc/{cluster.get_node_pid(node)}")
        sockets = list_tcp_sockets(cluster.get_node_pid(node))
        etcd_count = sum(entry.remote_address[1] == ETCD_CLIENT_PORT for entry in sockets)
        descriptor_count = len(os.listdir(process_directory / "fd")) - min(
            etcd_count, ETCD_CONNECTION_POOL_SIZE
        )
        # The workers' connections move between the coordinators.
        counts[
            f"descriptors of {node if node in cluster.workers else 'the coordinators'}"
        ] += descriptor_count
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
