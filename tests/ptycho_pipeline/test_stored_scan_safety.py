"""Commands that fail, overlap or meet corrupt data leave stored scans and files intact."""

import os
import signal
import struct

import cbor2
import h5py
import numpy as np
import pytest
import zmq

import lockstep
from lockstep import ptycho
from support.cluster import wait_until
from support.python_client import connect_test_module
from support.scans import read_image, wait_for_failure
from support.standing_pipeline import Pipeline


def list_dataset_names(cluster, prefix):
    return [dataset["name"] for dataset in cluster.run_json("data", "list", prefix)["datasets"]]


def test_refused_deletion_keeps_the_whole_scan(start_detector, start_pipeline, start_reconstruction):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address)
    cluster = pipeline.cluster
    detector.send_series(1)
    (scan,) = pipeline.wait_for_scans(1)
    names = list_dataset_names(cluster, scan["name"])
    reader = start_reconstruction(scan["name"], rounds=100_000, ranks=1)
    wait_until(lambda: cluster.list_jobs()[-1]["job_id"] > scan["job_id"])
    refusal = cluster.run("pipeline", "delete", scan["name"], check=False)
    reader.send_signal(signal.SIGINT)
    wait_for_failure(reader)
    assert "cannot be deleted until job" in refusal.stderr
    assert list_dataset_names(cluster, scan["name"]) == names
    wait_until(lambda: cluster.run("pipeline", "delete", scan["name"], check=False).returncode == 0)
    assert list_dataset_names(cluster, scan["name"]) == []


@pytest.mark.parametrize(
    "suffix, crop, is_stored", [("result", 32, False), ("description", 64, False), ("probe", 64, True)]
)
def test_named_reconstruction_deletes_only_its_own_datasets(
    shared_cluster, small_scan, result_path, suffix, crop, is_stored
):
    name = f"sample-with-{suffix}"
    with connect_test_module(shared_cluster, __name__) as client:
        client.parallelize(range(3), 1).save(f"{name}/{suffix}")
    arguments = small_scan.get_arguments(output=result_path, name=name, crop=crop)
    process = shared_cluster.run("reconstruct", small_scan.scan_path, *arguments, check=False)
    assert (process.returncode == 0) == is_stored
    if is_stored:
        shared_cluster.run("pipeline", "delete", name)
    assert list_dataset_names(shared_cluster, name) == [f"{name}/{suffix}"]


def test_stored_scan_has_one_name_and_accepts_another_unit(
    shared_cluster, small_scan, expected_image, result_path, tmp_path
):
    path = tmp_path / "micrometres.csv"
    np.savetxt(path, small_scan.read_translations() * 1e6, delimiter=",", header="x,y", comments="")
    arguments = [text for text in small_scan.get_arguments(output=result_path) if "--positions" not in text]
    upload_arguments = ["--name", "run/2027-01-08", "--positions", path, "--position-unit", "um"]
    shared_cluster.run("reconstruct", small_scan.scan_path, *arguments, *upload_arguments)
    assert "does not exist" in shared_cluster.run("pipeline", "delete", "run/2027", check=False).stderr
    command = ["reconstruct", "run/2027-01-08", *arguments, "--position-unit"]
    shared_cluster.run(*command, "um")
    assert read_image(result_path) == expected_image
    assert "check the units" in shared_cluster.run(*command, "nm", check=False).stderr
    path.write_text(path.read_text().replace("x,y", "x (um),y (um)"))
    shared_cluster.run("reconstruct", small_scan.scan_path, *arguments, "--name=stated", "--positions", path)
    shared_cluster.run("reconstruct", "stated", *arguments, "--position-unit=um")
    assert read_image(result_path) == expected_image


def test_one_of_several_reconstructions_gets_a_name(shared_cluster, small_scan, expected_image, tmp_path):
    paths = [tmp_path / f"{index}.h5" for index in range(4)]
    arguments = ["reconstruct", small_scan.scan_path, *small_scan.get_arguments(name="contested")]
    processes = [shared_cluster.start_command(*arguments, "--output", path) for path in paths]
    assert sum("already exists" in process.communicate()[1] for process in processes) == 3
    assert [read_image(path) for path in paths if path.exists()] == [expected_image]
    assert list_dataset_names(shared_cluster, "contested") == ["contested", "contested/description"]


