"""`lockstep reconstruct` of scan files and stored scans."""

import json
import signal

import h5py
import pytest

from support.cluster import get_gang_stage, kill_process, run_lockstep, wait_until
from support.scans import read_image, start_simulator, wait_for_failure, wait_for_report


def wait_for_checkpoint(cluster):
    """Return the latest job of `cluster` once it is running and has a checkpoint."""

    def find_job():
        for entry in cluster.list_jobs()[-1:]:
            job = cluster.get_job(entry["job_id"])
            if job["state"] == "running" and get_gang_stage(job)["acknowledged_round"] > 0:
                return job

    return wait_until(find_job)


def test_reconstructs_the_siemens_star(shared_cluster, test_data_directory, result_path, tmp_path):
    scan_path = test_data_directory / "siemens-star/scan.cxi"
    arguments = ["--probe", scan_path.with_name("probe.npy"), "--output", result_path]
    report = shared_cluster.run_json("reconstruct", scan_path, *arguments, "--ranks", 8)
    assert report["error"] <= 0.0130
    assert report["frame_counts"]["used"] == report["frame_counts"]["expected"] == 516
    assert sum(report["phase_seconds"].values()) == pytest.approx(report["scan_to_result_seconds"], abs=1e-3)
    assert result_path.with_suffix(".png").read_bytes().startswith(b"\x89PNG")
    image = read_image(result_path)

    positions_path = tmp_path / "positions.csv"
    address = start_simulator(shared_cluster, "--replay", scan_path, "--write-positions", positions_path)
    shared_cluster.run("reconstruct", address, *arguments, "--positions", positions_path, "--ranks", 5)
    assert read_image(result_path) == image


def list_component_sizes(is_set):
    """Return the pixel count of each 4-connected component of a boolean image."""
    remaining = set(zip(*is_set.nonzero()))
    sizes = []
    while remaining:
        component = [remaining.pop()]
        for row, column in component:
            neighbours = {(row - 1, column), (row + 1, column), (row, column - 1), (row, column + 1)}
            component += neighbours & remaining
            remaining -= neighbours
        sizes.append(len(component))
    return sizes


def test_resolves_the_gold_balls(shared_cluster, test_data_directory, result_path):
    scan_path = test_data_directory / "cxi/als-gold-balls.cxi"
    arguments = ["reconstruct", scan_path, "--rounds", 50, "--ranks", 4, "--output", result_path]
    report = shared_cluster.run_json(*arguments, timeout_seconds=900)
    assert report["error"] < 0.0006 and report["warnings"] == []
    assert report["model"]["phase_sign"] == "confirmed"
    with h5py.File(result_path) as result:
        amplitude = result["entry_1/object/amplitude"][56:-56, 56:-56]
    sizes = list_component_sizes(amplitude < amplitude.mean() - amplitude.std())
    assert sum(3 <= size <= 12 for size in sizes) > 50


def test_estimates_the_probe_of_the_siemens_star(shared_cluster, test_data_directory, result_path):
    scan_path = test_data_directory / "siemens-star/scan.cxi"
    arguments = ["--ranks", 8, "--rounds", 50, "--output", result_path]
    report = shared_cluster.run_json("reconstruct", scan_path, *arguments)
    assert report["error"] <= 0.0100
    assert report["model"]["defocus"] == pytest.approx(9e-4, rel=0.1)
    assert report["warnings"] == []


@pytest.mark.parametrize("rank_count, mode", [(1, "region"), (5, "region"), (8, "region"), (19, "dense")])
def test_image_is_independent_of_the_gang(
    shared_cluster, small_scan, expected_image, result_path, rank_count, mode
):
    arguments = small_scan.get_arguments(ranks=rank_count, allreduce=mode, output=result_path)
    shared_cluster.run("reconstruct", small_scan.scan_path, *arguments)
    assert read_image(result_path) == expected_image


def test_starts_a_temporary_cluster_by_default(small_scan, expected_image, result_path):
    arguments = small_scan.get_arguments(output=result_path)
    report = json.loads(run_lockstep("reconstruct", small_scan.scan_path, *arguments, "--json").stdout)
    assert report["attempt_count"] == 1
    assert read_image(result_path) == expected_image


