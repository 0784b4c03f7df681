"""Screening keeps the frames of a sample's holes and opaque areas, and rejects those of a fault."""

import h5py
import numpy as np
import pytest

from support.forward_model import SIDE, ModelScan, make_probe, make_sample, reconstruct_scan

LINE_LENGTH, STEP = 16, 4
POSITIONS = np.indices((LINE_LENGTH, LINE_LENGTH)).reshape(2, -1).T * STEP
FRAME_COUNT = len(POSITIONS)
ROWS, COLUMNS = np.indices((96, 96)) - SIDE // 2  # Relative to the centre of the first frame.
OPEN_AREAS = {
    "last_columns": COLUMNS > 51,
    "last_column": COLUMNS > 62,
    "last_rows": ROWS > 53,
    "corner": ROWS + COLUMNS > 95,
    "small_hole": np.hypot(ROWS - 30, COLUMNS - 29) < 3,
    "large_hole": np.hypot(ROWS - 32, COLUMNS - 32) < 9,
    "most_columns": COLUMNS > 18,
}
EXPOSURE_FAULTS = {
    "first_frame": [0],
    "part_of_a_line": range(35, 43),
    "first_line": range(LINE_LENGTH),
    "start_of_each_line": range(0, FRAME_COUNT, LINE_LENGTH),
    "last_lines": range(FRAME_COUNT - 3 * LINE_LENGTH, FRAME_COUNT),
    "random_frames": sorted(np.random.default_rng(0).permutation(FRAME_COUNT)[:40]),
}


def simulate_frames(transmission=1, beam="lens", positions=POSITIONS):
    generator = np.random.default_rng(0)
    sample = make_sample("texture", 0.5, len(ROWS), generator) * np.sqrt(transmission)
    patches = np.lib.stride_tricks.sliding_window_view(sample, (SIDE, SIDE))[tuple(positions.T)]
    probe = make_probe(beam, 1)
    waves = np.fft.fft2(1000 * probe / np.linalg.norm(probe) * patches, norm="ortho")
    return generator.poisson(np.fft.fftshift(abs(waves) ** 2, (1, 2)) + 0.02).astype(np.uint32)


def add_read_noise(frames):
    return np.float32(4 * frames + np.random.default_rng(0).normal(size=frames.shape))


@pytest.fixture
def find_rejected_frames(shared_cluster, tmp_path):
    def screen_frames(frames, positions=POSITIONS):
        scan = ModelScan({}, frames, positions, make_probe("lens", 1))
        reconstruct_scan(shared_cluster, scan, tmp_path, "--rounds", 1)
        with h5py.File(tmp_path / "result.h5") as result:
            return {reason: list(indices) for reason, indices in result["entry_1/frames/rejected"].items()}

    return screen_frames


@pytest.mark.parametrize("beam", ["lens", "pinhole"])
@pytest.mark.parametrize("area", OPEN_AREAS)
def test_frames_beside_an_absorbing_sample_are_used(find_rejected_frames, area, beam):
    assert find_rejected_frames(simulate_frames(np.where(OPEN_AREAS[area], 1, 0.01), beam)) == {}


@pytest.mark.parametrize("convert_frames", [np.uint32, add_read_noise])
@pytest.mark.parametrize("area", ["large_hole", "most_columns"])
def test_frames_behind_an_opaque_sample_are_used(find_rejected_frames, area, convert_frames):
    assert find_rejected_frames(convert_frames(simulate_frames(np.where(OPEN_AREAS[area], 1, 3e-6)))) == {}


@pytest.mark.parametrize("beam", ["lens", "zone_plate"])
@pytest.mark.parametrize("radius", [4, 6, 8])
def test_frames_in_a_hole_are_used_in_a_diagonal_raster(find_rejected_frames, radius, beam):
    positions = POSITIONS[POSITIONS.sum(1) % (2 * STEP) == 0]
    transmission = np.where(np.hypot(ROWS - 32, COLUMNS - 28) < radius, 1, 1e-3)
    assert find_rejected_frames(simulate_frames(transmission, beam, positions), positions) == {}


