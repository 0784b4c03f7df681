"""`--schedule live` on scan files."""

import h5py
import numpy as np
import pytest

from support.forward_model import reconstruct_scan
from support.long_scans import compute_data_error, compute_image_error, make_long_scan, make_raster_positions
from support.scans import read_image

LIVE = "--schedule", "live"


@pytest.fixture
def reconstruct(shared_cluster, tmp_path):
    return lambda scan, *options, **gang: reconstruct_scan(shared_cluster, scan, tmp_path, *options, **gang)


@pytest.fixture
def result_path(tmp_path):
    return tmp_path / "result.h5"


def make_spiral_scan():
    points = 2.6 * np.sqrt(np.arange(2000)) * np.exp(2.39996j * np.arange(2000))
    positions = np.stack([points.real - points.real.min(), points.imag - points.imag.min()], 1)
    return make_long_scan(np.round(positions))


def make_fly_scan():
    lines, samples = np.indices((28, 40))
    columns = np.where(lines % 2, 39 - samples, samples) * 1.37
    return make_long_scan(np.stack([3.6 * lines.ravel(), columns.ravel()], 1))


def make_scan_with_lost_beam():
    """An integrating detector, whose frames without a beam only the other frames can identify."""
    scan = make_long_scan()
    scan.frames[300:900] = 0
    noise = 0.2 * np.random.default_rng(0).normal(size=scan.frames.shape)
    scan.frames = np.float32(scan.frames + noise).clip(0)
    return scan


def make_scan_with_weak_beam(frames=slice(500, 900)):
    scan = make_long_scan()
    scan.frames[frames] = np.random.default_rng(0).binomial(scan.frames[frames], 0.05)
    return scan


@pytest.mark.parametrize(
    "make_scan, options, maximum_image_error_ratio",
    [
        (make_long_scan, (), 1.1),
        (make_spiral_scan, (), 1.1),
        (make_fly_scan, ("--position-mode", "refined"), 1.1),
        # The batch schedule starts with the right phase of the empty area.
        (lambda: make_long_scan(empty_row_count=110), (), 1.35),
        (lambda: make_long_scan(empty_row_count=110, defocus_factor=None), ("--position-axes", "x,y"), 1.35),
        (make_scan_with_lost_beam, (), 1.1),
        (make_scan_with_weak_beam, (), 1.1),
    ],
    ids=["raster", "spiral", "fly", "empty_start", "empty_start_without_probe", "lost_beam", "weak_beam"],
)
def test_result_has_the_quality_of_the_batch_schedule(
    reconstruct, result_path, make_scan, options, maximum_image_error_ratio
):
    scan = make_scan()
    batch = reconstruct(scan, *options)
    batch_image_error = compute_image_error(scan, result_path)
    live = reconstruct(scan, *LIVE, *options)
    assert (batch["schedule"], live["schedule"]) == ("batch", "live")
    assert live["window_frames"] < 0.7 * len(scan.frames)
    assert live["frame_counts"] == batch["frame_counts"]
    assert live["warnings"] == batch["warnings"]
    assert compute_data_error(scan, result_path) < 1.02 * batch["error"]
    assert compute_data_error(scan, result_path) == pytest.approx(live["error"], rel=0.01)
    assert compute_image_error(scan, result_path) < maximum_image_error_ratio * batch_image_error


def test_weak_beam_at_the_start_is_reported(reconstruct):
    live = reconstruct(make_scan_with_weak_beam(slice(0, 300)), *LIVE)
    assert any("--schedule batch" in text or "batch schedule" in text for text in live["warnings"])


@pytest.mark.xfail(strict=True, reason="a window leaves more long-range phase error than the batch schedule")
def test_short_scan_at_a_high_dose_has_the_image_error_of_the_batch_schedule(reconstruct, result_path):
    scan = make_long_scan(photon_count=1e5)
    reconstruct(scan)
    batch_image_error = compute_image_error(scan, result_path)
    reconstruct(scan, *LIVE)
    assert compute_image_error(scan, result_path) < 1.1 * batch_image_error


@pytest.mark.parametrize("options", [(), ("--probe-modes", 2, "--position-axes", "x,y")])
def test_bits_depend_only_on_the_frames_and_the_recorded_window(reconstruct, result_path, options):
    scan = make_long_scan(make_raster_positions(45))
    options += (*LIVE, "--rounds", 60)
    reconstruct(scan, *options)
    expected = read_image(result_path)
    with h5py.File(result_path) as result:
        window = result["entry_1/process_1/schedule/window_frames"][()]
    reconstruct(scan, *options, "--window-frames", window, rank_count=19)
    assert read_image(result_path) == expected
    assert reconstruct(scan, *options, "--window-frames", 300)["window_frames"] == 300
    assert read_image(result_path) != expected


def test_thin_window_is_enlarged(reconstruct):
    report = reconstruct(make_long_scan(), *LIVE, "--window-frames", 40, "--rounds", 60)
    assert report["window_frames"] >= 120
    assert "instead of --window-frames 40" in report["warnings"][0]


@pytest.mark.parametrize(
    "make_scan, reason",
    [
        (lambda: make_long_scan(make_raster_positions(20)), "would hold all 400 frames"),
        (lambda: make_long_scan(np.tile(make_raster_positions(20), (2, 1))), "would hold all 800 frames"),
        (lambda: make_long_scan(make_raster_positions(40), empty_row_count=1000), "no window has enough"),
    ],
    ids=["short", "two_passes", "no_sample"],
)
def test_batch_schedule_replaces_an_unsuitable_window(reconstruct, result_path, make_scan, reason):
    scan = make_scan()
    reconstruct(scan, "--rounds", 20)
    expected = read_image(result_path)
    report = reconstruct(scan, *LIVE, "--rounds", 20)
    assert report["schedule"] == "batch" and reason in report["warnings"][0]
    assert read_image(result_path) == expected


def test_window_frames_need_the_live_schedule(reconstruct):
    with pytest.raises(AssertionError, match="window_frames needs the schedule live"):
        reconstruct(make_long_scan(make_raster_positions(4)), "--window-frames", 100)


def test_measured_scan_has_the_error_of_the_batch_schedule(shared_cluster, test_data_directory, result_path):
    directory = test_data_directory / "siemens-star"
    arguments = ["--probe", directory / "probe.npy", "--window-frames", 300, "--output", result_path]
    report = shared_cluster.run_json("reconstruct", directory / "scan.cxi", *LIVE, "--ranks", 2, *arguments)
    assert report["window_frames"] == 300 and report["error"] < 0.0117
