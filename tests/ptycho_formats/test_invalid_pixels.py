"""Every way to mark a pixel as invalid gives the image of a mask, and the result lists unmarked defects."""

import h5py
import numpy as np
import pytest

from ptycho_formats import scan_files as scan
from ptycho_formats.scan_files import DETECTOR, FRAMES, MASK


def flag_frames(dtype, flag):
    frames = FRAMES.astype(dtype)
    frames[:, MASK > 0] = flag
    return frames


def read_datasets(result_path, *names):
    with h5py.File(result_path) as result:
        return [result["entry_1/" + name][()].tolist() for name in names]


FLAGGED_DETECTORS = {
    "int16_maximum": {"data": flag_frames("i2", 32767)},
    "int16_minimum": {"data": flag_frames("i2", -32768)},
    "int32_maximum": {"data": flag_frames("i4", 2**31 - 1)},
    "uint32_flag_in_int64": {"data": flag_frames("i8", 2**32 - 1)},
    "uint32_flag_in_float": {"data": flag_frames("f8", 2**32 - 2)},
    "negative_flag_in_float": {"data": flag_frames("f4", -1)},
    "negative_underload_value": {"data": flag_frames("i4", -100), "underload_value": -50},
    "positive_underload_value": {
        "data": {"data": np.where(MASK, 2, FRAMES + 3).astype("u2"), "chunks": (1, *MASK.shape)}
        | scan.BITSHUFFLE_LZ4,
        "dark": np.full(MASK.shape, 3),
        "underload_value": 3,
    },
    "flags_in_dark_frames": {"dark": np.uint16([MASK * 65535, np.full(MASK.shape, 65535)])},
}


@pytest.mark.parametrize("name", FLAGGED_DETECTORS)
def test_flag_is_known_without_statistics(name, tmp_path, reconstruct, assert_reference_image):
    changes = {DETECTOR + key: value for key, value in (FLAGGED_DETECTORS[name] | {"mask": None}).items()}
    assert_reference_image(reconstruct(scan.write_cxi(tmp_path, changes), "--keep-outliers"))


@pytest.mark.parametrize("dtype, parts", [("i8", [np.s_[:]]), ("f4", [np.s_[:, :9], np.s_[:, 9:]])])
def test_virtual_dataset_keeps_source_flags(dtype, parts, tmp_path, reconstruct, assert_reference_image):
    layout = h5py.VirtualLayout(FRAMES.shape, dtype)
    for number, part in enumerate(parts):
        path = scan.write_hdf5(tmp_path / f"{number}.h5", {"frames": scan.FLAGGED_FRAMES[part]})
        layout[part] = h5py.VirtualSource(path.name, "frames", FRAMES[part].shape)
    source = scan.write_cxi(tmp_path, {DETECTOR + "data": layout, DETECTOR + "mask": None})
    assert_reference_image(reconstruct(source, "--keep-outliers"))


def test_gap_between_virtual_sources_is_invalid(tmp_path, reconstruct):
    mask = MASK.copy()
    mask[8:11] = 1
    expected = reconstruct(scan.write_cxi(tmp_path, {DETECTOR + "mask": mask}))
    scan.write_hdf5(tmp_path / "modules.h5", {"frames": FRAMES})
    layout = h5py.VirtualLayout(FRAMES.shape, FRAMES.dtype)
    for part in (np.s_[:, :8], np.s_[:, 11:]):
        layout[part] = h5py.VirtualSource("modules.h5", "frames", FRAMES.shape)[part]
    actual = reconstruct(scan.write_cxi(tmp_path, {DETECTOR + "data": layout}))
    assert read_datasets(actual, "object/data") == read_datasets(expected, "object/data")


def test_result_lists_defects_in_detector_coordinates(tmp_path, reconstruct):
    def reconstruct_frames(frames, *options):
        source = scan.write_cxi(tmp_path, {DETECTOR + "data": frames, DETECTOR + "mask": None})
        return reconstruct(source, "--crop", 24, "--detector-orientation", "-y,x", *options, probe=probe)

    probe = scan.write_npy(tmp_path / "probe.npy", scan.PROBE[:, 3:27])
    frames = np.pad(FRAMES, [(0, 0), (30, 0), (0, 40)]).astype("f4")
    frames[:, 33, 20], frames[4, 50, 7], frames[9] = 1e6, 1e9, 0
    corrected = np.where(frames >= 1e6, np.nan, frames)
    frames[9] = np.random.default_rng(2).integers(0, 60000, frames[9].shape)
    actual, expected = reconstruct_frames(frames), reconstruct_frames(corrected, "--beam-center", "42,15")
    assert read_datasets(actual, "object/data") == read_datasets(expected, "object/data")
    assert read_datasets(actual, "detector/beam_center", "frames/rejected/outlier") == [[42, 15], [9]]
    assert read_datasets(actual, "detector/defective_pixels") == [[[33, 20]]]
    assert read_datasets(actual, "detector/outlier_pixels") == [[[4, 50, 7]]]


def test_overflow_in_one_frame_is_saturation(tmp_path, reconstruct):
    frames = scan.FLAGGED_FRAMES.copy()
    frames[3, 10:14, 13:17] = 65535
    result = reconstruct(scan.write_cxi(tmp_path, {DETECTOR + "data": frames, DETECTOR + "mask": None}))
    assert read_datasets(result, "frames/rejected/saturated") == [[3]]


@pytest.mark.parametrize(
    "name, side, frame_count, beam_center",
    [
        ("siemens-star/scan.cxi", 128, 516, [64, 64]),
        ("cxi/als-gold-balls.cxi", 104, 1595, [51, 49]),
        ("cxi/petra3-p25-near-field.cxi", 100, 200, [50, 50]),
    ],
)
def test_clean_measured_scan_loses_nothing(
    name, side, frame_count, beam_center, test_data_directory, tmp_path, reconstruct
):
    probe = scan.write_npy(tmp_path / "probe.npy", np.outer(np.hanning(side), np.hanning(side)) + 0j)
    result = reconstruct(test_data_directory / name, probe=probe)
    assert read_datasets(result, "frames/frame_index") == [list(range(frame_count))]
    assert read_datasets(result, "detector/defective_pixels", "detector/outlier_pixels") == [[], []]
    assert read_datasets(result, "detector/beam_center") == [beam_center]
