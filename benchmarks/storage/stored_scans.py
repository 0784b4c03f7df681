#!/usr/bin/python3
"""Measures a local cluster whose etcd holds many synthetic scans (docs/performance/storage.md)."""

import argparse
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests"))

from support.cluster import (  # noqa: E402
    BUILD_DIRECTORY, LocalCluster, list_child_pids, run_program, wait_until
)


def measure_seconds(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return time.monotonic() - start_time


def measure_job_seconds(cluster: LocalCluster) -> float:
    return measure_seconds(lambda: cluster.run("run", "--ranks", 1, "--", "true"))


def read_resident_megabytes(pid: int, kind: str = "VmRSS") -> int:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(kind)) // 1000


def measure_cluster(cluster: LocalCluster, scan_count: int) -> None:
    for _ in range(3):
        time.sleep(3)
        cluster.kill_node(cluster.get_leader_name())
        print(f"failover: {measure_job_seconds(cluster):.2f} s")
        cluster.start()
    if scan_count > 0:
        scan_name = f"beamline/{scan_count // 2:07}"
        for arguments in [
            ("pipeline", "status", "beamline"),
            ("pipeline", "status", "beamline"),
            ("data", "list", scan_name),
            ("data", "delete", scan_name),
        ]:
            print(f"{' '.join(arguments)}: {measure_seconds(lambda: cluster.run(*arguments)):.3f} s")
    time.sleep(20)  # The audit has begun.
    seconds = sorted(measure_job_seconds(cluster) for _ in range(21))
    print(f"a job: median {seconds[10]:.3f} s, maximum {seconds[-1]:.3f} s")
    metrics = cluster.get_status()["metrics"]
    print(f"leader: {metrics['process_max_resident_memory_bytes'] / 1e6:.0f} MB", end=", ")
    print(f"longest step {1000 * metrics['lockstep_leader_longest_step_seconds']:.0f} ms", end=", ")
    print(f"{metrics['lockstep_storage_pages']:.0f} pages")
    database_file = cluster.get_data_directory("etcd-1") / "member/snap/db"
    [etcd_pid] = list_child_pids(cluster.get_node_pid("etcd-1"))
    print(f"etcd: a file of {database_file.stat().st_size / 1e6:.0f} MB", end=", ")
    print(f"{read_resident_megabytes(etcd_pid, 'RssAnon')} MB of anonymous memory")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scans", type=int, default=100_000)
    parser.add_argument("--resident", action="store_true", help="store them as releases without pages did")
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp())
    cluster = LocalCluster(directory, coordinator_count=3)
    try:
        cluster.start()
        if options.scans > 0:
            for number in (1, 2, 3):
                cluster.kill_node(f"coordinator-{number}")
            command = [BUILD_DIRECTORY / "bin/bench-catalog", "--scans", options.scans]
            command += ["--store-in", directory / "nodes/coordinator-1.toml"]
            command += ["--resident"] if options.resident else []
            print(f"storing: {measure_seconds(lambda: run_program(*command, timeout_seconds=None)):.0f} s")
            print(f"start: {measure_seconds(cluster.start):.1f} s")
            wait_until(cluster.get_status)
        measure_cluster(cluster, options.scans)
    finally:
        cluster.stop()
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
