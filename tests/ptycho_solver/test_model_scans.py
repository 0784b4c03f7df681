"""Scans of an independent forward model. LOCKSTEP_MODEL_SEEDS=FIRST,END selects more random scans."""

import os

import h5py
import numpy as np
import pytest

from support.forward_model import SIDE, ModelScan, make_probe, make_sample, make_scan, reconstruct_scan

SEEDS = range(*map(int, os.environ.get("LOCKSTEP_MODEL_SEEDS", "0,4").split(",")))
THICK_SAMPLE = dict(sample="smooth", phase=2.0, path="raster")
PLAIN_SCAN = dict(sample="texture", phase=1.0, beam="lens", path="raster", photon_count=1e6, defocus_factor=1)
WEAK_SCAN = dict(phase=0.15, beam="gaussian", path="spiral", photon_count=3e4, defocus_factor=1)
# Short trials prefer another scale for each of these.
MISLEADING_SCANS = [
    (1060, dict(THICK_SAMPLE, defocus_factor=0.8)),
    (1092, dict(THICK_SAMPLE, defocus_factor=None)),
    (1018, dict(path="fly", photon_count=1e3, phase=0.15, defocus_factor=0.8)),
    (1083, dict(sample="grating", path="raster", defocus_factor=None)),
    # Long trials do too, because a smaller object fits less noise.
    (4097, WEAK_SCAN),
    (4044, WEAK_SCAN),
    # The probe search finds a defocus that is 1.4 times too large, and a smaller scale corrects it.
    (70046, {}),
    # The probe of a grating does not converge, and a smaller scale removes a small part of the error.
    (130033, {}),
    (130034, {}),
]


@pytest.fixture
def reconstruct(shared_cluster, tmp_path):
    return lambda scan, *options: reconstruct_scan(shared_cluster, scan, tmp_path, *options)


@pytest.mark.parametrize("seed, settings", MISLEADING_SCANS + [(seed, {}) for seed in SEEDS])
def test_correct_scan_keeps_its_scale_and_axes(reconstruct, seed, settings):
    scan = make_scan(seed, **settings)
    report = reconstruct(scan)
    assert report["frame_counts"]["used"] == scan.frames.any((1, 2)).sum()
    assert (report["model"]["position_scale"], report["model"]["position_axes"]) == (1, "x,y")


@pytest.mark.parametrize("signs, expected", [((-1, 1), "x,-y"), ((1, -1), "-x,y")])
def test_absorption_selects_the_mirrored_axis_for_a_probe_without_curvature(reconstruct, signs, expected):
    scan = make_scan(2, **dict(PLAIN_SCAN, sample="spheres", beam="pinhole"))
    scan.positions = scan.positions * signs
    assert reconstruct(scan)["model"]["position_axes"] == expected


def test_frames_beside_an_absorbing_sample_are_used(reconstruct):
    scan = make_scan(0, **PLAIN_SCAN)
    transmissions = np.array([0.03] * 9 + [0.15, 0.6, 1])
    scan.frames = np.round(scan.frames * np.tile(transmissions, 12)[:, None, None]).astype(np.uint32)
    assert reconstruct(scan, "--rounds", 1)["frame_counts"]["used"] == 144


def test_frames_after_an_early_beam_loss_are_rejected(reconstruct):
    scan = make_scan(0, **PLAIN_SCAN)
    scan.frames[60:] = 0
    scan.frames = np.float32(4 * scan.frames + np.random.default_rng(0).normal(size=scan.frames.shape))
    assert reconstruct(scan, "--rounds", 1)["frame_counts"]["used"] == 60


def test_undecided_scale_is_kept_and_reported(reconstruct):
    scan = make_scan(83)
    scan.positions = scan.positions * 0.85
    report = reconstruct(scan, "--rounds", 100)
    assert report["model"]["position_scale"] == 1
    assert any("the scale of the image is uncertain" in warning for warning in report["warnings"])


def test_wrong_scale_at_a_low_dose_is_corrected_or_reported(reconstruct):
    scan = make_scan(3)
    scan.positions = scan.positions * 0.7
    assert any("scale" in warning for warning in reconstruct(scan, "--rounds", 100)["warnings"])


@pytest.mark.parametrize("seed, factor", [(31, 0.8), (31, 1.3), (21, 0.8)])
def test_scale_at_a_low_dose_is_corrected_if_the_frames_determine_it(reconstruct, seed, factor):
    scan = make_scan(seed, photon_count=1e3)
    assert not any("scale" in warning for warning in reconstruct(scan)["warnings"])
    scan.positions = scan.positions * factor
    assert reconstruct(scan)["model"]["position_scale"] * factor == pytest.approx(1, abs=0.06)


