"""`lockstep bench scan`, `ingest` and `pipeline`, with frames that all fit in the socket buffers."""

import json
import re

import pytest

from support.cluster import run_lockstep

WORKLOAD_ARGUMENTS = ["--preset", "small", "--scale", 0.05, "--rate", 0.04]


def test_scan_survives_a_destroyed_worker():
    arguments = [*WORKLOAD_ARGUMENTS, "--rounds", 1000, "--kill-round", 20, "--json"]
    report = json.loads(run_lockstep("bench", "scan", *arguments).stdout)
    assert report["attempt_count"] >= 2
    assert report["image_error"] <= 0.06
    assert (report["socket_count"], report["ingest"]["lost_frame_count"]) == (1, 0)
    assert (report["parameters"]["round_count"], report["parameters"]["kill_round"]) == (1000, 20)
    assert {attempt["rank_count"] for attempt in report["attempts"]} == {report["rank_count"]}
    assert report["occupancy"]["maximum"] > 0.6
    assert sum(report["phase_seconds"].values()) == pytest.approx(report["scan_to_result_seconds"], abs=1e-3)
    assert set(report["roofline_seconds"]) < set(report["phase_seconds"])


def test_scan_from_a_pub_socket_reports_its_gateways_and_the_update_mode_that_ran(shared_cluster):
    arguments = [*WORKLOAD_ARGUMENTS, "--frames", 30, "--rounds", 5, "--background-load", 0]
    report = shared_cluster.run_json("bench", "scan", *arguments, "--socket-type", "pub", "--probe-modes", 2)
    assert (report["ingest"]["gateway_count"], report["ingest"]["lost_frame_count"]) == (2, 0)
    assert report["parameters"]["requested_update_mode"] == "pipelined"
    assert report["update_mode"] == "synchronous"


def test_ingest_deletes_its_data(shared_cluster):
    report = shared_cluster.run_json("bench", "ingest", *WORKLOAD_ARGUMENTS, "--seconds", 0.3)
    assert report["ingest"]["compression_ratio"] > 1
    assert shared_cluster.run_json("data", "list", "bench-")["datasets"] == []


def test_pipeline_reconstructs_ten_different_scans_and_checks_their_overlap(shared_cluster):
    arguments = [*WORKLOAD_ARGUMENTS, "--frames", 30, "--rounds", 5, "--background-load", 0]
    result = shared_cluster.run("bench", "pipeline", "--period", 0.01, *arguments, "--json", check=False)
    # The command checks the overlap last, so this error shows that every scan has passed its own checks.
    # The first gang can start while scan 2 is still being sent; the error then names a later scan.
    assert result.returncode == 1
    assert re.search(r"scan \d+ was sent before the gang of scan \d+ ran; raise --period", result.stderr)
    report = json.loads(result.stdout)
    assert len({scan["image_hash"] for scan in report["scans"]}) == 10


def test_pipeline_repeats_three_equal_scans_on_a_fixed_period(shared_cluster):
    arguments = [*WORKLOAD_ARGUMENTS, "--frames", 30, "--rounds", 5, "--background-load", 0]
    arguments += ["--variant", "spiral"]
    report = shared_cluster.run_json("bench", "pipeline", "--scans", 5, "--period", 0.2, *arguments)
    assert [scan["start_seconds"] for scan in report["scans"]] == pytest.approx([0, 0.2, 0.4, 0.6, 0.8])
    hashes = [scan["image_hash"] for scan in report["scans"]]
    assert len(set(hashes)) == 3 and hashes[3:] == hashes[:2]
    assert (report["failed_scan_count"], report["lost_frame_count"]) == (0, 0)
    worst_scan = report["scans"][report["worst_scan_number"] - 1]
    assert worst_scan["scan_to_result_seconds"] == report["maximum_seconds"]


@pytest.mark.parametrize(
    "arguments, message",
    [
        (["--preset", "small", "--speed-trace", "speeds.csv"], "--speed-trace needs --preset pinned"),
        (["--preset", "pinned", "--speed-trace", "speeds.csv"], "has 1 rows, but the cluster has 27 workers"),
    ],
)
def test_unusable_speed_trace_is_refused_before_the_run(arguments, message, tmp_path):
    (tmp_path / "speeds.csv").write_text("100,50\n")
    result = run_lockstep("bench", "scan", *arguments, "--frames", 30, check=False, cwd=tmp_path)
    assert result.returncode == 1
    assert message in result.stderr
