"""The data and jobs that each release stored are whole after an upgrade. See write_snapshot.py."""

import json
import os
from pathlib import Path

import pytest

import lockstep
from compatibility.cluster_snapshot import WORKER_NAMES, decode_bytes, install_interpreter, restore_snapshot
from compatibility.write_snapshot import SOLVER_OPTIONS, hash_result, write_pipeline_file
from support.cluster import BUILD_DIRECTORY, run_cluster, wait_until
from support.paging import wait_until_paged_out

SQUARES = [str(number**2) for number in range(100)]


@pytest.fixture(scope="module", params=["9bbc7da", "9997787", "0.1.0"])
def snapshot(request):
    return json.loads(Path(__file__).with_name(f"release-{request.param}.json").read_text())


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, snapshot):
    directory = tmp_path_factory.mktemp("compatibility")
    install_interpreter(directory, BUILD_DIRECTORY / "python")
    for name, content in snapshot["scan_files"].items():
        (directory / name).write_bytes(decode_bytes(content))
    with pytest.MonkeyPatch.context() as patch:
        patch.chdir(directory)
        patch.setenv("PATH", str(directory), prepend=os.pathsep)
        with run_cluster(tmp_path_factory, worker_count=len(WORKER_NAMES), slot_count=4) as cluster:
            restore_snapshot(cluster, snapshot)
            yield cluster


def export_lines(cluster, command, name):
    Path(f"{name}.txt").unlink(missing_ok=True)
    cluster.run(command, "export", name, "--format=lines", f"--output={name}.txt")
    return Path(f"{name}.txt").read_text().splitlines()


def test_saved_datasets_and_job_output_are_whole(cluster, snapshot):
    assert export_lines(cluster, "data", "squares") == SQUARES
    assert export_lines(cluster, "job", snapshot["finished_job_id"]) == SQUARES
    with lockstep.connect(cluster.client_file) as client:
        records = client.load_dataset("objects").collect()
    assert [record["values"].tolist() for record in records] == [list(range(count)) for count in range(5)]


def test_open_stream_keeps_its_acknowledged_records(cluster):
    with lockstep.connect(cluster.client_file) as client:
        client.create_stream("open-stream").seal()
    assert export_lines(cluster, "data", "open-stream") == SQUARES


def test_unfinished_job_resumes_from_its_checkpoint(cluster, snapshot):
    job = cluster.wait_for_job(snapshot["unfinished_job_id"])
    assert job["state"] == "succeeded", job
    records = [json.loads(line) for line in export_lines(cluster, "job", job["job_id"])]
    total = sum(range(11)) * sum(range(100))
    assert records == [[7, total, f"rank {rank} of attempt 1"] for rank in range(3)]


def test_pipeline_result_has_the_same_bits(cluster, snapshot):
    Path("exported.h5").unlink(missing_ok=True)
    cluster.run("pipeline", "export", snapshot["scan_name"], "--output=exported.h5")
    assert hash_result("exported.h5") == snapshot["result_hashes"]


def test_stored_scan_gives_the_image_of_its_frames(cluster, snapshot):
    cluster.run("reconstruct", snapshot["scan_name"], *SOLVER_OPTIONS, "--output=stored.h5")
    cluster.run("reconstruct", "scan.cxi", *SOLVER_OPTIONS, "--output=file.h5")
    assert hash_result("stored.h5") == hash_result("file.h5")


@pytest.mark.parametrize("name, last_round", [("all_rounds", 10), ("first_rounds", 3)])
def test_resumed_gang_does_not_succeed_without_earlier_records(cluster, snapshot, name, last_round):
    job = cluster.wait_for_job(snapshot[f"{name}_job_id"])
    assert job["state"] == "succeeded", job
    with lockstep.connect(cluster.client_file) as client:
        assert client.load_dataset(name).collect() == list(range(1, last_round + 1))


@pytest.mark.parametrize("snapshot", ["9bbc7da", "9997787"], indirect=True)
def test_spooled_series_becomes_a_whole_scan(cluster, snapshot):
    cluster.run("job", "cancel", snapshot["spooling_job_id"])  # The snapshot omits its executable.
    write_pipeline_file("spooled")
    cluster.run("pipeline", "start", "pipeline.toml")

    def list_finished_scans():
        scans = cluster.run_json("pipeline", "status", "spooled")["scans"]
        return [scan for scan in scans if scan["state"] in ("succeeded", "failed", "stored")]

    [scan] = wait_until(list_finished_scans)
    assert (scan["state"], scan["frame_count"]) == ("succeeded", 64), scan
    cluster.run("pipeline", "stop", "spooled")


def test_data_is_whole_after_its_page_out_and_a_restart(cluster, snapshot):
    for name in ("unfinished", "all_rounds", "first_rounds"):
        cluster.wait_for_job(snapshot[f"{name}_job_id"])
    assert wait_until_paged_out(cluster) >= 5
    cluster.stop()
    cluster.start()
    test_saved_datasets_and_job_output_are_whole(cluster, snapshot)
    test_pipeline_result_has_the_same_bits(cluster, snapshot)
