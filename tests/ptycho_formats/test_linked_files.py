"""A pixel is a measurement only if the scan's own files hold it at that frame's index."""

import h5py
import numpy as np
import pytest
from h5py import h5s

from ptycho_formats.scan_files import (
    DETECTOR,
    FRAME_COUNT,
    FRAMES,
    HEIGHT,
    TRANSLATION,
    TRANSLATIONS,
    WIDTH,
    write_cxi,
    write_hdf5,
)

MODULES = [np.s_[:, :12], np.s_[:, 12:]]
WRITERS = [np.s_[0::2], np.s_[1::2]]


def read_image(result_path):
    with h5py.File(result_path) as result:
        return result["entry_1/object/data"][()].tobytes(), result["entry_1/frames/frame_index"][()].tolist()


def write_virtual_scan(directory, selections, recorded_count=FRAME_COUNT, offset=0):
    """Each source holds one of `selections` of the recorded frames, after `offset` other frames."""
    layout = h5py.VirtualLayout(FRAMES.shape, FRAMES.dtype)
    for index, selection in enumerate(selections):
        planned, recorded = (
            np.pad(frames[selection], ((offset, 0), (0, 0), (0, 0)), "wrap")
            for frames in (FRAMES, FRAMES[:recorded_count])
        )
        write_hdf5(directory / f"{index}.h5", {"data": recorded})
        source = h5py.VirtualSource(f"{index}.h5", "data", planned.shape)
        layout[selection] = source[offset:] if offset else source
    return write_cxi(directory, {DETECTOR + "data": layout})


def write_linked_scan(directory, ranges):
    links = {DETECTOR + "data": None}
    for index, (begin, end) in enumerate(ranges, 1):
        links[f"entry_1/data_1/data_{index:06}"] = h5py.ExternalLink(f"{index}.h5", "data")
        with h5py.File(directory / f"{index}.h5", "w") as file:
            file.create_dataset("data", data=FRAMES[begin:end]).attrs["image_nr_low"] = begin + 1
    return write_cxi(directory, links)


@pytest.fixture
def reconstruct_frames(reconstruct, tmp_path_factory):
    def read_expected_image(frames):
        changes = {DETECTOR + "data": frames, TRANSLATION: TRANSLATIONS[: len(frames)]}
        return read_image(reconstruct(write_cxi(tmp_path_factory.mktemp("plain"), changes)))

    return read_expected_image


def test_pixels_that_one_frame_lacks_are_invalid(reconstruct, reconstruct_frames, tmp_path):
    path = write_virtual_scan(
        tmp_path, [np.s_[:, :12], np.s_[:, 13:], np.s_[1:, 12:13], np.s_[:1, 12:13, ::2]]
    )
    frames = FRAMES.copy()
    frames[0, 12, 1::2] = 0xFFFF
    assert read_image(reconstruct(path)) == reconstruct_frames(frames)


@pytest.mark.parametrize("selections, offset", [([np.s_[:]], 1), (MODULES, 0), (WRITERS, 0), (WRITERS, 2)])
def test_aborted_virtual_dataset_gives_its_recorded_frames(
    reconstruct, reconstruct_frames, tmp_path, selections, offset
):
    path = write_virtual_scan(tmp_path, selections, 9, offset)
    assert read_image(reconstruct(path)) == reconstruct_frames(FRAMES[:9])


def test_aborted_scan_needs_the_recorded_or_the_planned_position_count(
    reconstruct, reconstruct_frames, tmp_path
):
    frames = {DETECTOR + "data": {"data": FRAMES[:9], "maxshape": FRAMES.shape}}
    assert read_image(reconstruct(write_cxi(tmp_path, frames))) == reconstruct_frames(FRAMES[:9])
    path = write_virtual_scan(tmp_path, [np.s_[:]], 9)
    np.savetxt(tmp_path / "positions.csv", TRANSLATIONS[1:, :2], delimiter=",", header="x,y")
    assert "11 positions" in reconstruct(
        path, "--positions", tmp_path / "positions.csv", expects_failure=True
    )


def test_source_that_is_still_open_is_read(reconstruct, assert_reference_image, tmp_path):
    path = write_virtual_scan(tmp_path, MODULES)
    with h5py.File(tmp_path / "1.h5", "a"):
        assert_reference_image(reconstruct(path))


def test_symbolic_link_leads_to_the_sources_of_its_target(reconstruct, assert_reference_image, tmp_path):
    (tmp_path / "scan").mkdir()
    (tmp_path / "latest.cxi").symlink_to(write_virtual_scan(tmp_path / "scan", MODULES))
    assert_reference_image(reconstruct(tmp_path / "latest.cxi"))


@pytest.mark.parametrize(
    "name, block_length, block_count",
    [("0.h5", 1, h5s.UNLIMITED), ("0.h5", h5s.UNLIMITED, 1), ("%b.h5", 6, h5s.UNLIMITED)],
)
def test_unlimited_selection_is_read(
    reconstruct, assert_reference_image, tmp_path, name, block_length, block_count
):
    for index, frames in enumerate(np.split(FRAMES, 2 if "%b" in name else 1)):
        write_hdf5(tmp_path / f"{index}.h5", {"data": frames})
    space = h5s.create_simple((1, HEIGHT, WIDTH), (h5s.UNLIMITED, HEIGHT, WIDTH))
    stride = (1 if block_count == 1 else block_length, 1, 1)
    space.select_hyperslab((0, 0, 0), (block_count, 1, 1), stride, (block_length, HEIGHT, WIDTH))
    properties = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    properties.set_virtual(
        space, name.encode(), b"data", h5s.create_simple(frames.shape) if "%b" in name else space
    )
    path = write_cxi(tmp_path, {DETECTOR + "data": None})
    with h5py.File(path, "a") as file:
        h5py.h5d.create(file[DETECTOR].id, b"data", h5py.h5t.NATIVE_UINT16, space, properties)
    assert_reference_image(reconstruct(path))


def test_nested_virtual_dataset_is_read_and_checked(reconstruct, assert_reference_image, tmp_path):
    write_virtual_scan(tmp_path, [np.s_[:4], np.s_[4:8], np.s_[8:]]).rename(tmp_path / "stack.h5")
    raster = h5py.VirtualLayout((3, 4, HEIGHT, WIDTH), FRAMES.dtype)
    raster[:] = h5py.VirtualSource("stack.h5", DETECTOR + "data", FRAMES.shape)
    path = write_cxi(tmp_path, {DETECTOR + "data": raster})
    assert_reference_image(reconstruct(path))
    (tmp_path / "1.h5").unlink()
    assert "1.h5" in reconstruct(path, expects_failure=True)


def test_data_file_is_not_taken_from_the_working_directory(reconstruct, tmp_path, monkeypatch):
    (tmp_path / "scan").mkdir()
    path = write_linked_scan(tmp_path / "scan", [(0, 8), (8, 12)])
    (tmp_path / "scan/2.h5").rename(tmp_path / "2.h5")
    monkeypatch.chdir(tmp_path)
    assert read_image(reconstruct(path))[1] == list(range(8))


def test_short_data_file_before_another_is_refused(reconstruct, tmp_path):
    path = write_linked_scan(tmp_path, [(0, 5), (6, 12)])
    assert "data_000001 ends with image 5" in reconstruct(path, expects_failure=True)
