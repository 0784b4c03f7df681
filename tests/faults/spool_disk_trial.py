"""Fills a gateway's disk during a series, and frees less space than the frames in its memory need.

    python3 -m faults.spool_disk_trial DIRECTORY

It needs the namespaces of make_isolated_command.
"""

import contextlib
import os
import sys
from pathlib import Path

import numpy as np

from faults.namespace_cluster import pause_processes
from support.cluster import LocalCluster, run_program, wait_until
from support.gateways import list_frame_counts, wait_for_gateways
from support.scans import ScriptedDetector
from support.standing_pipeline import Pipeline

FRAME_COUNT = 100  # Of 512 KiB each.


def main(directory):
    run_program("ip", "link", "set", "lo", "up")
    cluster = LocalCluster(directory / "cluster", worker_count=1)
    cluster.start()
    for worker_id in 2, 3:
        (disk := cluster.get_data_directory(f"worker-{worker_id}")).mkdir(parents=True)
        run_program("mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "tmpfs", disk)
        cluster.start_extra_worker(worker_id, "gateway")
    frames = np.random.default_rng(1).integers(60_000, size=(FRAME_COUNT, 512, 512), dtype=np.uint16)
    detector = ScriptedDetector(frames)
    pipeline = Pipeline(cluster, directory, {"detector": detector.address, "gateway_labels": "gateway"})
    primary, standby = wait_for_gateways(pipeline)
    disk = cluster.get_data_directory(f"worker-{primary['worker_id']}")
    with open(disk / "filler", "wb", buffering=0) as filler:
        with contextlib.suppress(OSError):
            while True:
                filler.write(bytes(1 << 20))
        with pause_processes([standby["pid"]]):
            detector.send_start(1)
            detector.send_frames(1, range(FRAME_COUNT - 1))
        detector.wait_for_open_connections(1)
        detector.send_frames(1, [FRAME_COUNT - 1])
        detector.send_end(1)
        wait_until(lambda: [scan["state"] for scan in pipeline.get_status()["scans"]] == ["stored"])
        assert list_frame_counts(pipeline) == [1]
        filler.truncate(os.fstat(filler.fileno()).st_size - (40 << 20))  # The spool is then full at 16 MiB.
    try:
        wait_until(lambda: list_frame_counts(pipeline) == [FRAME_COUNT])
    finally:
        print(pipeline.get_status())


if __name__ == "__main__":
    main(Path(sys.argv[1]))
