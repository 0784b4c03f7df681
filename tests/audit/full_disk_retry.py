"""Fills the disks until a scan's job fails, frees them, and requires the fault-free image.

In the tests directory: python3 -m audit.full_disk_retry NEW_DIRECTORY
The job takes several minutes to use up its own retries.
"""

import contextlib
import os
import sys
from pathlib import Path

import lockstep
from support.cluster import LocalCluster, wait_until
from support.scans import SMALL_FRAME_COUNT, ScriptedDetector, SmallScan, read_image
from support.standing_pipeline import Pipeline

QUOTA_BYTES = 40_000_000
RECORD_SIZE_BYTES = 50_000


def fill_disks(client, stream_name):
    stream = client.create_stream(stream_name, is_raw=True)
    try:
        with stream.open_writer() as writer:
            for _ in range(QUOTA_BYTES // RECORD_SIZE_BYTES):
                writer.append(os.urandom(RECORD_SIZE_BYTES))
                writer.flush()
    except lockstep.ResourceExhaustedError:
        stream.seal()


def run_trial(cluster, client, directory):
    scan = SmallScan.write_files(directory)
    detector = ScriptedDetector(scan.read_frames())
    positions = str(directory / "{series}.csv")
    settings = scan.get_settings(detector=detector.address, positions=positions, idle_timeout=600)
    pipeline = Pipeline(cluster, directory, settings)

    def wait_for_state(state):
        def find_scan():
            entry = pipeline.get_status()["scans"][-1]
            return entry["state"] == state and entry

        return wait_until(find_scan, timeout_seconds=600, interval_seconds=1)

    (directory / "1.csv").write_bytes(scan.positions_path.read_bytes())
    detector.send_series(1)
    expected_image = read_image(pipeline.wait_for_scans(1)[0]["result_file"])
    detector.send_series(2)
    wait_until(lambda: len(pipeline.get_status()["scans"]) == 2)
    pipeline.wait_for_frames(SMALL_FRAME_COUNT)
    fill_disks(client, "filler")
    (directory / "2.csv").write_bytes(scan.positions_path.read_bytes())
    print(wait_for_state("failed")["error"], flush=True)
    client.delete_dataset("filler")
    assert read_image(wait_for_state("succeeded")["result_file"]) == expected_image
    print("the retried scan has the fault-free image")


def main(directory):
    arguments = ["--storage-quota-bytes", QUOTA_BYTES]
    with contextlib.closing(LocalCluster(directory / "cluster", 1, start_arguments=arguments)) as cluster:
        cluster.start()
        with lockstep.connect(cluster.client_file) as client:
            run_trial(cluster, client, directory)


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