@pytest.mark.parametrize("width", [3, 5, 7])
def test_dim_frames_at_the_border_of_a_slit_are_used(find_rejected_frames, width):
    transmission = np.where(abs(COLUMNS - 30) < width, 1, 3e-6)
    assert find_rejected_frames(add_read_noise(simulate_frames(transmission, "gaussian") // 30)) == {}


def reduce_dose(frames, fraction):
    return np.uint32(np.random.default_rng(0).binomial(frames, fraction))


def test_dim_frames_between_an_opaque_area_and_a_narrow_slit_are_used(find_rejected_frames):
    frames = simulate_frames(np.where(abs(ROWS - 30) < 3, 1, 1e-3), "gaussian")
    assert find_rejected_frames(reduce_dose(frames, 0.007)) == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="photon noise hides the change of the pattern")
def test_frames_in_a_small_hole_are_used_at_a_low_dose(find_rejected_frames):
    positions = POSITIONS[POSITIONS.sum(1) % (2 * STEP) == 0]
    frames = simulate_frames(np.where(np.hypot(ROWS - 38, COLUMNS - 38) < 3, 1, 1e-3), "pinhole", positions)
    assert find_rejected_frames(reduce_dose(frames, 0.1), positions) == {}


@pytest.mark.parametrize("fault", EXPOSURE_FAULTS)
def test_underexposed_frames_are_rejected(find_rejected_frames, fault):
    frames, indices = simulate_frames(), list(EXPOSURE_FAULTS[fault])
    frames[indices] //= 6
    assert find_rejected_frames(frames) == {"outlier": indices}


@pytest.mark.parametrize("exposures", [[0.2] + [0] * 30 + [0.2], [0] * 20 + [0.1] * LINE_LENGTH])
def test_partly_exposed_frames_beside_a_beam_loss_are_rejected(find_rejected_frames, exposures):
    frames, indices = simulate_frames(), list(range(75, 75 + len(exposures)))
    frames[indices] = np.random.default_rng(0).poisson(frames[indices] * np.c_[exposures][:, None] + 0.01)
    assert sorted(sum(find_rejected_frames(frames).values(), [])) == indices


def test_frames_behind_an_opaque_sample_are_used_before_a_beam_loss(find_rejected_frames):
    frames = simulate_frames(np.where(OPEN_AREAS["most_columns"], 1, 3e-6))
    frames[4 * LINE_LENGTH :] = simulate_frames(0)[4 * LINE_LENGTH :]
    assert find_rejected_frames(frames) == {"blank": list(range(4 * LINE_LENGTH, FRAME_COUNT))}


@pytest.mark.parametrize("fault", EXPOSURE_FAULTS)
def test_overexposed_frames_are_rejected(find_rejected_frames, fault):
    frames, indices = simulate_frames(), list(EXPOSURE_FAULTS[fault])
    frames[indices] *= 6
    assert find_rejected_frames(frames) == {"outlier": indices}


def test_faults_are_rejected_on_both_sides_of_an_absorbing_edge(find_rejected_frames):
    frames = simulate_frames(np.where(OPEN_AREAS["last_columns"], 1, 0.01))
    frames[95] *= 10
    frames[100:104] = simulate_frames(0)[:4]
    assert find_rejected_frames(frames) == {"outlier": [95], "blank": [100, 101, 102, 103]}


@pytest.mark.parametrize("exposed_count", [20, 50, 110, 200])
def test_noise_frames_after_a_beam_loss_are_rejected(find_rejected_frames, exposed_count):
    frames = simulate_frames()
    frames[exposed_count:] = 0
    assert find_rejected_frames(add_read_noise(frames)) == {"blank": list(range(exposed_count, FRAME_COUNT))}


def test_adjacent_saturated_frames_of_a_transparent_sample_are_rejected(find_rejected_frames):
    frames, indices = simulate_frames(), [30, 31, 47]
    frames[indices, 12:20, 12:20] = 3_000_000
    assert find_rejected_frames(frames) == {"outlier": indices}


def test_underexposed_line_of_an_absorbing_sample_does_not_change_the_image(shared_cluster, tmp_path):
    def reconstruct_frames(frames):
        scan = ModelScan({}, frames, POSITIONS, make_probe("lens", 1))
        report = reconstruct_scan(shared_cluster, scan, tmp_path)
        with h5py.File(tmp_path / "result.h5") as result:
            return result["entry_1/object/data"][16:-16, 16:-16], report["warnings"]

    frames, indices = simulate_frames(np.where(COLUMNS > 30, 1, 0.5)), list(range(80, 80 + LINE_LENGTH))
    expected_image, expected_warnings = reconstruct_frames(frames)
    frames[indices] = reduce_dose(frames[indices], 0.2)
    image, warnings = reconstruct_frames(frames)
    image *= np.vdot(image, expected_image) / np.vdot(image, image)
    assert np.linalg.norm(image - expected_image) < 0.03 * np.linalg.norm(expected_image)
    assert warnings[0].startswith(f"the exposure varies: {LINE_LENGTH} frames have from 0.2")
    assert warnings[1:] == expected_warnings
