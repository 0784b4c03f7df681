"""Sends many series with live positions during a coordinator outage, and requires that each gets its own.

In the tests directory: python3 -m audit.position_backlog NEW_DIRECTORY SERIES_COUNT
"""

import contextlib
import sys
from collections import Counter
from pathlib import Path

import zmq

from support.cluster import LocalCluster, wait_until
from support.scans import ScriptedDetector, SmallScan, bind_socket
from support.standing_pipeline import Pipeline


def count_errors(cluster, directory, series_count):
    scan = SmallScan.write_files(directory)
    detector = ScriptedDetector(scan.read_frames())
    publisher, address = bind_socket(zmq.XPUB)
    settings = scan.get_settings(detector=detector.address, positions=address, ranks=1, rounds=1)
    pipeline = Pipeline(cluster, directory, settings)
    publisher.recv()
    detector.wait_for_connections(1)
    x, y = scan.read_translations().T.tolist()
    cluster.pause_node("coordinator-1")
    for number in range(1, series_count + 1):
        detector.send_series(number)
        publisher.send_json(dict(message_type="data", series_id=number, frame_number=0, x=x, y=y))
    cluster.resume_node("coordinator-1")

    def list_finished_scans():
        scans = pipeline.get_status()["scans"]
        return sum(scan["state"] in ("succeeded", "failed") for scan in scans) == series_count and scans

    scans = wait_until(list_finished_scans, timeout_seconds=300, interval_seconds=2)
    return Counter(scan["error"].split(";")[0] for scan in scans if scan["error"])


def main(directory, series_count):
    with contextlib.closing(LocalCluster(directory / "cluster")) as cluster:
        cluster.start()
        error_counts = count_errors(cluster, directory, series_count)
    print(f"{error_counts.total()} of {series_count} scans failed: {dict(error_counts)}")
    return int(bool(error_counts))


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]).resolve(), int(sys.argv[2])))
