"""Injects a fault into a gateway during a scan of a detector that cannot wait, and counts the lost frames.

    python3 -m faults.gateway_trial DIRECTORY push:kill_process pub:partition_worker ...

It runs in its own network namespaces, and prints the seconds of lost frames of each trial as JSON.
"""

import contextlib
import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import zmq

from faults.fault_kinds import FAULT_KINDS, Target
from faults.namespace_cluster import NamespaceCluster
from faults.network import CLIENT_MACHINE, make_isolated_command
from support.cluster import wait_until
from support.scans import SMALL_FRAME_COUNT, ScriptedDetector, SmallScan, read_image
from support.standing_pipeline import Pipeline

FRAMES_PER_SECOND = 30
DETECTOR_QUEUE_SECONDS = 0.5
FAULT_START_SECONDS = 0.5
# The goals of 0.2 s for a kill and 1 s otherwise, with a margin for a loaded host. Without a takeover,
# a trial loses 2.8 s.
MAXIMUM_LOST_SECONDS = 1.5
# These faults of a worker kill or pause its processes, or cut them off from the detector.
INTERRUPTING_WORKER_FAULTS = {"kill_worker", "wipe_worker_disk", "revert_worker_disk", "pause_worker_machine"}
INTERRUPTING_WORKER_FAULTS |= {"partition_worker", "partition_worker_incoming", "partition_worker_outgoing"}


def may_lose_frames(fault_name, target, gateways):
    """Return whether the fault interrupts one of `gateways`, which read a PUSH socket."""
    if FAULT_KINDS[fault_name].scope == "process":
        return any(gateway["pid"] == target.pid for gateway in gateways)
    if fault_name in INTERRUPTING_WORKER_FAULTS:
        return any(f"worker-{gateway['worker_id']}" == target.worker for gateway in gateways)
    return fault_name == "kill_all_nodes" and bool(gateways)


def send_paced_series(detector):
    """Drop each message that the socket does not accept at once."""
    detector.socket.sndtimeo = 0
    start_time = time.monotonic()
    detector.send_start(1)
    for index in range(SMALL_FRAME_COUNT):
        time.sleep(max(0, start_time + index / FRAMES_PER_SECOND - time.monotonic()))
        with contextlib.suppress(zmq.Again):
            detector.send_frames(1, [index])
    with contextlib.suppress(zmq.Again):
        detector.send_end(1)


def reconstruct_frames(cluster, scan, frame_indices, directory):
    """Return the image of a detector that sends only `frame_indices`, without a fault."""
    with contextlib.closing(ScriptedDetector(scan.read_frames())) as detector, ThreadPoolExecutor() as pool:
        detector.socket.bind(f"tcp://{cluster.network.get_address(CLIENT_MACHINE)}:*")
        arguments = scan.get_arguments(output=directory / "expected.h5", name=f"{directory.name}-expected")
        command = pool.submit(cluster.run, "reconstruct", detector.socket.last_endpoint.decode(), *arguments)
        detector.send_series(1, map(int, frame_indices))
        command.result()
    return read_image(directory / "expected.h5")


def run_trial(cluster, scan, expected_image, directory, socket_type, fault_name):
    """Return the number of lost frames."""
    detector = ScriptedDetector(scan.read_frames(), zmq.PUB if socket_type == "pub" else zmq.PUSH)
    detector.socket.sndhwm = int(DETECTOR_QUEUE_SECONDS * FRAMES_PER_SECOND)
    detector.socket.bind(f"tcp://{cluster.network.get_address(CLIENT_MACHINE)}:*")
    source = detector.socket.last_endpoint.decode()
    pipeline = Pipeline(cluster, directory, scan.get_settings(detector=source, socket_type=socket_type))
    ready_states = ["connected", "connected" if socket_type == "pub" else "standby"]
    wait_until(lambda: [gateway["state"] for gateway in pipeline.get_status()["gateways"]] == ready_states)
    gateway = pipeline.get_status()["gateways"][0]
    target = Target(cluster, pipeline.job_id, gateway["pid"], f"worker-{gateway['worker_id']}", "", 0, "")
    with ThreadPoolExecutor() as executor:
        sending = executor.submit(send_paced_series, detector)
        time.sleep(FAULT_START_SECONDS)
        with FAULT_KINDS[fault_name].inject(target):
            sending.result()
    cluster.wait_until_healthy()

    def find_final_scan():
        (entry,) = pipeline.wait_for_scans(1)
        return not entry["is_provisional"] and entry

    result = wait_until(find_final_scan)
    assert result["state"] == "succeeded", result
    lost_count = SMALL_FRAME_COUNT - result["frame_counts"]["used"]
    assert result["frame_counts"]["missing"] == lost_count, result
    if lost_count > 0:
        assert socket_type == "push" and may_lose_frames(fault_name, target, [gateway]), result
        assert "missing" in result["warning"], result
        assert lost_count <= MAXIMUM_LOST_SECONDS * FRAMES_PER_SECOND, result
    cluster.run("pipeline", "stop", pipeline.name)
    detector.close()
    if lost_count > 0:
        expected_image = reconstruct_frames(cluster, scan, pipeline.read_used_frames(1), directory)
    assert read_image(result["result_file"]) == expected_image
    return lost_count


def main(directory, *trials):
    directory = Path(directory)
    cluster = NamespaceCluster(directory / "cluster", worker_count=5)
    scan = SmallScan.write_files(directory)
    cluster.run("reconstruct", scan.scan_path, *scan.get_arguments(), "--output", directory / "expected.h5")
    expected_image = read_image(directory / "expected.h5")
    for index, trial in enumerate(trials):
        (trial_directory := directory / f"trial-{index}").mkdir()
        lost_count = run_trial(cluster, scan, expected_image, trial_directory, *trial.split(":"))
        print(json.dumps({"trial": trial, "lost_seconds": lost_count / FRAMES_PER_SECOND}), flush=True)


if __name__ == "__main__":
    if sys.argv[1] != "--isolated":
        command = make_isolated_command(sys.executable, "-m", __spec__.name, "--isolated", *sys.argv[1:])
        os.execvp(command[0], command)
    main(*sys.argv[2:])