@pytest.mark.parametrize("command", [["pipeline", "export", "--frames"], ["data", "export"]])
def test_one_of_several_exports_gets_a_path(shared_cluster, small_scan, result_path, tmp_path, command):
    name, path = f"exported-by-{command[0]}", tmp_path / "exports/scan"
    path.parent.mkdir()
    arguments = small_scan.get_arguments(output=result_path, name=name)
    shared_cluster.run("reconstruct", small_scan.scan_path, *arguments)
    processes = [shared_cluster.start_command(*command, name, "--output", path) for _ in range(8)]
    assert sum("already exists" in process.communicate()[1] for process in processes) == 7
    assert list(path.parent.iterdir()) == [path]


def test_intact_frames_are_exported_after_the_loss_of_a_block(start_cluster, start_detector, tmp_path):
    cluster, detector = start_cluster(worker_count=1), start_detector()
    pipeline = Pipeline(cluster, tmp_path, {"detector": detector.address})
    directory = cluster.get_data_directory("worker-1") / "storage"
    program_paths = set(directory.rglob("*"))
    detector.send_start(1)
    for indices in (range(2), range(2, 98), range(98, 100)):
        detector.send_frames(1, indices)
        wait_until(lambda: [scan["frame_count"] for scan in pipeline.get_status()["scans"]] == [indices.stop])
    wait_until(lambda: pipeline.get_status()["scans"][0]["state"] == "stored")
    paths = [path for path in set(directory.rglob("*")) - program_paths if path.is_file()]
    with max(paths, key=lambda path: len(path.read_bytes().rstrip(b"\0"))).open("r+b") as replica:
        replica.seek(100)
        replica.write(b"corrupt!")
    arguments = ["pipeline", "export", f"{pipeline.name}/1", "--frames", "--output", tmp_path / "raw.nxs"]
    assert "--omit-lost-frames" in cluster.run(*arguments, check=False).stderr
    assert "lost a part of the scan" in cluster.run_json(*arguments, "--omit-lost-frames")["warnings"][0]
    with h5py.File(tmp_path / "raw.nxs") as export:
        group = export["entry_1/instrument_1/detector_1"]
        intact_indices = sorted(set(range(100)) - set(group["missing_frames"]))
        assert {0, 1, 98, 99} <= set(intact_indices)
        np.testing.assert_array_equal(group["data"][intact_indices], detector.frames[intact_indices])


def test_corrupt_frames_give_a_warning_and_hide_no_others(start_detector, start_pipeline):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address)
    detector.send_start(1)
    block = struct.pack(">QII", detector.frames[0].nbytes, detector.frames[0].nbytes, 40) + b"\xff" * 40
    detector.send_frames(1, range(20), lambda frame: cbor2.CBORTag(56500, ["lz4", 0, block]))
    detector.send_frames(1, range(20, 100))
    (scan,) = pipeline.wait_for_scans(1)
    frame_indices = []
    with connect_test_module(pipeline.cluster, __name__) as client:
        with pytest.raises(lockstep.InvalidArgumentError):
            frame_indices.extend(index for index, _ in ptycho.StoredScan(client, scan["name"]).read_frames())
    expected_warning = "20 of 100 frames were rejected: 20 corrupt"
    assert (scan["warning"].split(";")[0], sorted(frame_indices)) == (expected_warning, list(range(20, 100)))


def test_final_result_file_is_not_called_provisional(start_detector, start_pipeline):
    detector = start_detector(zmq.XPUB)
    detector.socket.xpub_verbose = True
    pipeline = start_pipeline(detector=detector.address, socket_type="pub")
    for _ in range(2):
        detector.socket.recv()
    gateway_pid = pipeline.get_status()["gateways"][0]["pid"]
    os.kill(gateway_pid, signal.SIGSTOP)
    try:
        detector.send_series(1, range(90))
        (scan,) = pipeline.wait_for_scans(1)
    finally:
        os.kill(gateway_pid, signal.SIGCONT)
    wait_until(lambda: not pipeline.wait_for_scans(1)[0]["is_provisional"])
    with h5py.File(scan["result_file"]) as result:
        assert "provisional" not in " ".join(result["entry_1/process_1/warnings"].asstr()[()])
