"""The reader selects the right entry, detector and masks of a file, and keeps its values."""

import json

import h5py
import numpy as np
import pytest

from ptycho_formats.scan_files import (
    DETECTOR,
    DISTANCE,
    ENERGY_JOULES,
    FRAME_COUNT,
    FRAMES,
    HEIGHT,
    MASK,
    PIXEL_SIZE,
    SOURCE,
    TRANSLATION,
    TRANSLATIONS,
    WAVELENGTH_ANGSTROMS,
    WIDTH,
    write_cxi,
    write_hdf5,
    write_positions,
)

EIGER = "entry/instrument/detector/"


def write_nexus(directory, changes):
    datasets = {
        "entry/instrument/beam/incident_wavelength": WAVELENGTH_ANGSTROMS,
        EIGER + "detector_distance": DISTANCE,
        EIGER + "x_pixel_size": PIXEL_SIZE,
        EIGER + "pixel_mask": MASK,
        EIGER + "detectorSpecific/nimages": FRAME_COUNT,
    }
    return write_hdf5(directory / "scan.nxs", datasets | changes)


def test_default_attribute_selects_one_of_several_entries(reconstruct, assert_reference_image, tmp_path):
    path = write_cxi(tmp_path)
    with h5py.File(path, "a") as file:
        file.copy("entry_1", "entry_2")
        file[DETECTOR + "data"][:] = FRAMES[::-1]
    assert "several scans: /entry_1, /entry_2" in reconstruct(path, expects_failure=True)
    with h5py.File(path, "a") as file:
        file.attrs["default"] = "/entry_2"
    assert_reference_image(reconstruct(path))


def test_link_to_the_entry_is_no_second_scan(reconstruct, assert_reference_image, tmp_path):
    links = {"entry/data/data": h5py.SoftLink(f"/{DETECTOR}data")}
    assert_reference_image(reconstruct(write_cxi(tmp_path, links)))


def test_eiger_frames_get_the_geometry_of_the_eiger(reconstruct, assert_reference_image, tmp_path):
    camera = {"data": FRAMES, "x_pixel_size": 2 * PIXEL_SIZE, "distance": DISTANCE}
    path = write_nexus(tmp_path, {"entry/data/data_000001": FRAMES})
    with h5py.File(path, "a") as file:
        file.create_group("entry/instrument/camera").update(camera)
        file["entry/instrument/camera"].attrs["NX_class"] = "NXdetector"
    assert_reference_image(reconstruct(path, "--positions", write_positions(tmp_path)))


def test_image_count_identifies_a_narrow_raster(reconstruct, assert_reference_image, tmp_path):
    path = write_nexus(tmp_path, {EIGER + "data": FRAMES.reshape(4, 3, HEIGHT, WIDTH)})
    assert_reference_image(reconstruct(path, "--positions", write_positions(tmp_path)))


@pytest.mark.parametrize("dtype, underload_value", [("i2", None), ("i4", None), ("f4", -100)])
def test_negative_dark_is_subtracted(reconstruct, assert_reference_image, tmp_path, dtype, underload_value):
    dark = np.full((HEIGHT, WIDTH), -20, dtype)
    changes = {"data": FRAMES.astype(dtype) + dark, "data_dark": dark, "underload_value": underload_value}
    assert_reference_image(
        reconstruct(write_cxi(tmp_path, {DETECTOR + name: value for name, value in changes.items()}))
    )


def test_all_masks_of_a_mask_file_apply_without_bit_31(reconstruct, assert_reference_image, tmp_path):
    is_left = np.arange(WIDTH) < WIDTH // 2
    masks = {
        EIGER + "threshold_1_channel/pixel_mask": MASK * is_left,
        EIGER + "pixel_mask": (MASK * ~is_left | 1 << 31).astype("i4"),
    }
    path = write_cxi(tmp_path, {DETECTOR + "mask": None})
    assert_reference_image(reconstruct(path, "--mask", write_nexus(tmp_path, masks)))


def test_metadata_keeps_lists_and_integers(reconstruct, tmp_path):
    metadata = {
        "elements": ["Fe", "Ni"],
        "time": 2**60 + 1,
        "offset": -(2**60) - 1,
        "counts": [2**60 + 1, 2],
    }
    path = write_cxi(tmp_path, {f"entry_1/{name}": value for name, value in metadata.items()})
    with h5py.File(reconstruct(path)) as result:
        assert json.loads(result["entry_1/metadata_json"][()]) == metadata
        for name in "time", "offset", "counts":
            assert result["entry_1/metadata"][name][()].tolist() == metadata[name]