@pytest.mark.parametrize("seed", [5, 6])
def test_two_negated_axes_are_corrected_with_a_gaussian_probe(reconstruct, seed):
    scan = make_scan(seed, beam="gaussian", defocus_factor=1, path="raster")
    scan.positions = -scan.positions
    assert reconstruct(scan)["model"]["position_axes"] == "-x,-y"


def test_correct_axes_are_kept_if_the_given_probe_has_the_opposite_curvature(reconstruct):
    scan = make_scan(6, beam="gaussian", path="raster")
    scan.given_probe = make_probe("gaussian", -1)
    assert reconstruct(scan)["model"]["position_axes"] == "x,y"


@pytest.mark.parametrize("sample", ["edge", "grating", "mixture"])
def test_probe_with_the_opposite_curvature_is_replaced_by_its_twin(reconstruct, sample):
    scan = make_scan(2, **dict(PLAIN_SCAN, sample=sample))
    expected_error = reconstruct(scan)["error"]
    scan.given_probe = make_probe("lens", -1)
    report = reconstruct(scan)
    assert report["model"]["position_axes"] == "x,y"
    assert report["error"] == pytest.approx(expected_error, rel=0.05)
    names_other_axes = any("--position-axes=-x,-y" in warning for warning in report["warnings"])
    assert names_other_axes == (report["model"]["phase_sign"] != "confirmed")


@pytest.mark.parametrize(
    "position_mode, schedule", [("subpixel", []), ("refined", []), ("refined", ["--probe-interval", 3])]
)
@pytest.mark.parametrize("step, position_error", [(3, 1.5), (4, 2)])
def test_error_decreases_with_a_small_beam_and_too_few_modes(
    reconstruct, tmp_path, position_mode, schedule, step, position_error
):
    generator = np.random.default_rng(0)
    positions, probe = np.indices((12, 12)).reshape(2, -1).T * step, make_probe("lens", 0.1)
    patches = np.lib.stride_tricks.sliding_window_view(make_sample("texture", 1, 80, generator), (SIDE, SIDE))
    waves = np.fft.fft2(1000 * probe / np.linalg.norm(probe) * patches[tuple(positions.T)], norm="ortho")
    intensities = np.fft.fftshift(abs(waves) ** 2, (1, 2))
    frames = generator.poisson(intensities + np.roll(intensities, 3, 1) + np.roll(intensities, 3, 2))
    scan = ModelScan({}, np.uint32(frames), generator.normal(positions, position_error), probe)
    reconstruct(scan, "--position-mode", position_mode, "--rounds", 99, *schedule)
    with h5py.File(tmp_path / "result.h5") as result:
        errors = result["entry_1/process_1/error_history"][10:]  # The first probe steps overshoot.
    # The last 9 rounds shift the probe instead of interpolating the object, which has another error.
    for model_errors in errors[:-9], errors[-9:]:
        assert max(model_errors / np.minimum.accumulate(model_errors)) < 1.1
    assert errors[-1] < 1.4 * min(errors)


STRONG_PHASE_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the trials of a strong phase without a probe accept the scale"
)


@pytest.mark.parametrize(
    "seed, factor", [(304, 0.8), (309, 1.1), (303, 1.1), pytest.param(320, 0.9, marks=STRONG_PHASE_FAILURE)]
)
def test_wrong_scale_with_a_good_fit_is_corrected_or_reported(reconstruct, seed, factor):
    scan = make_scan(seed)
    scan.positions = scan.positions * factor
    assert any("scale" in warning for warning in reconstruct(scan)["warnings"])


POOR_FIT_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="large position errors cause a poor fit at every scale"
)


@pytest.mark.parametrize(
    "beam, position_error",
    [
        ("gaussian", 0.3),
        ("lens", 0.3),
        pytest.param("lens", 0.7, marks=POOR_FIT_FAILURE),
    ],
)
def test_wrong_scale_is_corrected_despite_position_errors(reconstruct, beam, position_error):
    scan = make_scan(0, **dict(PLAIN_SCAN, beam=beam))
    scan.positions = 1.2 * np.random.default_rng(1).normal(scan.positions, position_error)
    assert reconstruct(scan)["model"]["position_scale"] * 1.2 == pytest.approx(1, abs=0.06)