@pytest.mark.parametrize("target", ["rank", "worker"])
def test_image_is_identical_after_a_kill(cluster, small_scan, result_path, target):
    arguments = [small_scan.scan_path, *small_scan.get_arguments(ranks=9, rounds=1500, output=result_path)]
    process = cluster.start_command("reconstruct", *arguments, "--json")
    rank = get_gang_stage(wait_for_checkpoint(cluster))["attempts"][-1]["ranks"][0]
    kill_process(rank["pid"] if target == "rank" else cluster.get_node_pid(f"worker-{rank['worker_id']}"))
    assert wait_for_report(process)["attempt_count"] >= 2
    image = read_image(result_path)
    arguments = small_scan.get_arguments(ranks=1, rounds=1500, checkpoint_interval=0, output=result_path)
    cluster.run("reconstruct", small_scan.scan_path, *arguments)
    assert read_image(result_path) == image


def test_interruption_cancels_the_job_and_deletes_the_upload(cluster, small_scan, result_path):
    arguments = small_scan.get_arguments(rounds=1_000_000, output=result_path)
    process = cluster.start_command("reconstruct", small_scan.scan_path, *arguments)
    job_id = wait_for_checkpoint(cluster)["job_id"]
    process.send_signal(signal.SIGINT)
    assert "interrupted" in wait_for_failure(process)
    assert cluster.get_job(job_id)["state"] == "cancelled"
    assert cluster.run_json("data", "list")["datasets"] == []
    assert not result_path.exists()


def test_stored_scan_lasts_until_it_is_deleted(shared_cluster, small_scan, expected_image, result_path):
    first_arguments = ["--crop", 32, "--rounds", 2, "--name", "sample", "--output", result_path]
    shared_cluster.run("reconstruct", small_scan.scan_path, *first_arguments)
    with h5py.File(result_path) as result:
        assert result["entry_1/probe/data"].shape == (1, 32, 32)
    repeated = shared_cluster.run("reconstruct", small_scan.scan_path, *first_arguments, check=False)
    assert "already exists" in repeated.stderr

    arguments = ["--crop", 64, "--rounds", 20, "--probe", small_scan.probe_path, "--output", result_path]
    shared_cluster.run("reconstruct", "sample", *arguments)
    assert read_image(result_path) == expected_image
    shared_cluster.run("pipeline", "delete", "sample")
    deleted = shared_cluster.run("reconstruct", "sample", *arguments, check=False)
    assert "sample: no such file or stored scan" in deleted.stderr


def test_invalid_input_leaves_the_cluster_working(shared_cluster, small_scan, expected_image, result_path):
    def get_error(source=small_scan.scan_path, **overrides):
        arguments = small_scan.get_arguments(**({"output": result_path} | overrides))
        result = shared_cluster.run("reconstruct", source, *arguments, check=False)
        assert result.returncode == 1 and not result_path.exists()
        return result.stderr

    truncated_path = result_path.with_name("truncated.cxi")
    truncated_path.write_bytes(small_scan.scan_path.read_bytes()[:-20_000])
    short_path = result_path.with_name("short.csv")
    short_path.write_text("".join(small_scan.positions_path.read_text().splitlines(keepends=True)[:-1]))
    assert "truncated.cxi" in get_error(truncated_path)
    assert "100 frames, but there are 99 positions" in get_error(positions=short_path)
    assert "slots" in get_error(ranks=33)
    assert "is 64 x 64, but a cropped frame is 32 x 32" in get_error(crop=32)
    assert "absent" in get_error(output=result_path.parent / "absent/result.h5")
    assert "is not a readable result" in get_error(output=small_scan.scan_path)
    assert shared_cluster.run_json("data", "list", "file-")["datasets"] == []
    shared_cluster.run("reconstruct", small_scan.scan_path, *small_scan.get_arguments(output=result_path))
    assert read_image(result_path) == expected_image