def test_zero_does_not_hide_the_value_at_another_path(reconstruct, assert_reference_image, tmp_path):
    changes = {"data": FRAMES + 7, "data_dark": 0, "dark": np.full((HEIGHT, WIDTH), 7)}
    assert_reference_image(
        reconstruct(write_cxi(tmp_path, {DETECTOR + name: value for name, value in changes.items()}))
    )
    changes = {
        "data": np.where(MASK, 5000, FRAMES).astype("u2"),
        "pixel_mask": None,
        "detector_distance": 0,
        "distance": DISTANCE,
        "saturation_value": 0,
        "detectorSpecific/countrate_correction_count_cutoff": 4000,
    }
    path = write_nexus(tmp_path, {EIGER + name: value for name, value in changes.items()})
    assert_reference_image(
        reconstruct(
            path,
            "--positions",
            write_positions(tmp_path),
            "--keep-outliers",
            "--maximum-saturated-fraction",
            1,
        )
    )


def test_median_of_the_frames_energies_is_used(reconstruct, assert_reference_image, tmp_path):
    energies = np.array([1.2] + [1] * (FRAME_COUNT - 1)) * ENERGY_JOULES
    assert_reference_image(reconstruct(write_cxi(tmp_path, {SOURCE + "energy": energies})))


def test_unwritten_positions_are_unknown(reconstruct, tmp_path):
    with h5py.File(
        reconstruct(write_cxi(tmp_path, {TRANSLATION: np.pad(TRANSLATIONS[:9], ((0, 3), (0, 0)))}))
    ) as result:
        assert result["entry_1/frames/frame_index"][()].tolist() == list(range(9))


def test_transposed_raster_and_absent_link_are_refused(reconstruct, tmp_path):
    changes = {
        DETECTOR + "data": FRAMES.reshape(2, 6, HEIGHT, WIDTH),
        TRANSLATION: TRANSLATIONS.reshape(6, 2, 3),
    }
    assert "a row of the raster has 6" in reconstruct(write_cxi(tmp_path, changes), expects_failure=True)
    path = write_nexus(tmp_path, {"entry/data/data_000001": FRAMES[:4], "entry/data/data_000003": FRAMES[8:]})
    assert "data_000002" in reconstruct(path, "--positions", write_positions(tmp_path), expects_failure=True)


@pytest.mark.parametrize("is_transposed", [False, True])
@pytest.mark.parametrize("row_sign, column_sign", [(1, 1), (1, -1), (-1, 1), (-1, -1)])
def test_coordinates_of_the_result_are_those_of_the_translations(
    reconstruct, assert_reference_image, tmp_path, row_sign, column_sign, is_transposed
):
    frames, mask = FRAMES[:, ::row_sign, ::column_sign], MASK[::row_sign, ::column_sign]
    basis_vectors = np.array([[0, -row_sign, 0], [-column_sign, 0, 0]]) * PIXEL_SIZE
    if is_transposed:
        frames, mask, basis_vectors = frames.swapaxes(1, 2), mask.T, basis_vectors[::-1]
    changes = {DETECTOR + "data": frames, DETECTOR + "mask": mask, DETECTOR + "basis_vectors": basis_vectors}
    result_path = reconstruct(write_cxi(tmp_path, changes))
    assert_reference_image(result_path)
    with h5py.File(result_path) as result:
        columns = result["entry_1/frames/position"][:, 1].astype(int)
        assert np.corrcoef(result["entry_1/object/col_coords"][()][columns], TRANSLATIONS[:, 0])[0, 1] > 0.9


def test_export_keeps_the_orientation_and_the_position_axes(
    reconstruct, assert_reference_image, shared_cluster, tmp_path
):
    changes = {
        DETECTOR + "data": FRAMES[:, ::-1],
        DETECTOR + "mask": MASK[::-1],
        DETECTOR + "basis_vectors": np.array([[0, 1, 0], [-1, 0, 0]]) * PIXEL_SIZE,
        TRANSLATION: TRANSLATIONS * [-1, 1, 1],
        "entry_1/process_1/configuration/position_axes": "-x,y",
    }
    assert_reference_image(reconstruct(write_cxi(tmp_path, changes), "--name", "oriented"))
    shared_cluster.run("pipeline", "export", "oriented", "--frames", "--output", tmp_path / "export.cxi")
    result_path = reconstruct(tmp_path / "export.cxi")
    assert_reference_image(result_path)
    with h5py.File(result_path) as result:
        assert result["entry_1/process_1/model/position_axes"][()] == b"-x,y"
