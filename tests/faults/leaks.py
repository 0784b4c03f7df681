"""Finds the resources that an idle cluster still holds."""

import contextlib
import os
from collections import Counter
from pathlib import Path

from support.cluster import list_descriptor_targets, list_tcp_sockets, read_parent_pids, wait_until

# It exceeds the idle timeouts of task executors and peer connections, and the lease of a killed client.
RELEASE_TIMEOUT_SECONDS = 80
ETCD_CLIENT_PORT = 7402
# A coordinator opens its pool on demand: 9 connections to each of 3 members, with 2 descriptors each.
ETCD_POOL_DESCRIPTOR_COUNT = 9 * 3 * 2


def count_descriptors_outside_pool(pid):
    targets = list_descriptor_targets(pid)
    other_socket_count = sum(entry.remote_address[1] != ETCD_CLIENT_PORT for entry in list_tcp_sockets(pid))
    pool_count = sum(target.startswith("socket:") for target in targets) - other_socket_count
    return len(targets) - min(pool_count, ETCD_POOL_DESCRIPTOR_COUNT)


def count_resources(cluster):
    counts = Counter()
    expected_pids = {1, os.getpid(), *map(cluster.get_node_pid, cluster.nodes)}
    for pid in read_parent_pids().keys() - expected_pids:
        with contextlib.suppress(OSError):
            counts[f"processes named {Path(f'/proc/{pid}/comm').read_text().strip()}"] += 1
    for node in cluster.workers + cluster.coordinators:
        process_directory = Path(f"/proc/{cluster.get_node_pid(node)}")
        counts[f"shared mappings of {node}"] = (process_directory / "maps").read_text().count("/memfd:")
    for coordinator in cluster.coordinators:
        counts["descriptors of the coordinators"] += count_descriptors_outside_pool(
            cluster.get_node_pid(coordinator)
        )
    for worker in cluster.workers:
        counts[f"descriptors of {worker}"] = len(list_descriptor_targets(cluster.get_node_pid(worker)))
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
