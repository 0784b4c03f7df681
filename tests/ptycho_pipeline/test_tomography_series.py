"""A tomography series runs through a user's filter and solver while a worker is killed.

To test an installation, set LOCKSTEP_BUILD_DIRECTORY to its prefix, and run `pytest -o pythonpath=tests` with
an interpreter that has its Python package, h5py, pyzmq and cbor2. The workers use the same interpreter.
"""

import contextlib
import json
import shutil
import sys

import h5py
import numpy as np

import lockstep
from lockstep import ptycho
from support.cluster import REPOSITORY_DIRECTORY, get_gang_stage, wait_until
from support.scans import SMALL_FRAME_COUNT, ScriptedDetector, SmallScan

ANGLES = [15.0 * index for index in range(12)]
INTERRUPTED_ANGLE = 75.0
USER_CODE = f"""
import signal
import numpy_solver

def filter_frame(frame):
    return frame.index != 7

def solve_scan(gang, scan):
    def block_after_checkpoint(round_number, *_):
        if round_number == 15:
            gang.wait_for_checkpoint()
            signal.pause()

    if scan.metadata["angle"] == {INTERRUPTED_ANGLE} and gang.attempt_number == 1:
        scan.report_round = block_after_checkpoint
    return numpy_solver.solve_scan(gang, scan)
"""


def write_definition(directory, small_scan, detector):
    shutil.copy(REPOSITORY_DIRECTORY / "examples/numpy_solver.py", directory)
    (directory / "user.py").write_text(USER_CODE)
    settings = small_scan.get_settings(name="tomography", detector=detector.address, ranks=4)
    settings |= dict(positions="{series}/positions.csv", output_directory="results", python=sys.executable)
    settings |= dict(filter="user.py:filter_frame", solver="user.py:solve_scan")
    path = directory / "pipeline.toml"
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
    return path


def kill_solver_worker(cluster, pipeline, scan_index):
    job_id = wait_until(lambda: sum(scan["job_id"] for scan in pipeline.get_status()["scans"][scan_index:]))
    wait_until(lambda: get_gang_stage(cluster.get_job(job_id))["acknowledged_round"] == 10)
    rank = get_gang_stage(cluster.get_job(job_id))["attempts"][0]["ranks"][0]
    cluster.kill_node(f"worker-{rank['worker_id']}")


def test_tomography_series(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=5, slot_count=2)
    scans = []
    for series_number in range(1, len(ANGLES) + 1):
        (tmp_path / str(series_number)).mkdir()
        scans.append(SmallScan.write_files(tmp_path / str(series_number), "--seed", series_number))
    with contextlib.closing(ScriptedDetector(None)) as detector:
        with lockstep.connect(cluster.client_file) as client:
            pipeline = ptycho.start_pipeline(client, write_definition(tmp_path, scans[0], detector))
            notifications = pipeline.watch_scans(timeout_seconds=120)
            for scan_index, (scan, angle) in enumerate(zip(scans, ANGLES)):
                detector.frames = scan.read_frames()
                detector.send_start(scan_index + 1, user_data={"sample": "catalyst", "angle": angle})
                detector.send_frames(scan_index + 1, range(SMALL_FRAME_COUNT))
                detector.send_end(scan_index + 1)
                if angle == INTERRUPTED_ANGLE:
                    kill_solver_worker(cluster, pipeline, scan_index)
                check_result(cluster, next(notifications), scan, angle)
            pipeline.stop()
            assert list(notifications) == []
            for scan_index, (scan, angle) in enumerate(zip(scans, ANGLES)):
                check_export(ptycho.StoredScan(client, f"tomography/{scan_index + 1}"), scan, angle)


def check_result(cluster, status, scan, angle):
    assert (status["state"], status["error"], status["metadata"]["angle"]) == ("succeeded", "", angle)
    attempt = get_gang_stage(cluster.get_job(status["job_id"]))["attempts"][-1]
    assert attempt["restored_round"] == (10 if angle == INTERRUPTED_ANGLE else 0)
    with h5py.File(status["result_file"]) as result:
        assert result["entry_1/metadata/angle"][()] == angle
        assert result["entry_1/process_1/configuration/solver"][()] == b"user.py:solve_scan"
        assert set(range(SMALL_FRAME_COUNT)) - set(result["entry_1/frames/frame_index"]) == {7}
        featureless_error = result["entry_1/process_1/model/featureless_error"][()]
    assert scan.compute_error(status["result_file"]) < 0.3 * featureless_error


def check_export(stored_scan, scan, angle):
    path = scan.scan_path.with_name("export.nxs")
    assert stored_scan.export_frames(path)["warnings"] == []
    with h5py.File(path) as export:
        np.testing.assert_array_equal(export["entry_1/data_1/data"], scan.read_frames())
        np.testing.assert_array_equal(export["entry_1/data_1/translation"][:, :2], scan.read_translations())
        assert export["entry_1/metadata/angle"][()] == angle
