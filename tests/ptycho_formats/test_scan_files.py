"""Every spelling of one scan gives the same image, and a malformed one gives an error with the cause."""

import shutil
import struct

import h5py
import matplotlib.image
import numpy as np
import pytest

from ptycho_formats import scan_files as scan
from ptycho_formats.scan_files import DETECTOR, FRAMES, MASK, SOURCE, TRANSLATION, TRANSLATIONS
from support.cluster import run_lockstep

DARK_FRAME = (np.arange(scan.HEIGHT * scan.WIDTH).reshape(MASK.shape) % 7 + 1).astype("u2")
RASTER_SHAPE = (3, 4)
SKEWED_BASIS = {DETECTOR + "basis_vectors": [[1.0, -1, 0], [-1, -1, 0]]}

CXI_DEVIATIONS = {
    "transposed_translations": {TRANSLATION: None, DETECTOR + "translation": TRANSLATIONS.T},
    "frames_under_data_1": {DETECTOR + "data": None, "entry_1/data_1/data": FRAMES.astype(">f8")},
    "chunks_that_span_frames": {DETECTOR + "data": {"data": FRAMES, "chunks": (5, 7, 9), "compression": 1}},
    "negative_gap_pixels": {DETECTOR + "data": np.where(MASK, -1, FRAMES), DETECTOR + "mask": None},
    "signal_bit_in_mask": {DETECTOR + "mask": MASK * 0x80 | 0x1000},
    "dark_frames": {DETECTOR + "data": FRAMES + DARK_FRAME, DETECTOR + "dark": [0 * MASK, 2 * DARK_FRAME]},
    "energy_in_ev_per_frame": {SOURCE + "energy": np.full(scan.FRAME_COUNT, scan.ENERGY_EV)},
    "rotated_basis_vectors": {
        DETECTOR + "basis_vectors": scan.PIXEL_SIZE * np.array([[1, 0, 0], [0, -1, 0]]).T,
        DETECTOR + "data": np.rot90(FRAMES, axes=(1, 2)),
        DETECTOR + "mask": np.rot90(MASK),
    },
    "corner_position_off_the_beam": {
        DETECTOR + "distance": None,
        DETECTOR + "corner_position": ([-50, 70, scan.DISTANCE * 1000], "mm"),
    },
    "stale_corner_position": {DETECTOR + "corner_position": [25 * scan.PIXEL_SIZE, 20 * scan.PIXEL_SIZE, 2]},
    "one_beam_center_coordinate": {DETECTOR + "beam_center_x": 15.0},
    "numbers_as_text": {DETECTOR + "distance": (" 2000.0", "mm"), DETECTOR + "saturation_value": "N/A"},
    "placeholders": {
        SOURCE + "wavelength": h5py.Empty("f8"),
        DETECTOR + "saturation_value": -1,
        DETECTOR + "underload_value": np.nan,
        DETECTOR + "basis_vectors": np.zeros((2, 3)),
        DETECTOR + "data_dark": np.zeros((0, *MASK.shape)),
        DETECTOR + "dark": 0,
    },
    "mask_per_frame": {DETECTOR + "mask": [MASK * (index == 5) for index in range(scan.FRAME_COUNT)]},
    "nxcxi_ptycho_raster": {
        "entry_1/definition": "NXcxi_ptycho",
        SOURCE + "energy": (3.0, "GeV"),
        "entry_1/instrument_1/beam_1/energy": (scan.ENERGY_EV / 1000, "keV"),
        DETECTOR + "data": FRAMES.reshape(*RASTER_SHAPE, *MASK.shape),
        DETECTOR + "distance": (scan.DISTANCE * 1000, np.bytes_("mm")),
        DETECTOR + "beam_center_x": (scan.WIDTH // 2 * scan.PIXEL_SIZE, "m"),
        DETECTOR + "beam_center_y": (scan.HEIGHT // 2, "pixel"),
        TRANSLATION: (TRANSLATIONS.reshape(*RASTER_SHAPE, 3) * 1e6, "\N{MICRO SIGN}m"),
    },
}

CORRECTING_OPTIONS = {
    "geometry": (
        {SOURCE + "energy": None, DETECTOR + "distance": 0.0, DETECTOR + "x_pixel_size": 1.0},
        ["--energy", scan.ENERGY_EV, "--distance", scan.DISTANCE, "--pixel-size", scan.PIXEL_SIZE],
    ),
    "unknown_units": (
        {
            SOURCE + "energy": (1.0, "hartree"),
            DETECTOR + "distance": (1.0, "furlong"),
            DETECTOR + "y_pixel_size": (1.0, "mil"),
        },
        ["--energy", scan.ENERGY_EV, "--distance", scan.DISTANCE, "--pixel-size", scan.PIXEL_SIZE],
    ),
    "position_unit": ({TRANSLATION: (TRANSLATIONS * 1e6, "counts")}, ["--position-unit", "um"]),
    "skewed_basis_vectors": (SKEWED_BASIS, ["--detector-orientation", "x,y"]),
    "beam_center": (
        {DETECTOR + "beam_center_x": 2000.0, DETECTOR + "beam_center_y": 3.0},
        ["--beam-center", f"{scan.HEIGHT // 2},{scan.WIDTH // 2}"],
    ),
    "position_axes": ({TRANSLATION: TRANSLATIONS * [-1, 1, 1]}, ["--position-axes", "-x,y"]),
    "detector_orientation": (
        {DETECTOR + "data": np.rot90(FRAMES, axes=(1, 2)), DETECTOR + "mask": np.rot90(MASK)},
        ["--detector-orientation", "-y,x"],
    ),
}

IGNORED_METADATA = {
    "corner_position has the shape": {DETECTOR + "corner_position": [1.0, 2.0]},
    "is outside the 24 x 30 detector": {DETECTOR + "beam_center_x": 2000.0, DETECTOR + "beam_center_y": 3.0},
    'unit "furlong"': {DETECTOR + "beam_center_x": (1.0, "furlong")},
    "saturation_value": {DETECTOR + "saturation_value": h5py.ExternalLink("absent.h5", "value")},
}

MALFORMED_CXI = {
    "has no frames": {DETECTOR + "data": None},
    "has 12 frames, but": {TRANSLATION: TRANSLATIONS[1:]},
    "no position in the file is finite": {TRANSLATION: TRANSLATIONS * np.nan},
    "has no positions": {TRANSLATION: None},
    "no photon energy": {SOURCE + "energy": 8.0},
    'unit "furlong"': {DETECTOR + "distance": (1.0, "furlong")},
    "must be along x and y": SKEWED_BASIS,
    'distance is "2 or 3", expected a number': {DETECTOR + "distance": "2 or 3"},
    "check the units of the positions": {TRANSLATION: (TRANSLATIONS, "um")},
    "the frames do not overlap": {TRANSLATION: TRANSLATIONS * 50},
    "mask has the shape (30, 24)": {DETECTOR + "mask": MASK.T},
    "each side must be": {DETECTOR + "data": {"shape": (12, 10**6, 10**6), "dtype": "u2", "chunks": True}},
    "expected 1 to": {TRANSLATION: {"shape": (10**12, 3), "dtype": "f8", "chunks": True}},
}


@pytest.mark.parametrize("name", CXI_DEVIATIONS)
def test_cxi_deviation(name, tmp_path, reconstruct, assert_reference_image):
    assert_reference_image(reconstruct(scan.write_cxi(tmp_path, CXI_DEVIATIONS[name])))


@pytest.mark.parametrize("name", CORRECTING_OPTIONS)
def test_option_overrides_metadata(name, tmp_path, reconstruct, assert_reference_image):
    changes, options = CORRECTING_OPTIONS[name]
    assert_reference_image(reconstruct(scan.write_cxi(tmp_path, changes), *options))


@pytest.mark.parametrize("cause", MALFORMED_CXI)
def test_malformed_cxi_names_the_cause(cause, tmp_path, reconstruct):
    assert cause in reconstruct(scan.write_cxi(tmp_path, MALFORMED_CXI[cause]), expects_failure=True)


def read_warnings(result_path):
    with h5py.File(result_path) as result:
        return "; ".join(result["entry_1/process_1/warnings"].asstr())


def test_frame_without_a_finite_position_is_rejected(tmp_path, reconstruct):
    translations = TRANSLATIONS.copy()
    translations[-1, 0] = np.nan
    result_path = reconstruct(scan.write_cxi(tmp_path, {TRANSLATION: translations}))
    others = {DETECTOR + "data": FRAMES[:-1], TRANSLATION: TRANSLATIONS[:-1]}
    expected_path = reconstruct(scan.write_cxi(tmp_path, others))
    with h5py.File(result_path) as result, h5py.File(expected_path) as expected:
        assert list(result["entry_1/frames/rejected/no_position"]) == [scan.FRAME_COUNT - 1]
        np.testing.assert_array_equal(result["entry_1/object/data"], expected["entry_1/object/data"])


@pytest.mark.parametrize("cause", IGNORED_METADATA)
def test_unreadable_optional_metadata_gives_a_warning(cause, tmp_path, reconstruct, assert_reference_image):
    result_path = reconstruct(scan.write_cxi(tmp_path, IGNORED_METADATA[cause]))
    assert_reference_image(result_path)
    assert cause in read_warnings(result_path)


@pytest.mark.parametrize("uses_swmr", [False, True])
def test_file_that_its_writer_has_not_closed(uses_swmr, tmp_path, reconstruct, assert_reference_image):
    link = h5py.ExternalLink("open.cxi", DETECTOR + "data")
    with h5py.File(tmp_path / "open.cxi", "w", libver="latest") as file:
        with h5py.File(scan.write_cxi(tmp_path, {DETECTOR + "data": None})) as source:
            source.copy("entry_1", file)
        frames = file.create_dataset(DETECTOR + "data", (0, *MASK.shape), "u2", maxshape=(None, *MASK.shape))
        if uses_swmr:
            file.swmr_mode = True
        frames.resize(FRAMES.shape)
        frames[...] = FRAMES
        (frames if uses_swmr else file).flush()
        assert_reference_image(reconstruct(file.filename))
        assert_reference_image(reconstruct(scan.write_cxi(tmp_path, {DETECTOR + "data": link})))


def write_nexus(directory, entry_names):
    """No group has its usual name, and the entries also have a fluorescence detector."""
    values = {
        "title": "first light",
        "i13/dcm/energy": (scan.ENERGY_EV / 1000, "keV"),
        "i13/fluorescence/data": np.ones((scan.FRAME_COUNT, 4, 64)),
        "i13/merlin/distance": scan.DISTANCE,
        "i13/merlin/x_pixel_size": (scan.PIXEL_SIZE * 1e6, "um"),
        "i13/merlin/pixel_mask": MASK,
        "images/counts": FRAMES.reshape(2, 6, *MASK.shape),
        "specimen/name": "catalyst",
        "specimen/rotation_angle": (12.5, "deg"),
        "specimen/x_translation": (TRANSLATIONS[:, 0] * 1e3, "mm"),
        "specimen/y_translation": (TRANSLATIONS[:, 1] * 1e6, "um"),
    }
    classes = {".": "entry", "i13": "instrument", "i13/dcm": "monochromator", "i13/fluorescence": "detector"}
    classes |= {"i13/merlin": "detector", "images": "data", "specimen": "sample"}
    datasets = {f"{entry}/{name}": value for entry in entry_names for name, value in values.items()}
    with h5py.File(scan.write_hdf5(directory / "scan.nxs", datasets), "r+") as file:
        file.create_group("alignment").attrs["NX_class"] = "NXentry"
        for entry in entry_names:
            file[entry]["images"].attrs["signal"] = "counts"
            for name, nexus_class in classes.items():
                file[entry][name].attrs["NX_class"] = np.bytes_("NX" + nexus_class)
    return directory / "scan.nxs"


def test_nexus_groups_are_found_by_class(tmp_path, reconstruct, assert_reference_image):
    result_path = reconstruct(write_nexus(tmp_path, ["scan_7"]))
    assert_reference_image(result_path)
    with h5py.File(result_path) as result:
        assert result["entry_1/sample_1/name"][()] == b"catalyst"
        assert result["entry_1/metadata/title"][()] == b"first light"
        assert result["entry_1/metadata/sample/rotation_angle"][()] == 12.5


def test_one_of_several_nexus_scans_must_be_the_default(tmp_path, reconstruct, assert_reference_image):
    path = write_nexus(tmp_path, ["scan_7", "scan_8"])
    assert "several scans: /scan_7, /scan_8" in reconstruct(path, expects_failure=True)
    with h5py.File(path, "r+") as file:
        file["scan_7/images/counts"][...] = 0
        file.attrs["default"] = "scan_8"
    assert_reference_image(reconstruct(path))


def test_corner_position_gives_the_beam_center(tmp_path, reconstruct):
    corner = np.float32([16 * scan.PIXEL_SIZE, 11 * scan.PIXEL_SIZE, 5.0])
    expected_path = reconstruct(scan.write_cxi(tmp_path), "--beam-center", "11,16")
    result_path = reconstruct(scan.write_cxi(tmp_path, {DETECTOR + "corner_position": corner}))
    with h5py.File(result_path) as result, h5py.File(expected_path) as expected:
        np.testing.assert_array_equal(result["entry_1/object/data"], expected["entry_1/object/data"])


def write_eiger_files(directory, is_virtual):
    """Return the master file, with external links or with the virtual dataset of firmware 2024.2."""
    detector = "entry/instrument/detector/"
    master = {
        "entry/instrument/beam/incident_wavelength": (scan.WAVELENGTH_ANGSTROMS, "angstrom"),
        detector + ("distance" if is_virtual else "detector_distance"): (scan.DISTANCE, "m"),
        detector + "x_pixel_size": (scan.PIXEL_SIZE, "m"),
        detector + "y_pixel_size": (scan.PIXEL_SIZE, "m"),
        detector + ("threshold_2_channel" if is_virtual else "detectorSpecific") + "/pixel_mask": MASK,
        detector + "threshold_1_channel/pixel_mask": MASK[::-1] if is_virtual else None,
        "entry/data/channel": ["threshold_2", "threshold_1"] if is_virtual else None,
    }
    layout = h5py.VirtualLayout((scan.FRAME_COUNT, 2, *MASK.shape), "u4")
    links = {}
    for number, indices in enumerate([slice(0, 7), slice(7, None)], 1):
        name, frames = f"scan_data_{number:06}.h5", FRAMES[indices].astype("u4")
        dataset = {"data": frames, "chunks": (1, *MASK.shape), **scan.BITSHUFFLE_LZ4}
        scan.write_hdf5(directory / name, {"entry/data/data": dataset})
        layout[indices, 0] = h5py.VirtualSource(name, "entry/data/data", frames.shape)
        links[f"entry/data/data_{number:06}"] = h5py.ExternalLink(name, "entry/data/data")
    master |= {"entry/data/data": layout} if is_virtual else links
    return scan.write_hdf5(directory / "scan_master.h5", master)


@pytest.mark.parametrize("is_virtual", [False, True])
def test_eiger_master_needs_its_first_data_file(is_virtual, tmp_path, reconstruct, assert_reference_image):
    arguments = [write_eiger_files(tmp_path, is_virtual), "--positions", scan.write_positions(tmp_path)]
    assert_reference_image(reconstruct(*arguments))
    (tmp_path / "scan_data_000001.h5").unlink()
    assert "scan_data_000001.h5" in reconstruct(*arguments, expects_failure=True)


@pytest.mark.parametrize("is_virtual, frame_count", [(False, 7), (True, 7), (True, 10)])
def test_aborted_eiger_scan_gives_its_recorded_part(is_virtual, frame_count, tmp_path, reconstruct):
    master = write_eiger_files(tmp_path, is_virtual)
    (tmp_path / "scan_data_000002.h5").unlink()
    if frame_count > 7:
        scan.write_hdf5(tmp_path / "scan_data_000002.h5", {"entry/data/data": FRAMES[7:frame_count]})
    result_path = reconstruct(master, "--positions", scan.write_positions(tmp_path))
    assert f"the file ends after {frame_count} frames" in read_warnings(result_path)
    recorded = {DETECTOR + "data": FRAMES[:frame_count], TRANSLATION: TRANSLATIONS[:frame_count]}
    expected_path = reconstruct(scan.write_cxi(tmp_path, recorded))
    with h5py.File(result_path) as result, h5py.File(expected_path) as expected:
        assert list(result["entry_1/frames/missing"]) == list(range(frame_count, scan.FRAME_COUNT))
        np.testing.assert_array_equal(result["entry_1/object/data"], expected["entry_1/object/data"])


@pytest.mark.parametrize(
    "halves", [(np.s_[6:], np.s_[:6]), (np.s_[::2], np.s_[1::2]), (np.s_[:, :9], np.s_[:, 9:])]
)
def test_virtual_dataset_with_any_mapping(halves, tmp_path, reconstruct, assert_reference_image):
    layout = h5py.VirtualLayout(FRAMES.shape, FRAMES.dtype)
    for number, indices in enumerate(halves):
        path = scan.write_hdf5(tmp_path / f"{number}.h5", {"frames": FRAMES[indices]})
        layout[indices] = h5py.VirtualSource(path.name, "frames", FRAMES[indices].shape)
    assert_reference_image(reconstruct(scan.write_cxi(tmp_path, {DETECTOR + "data": layout})))


def test_batches_of_a_large_file_keep_their_order(tmp_path):
    frames = np.arange(700, dtype="u4")[:, None, None] * np.ones((160, 160), "u4")
    changes = {DETECTOR + "data": {"data": frames, "chunks": (9, 80, 80), "compression": 1}}
    source = scan.write_cxi(tmp_path, changes | {DETECTOR + "mask": None, TRANSLATION: np.zeros((700, 3))})
    run_lockstep("simulate", "--replay", source, "--write-scan", tmp_path / "copy.cxi")
    with h5py.File(tmp_path / "copy.cxi") as copy:
        assert np.array_equal(copy[DETECTOR + "data"], frames)


# In HDF5 1.10, these sizes of the global heap's free space and first string cause a loop and a crash.
@pytest.mark.parametrize("heap_offset, size", [(48, 0), (24, 1 << 61)])
def test_corrupt_hdf5_metadata_names_the_file(heap_offset, size, tmp_path, reconstruct):
    path = scan.write_cxi(tmp_path, {DETECTOR + "distance": (scan.DISTANCE, "m")})
    content = bytearray(path.read_bytes())
    struct.pack_into("<Q", content, content.index(b"GCOL") + heap_offset, size)
    path.write_bytes(content)
    assert f"{path}: the file is probably corrupt" in reconstruct(path, expects_failure=True)


def test_result_replaces_only_a_result(tmp_path, shared_cluster, reference_result):
    positions, photograph = scan.write_positions(tmp_path), tmp_path / "sample.png"
    photograph.write_bytes(b"\x89PNG of a microscope")
    arguments = [write_eiger_files(tmp_path, is_virtual=False), "--positions", positions, "--rounds", 1]
    for path in (tmp_path / "scan_data_000001.h5", scan.write_cxi(tmp_path), positions, photograph):
        content = path.read_bytes()
        output = path.with_suffix(".h5") if path == photograph else path
        process = shared_cluster.run("reconstruct", *arguments, "--output", output, check=False)
        assert f"would replace {path}" in process.stderr and path.read_bytes() == content
    result = shutil.copytree(reference_result.parent, tmp_path / "earlier") / reference_result.name
    shared_cluster.run("reconstruct", *arguments, "--probe", result, "--output", result)


@pytest.mark.parametrize("option", ["--write-scan", "--write-positions", "--write-probe"])
def test_simulator_never_replaces_a_file(option, tmp_path):
    path = scan.write_cxi(tmp_path)
    content = path.read_bytes()
    assert "already exists" in run_lockstep("simulate", option, path, check=False).stderr
    assert path.read_bytes() == content


def test_simulator_refuses_two_outputs_with_one_path(tmp_path):
    outputs = ["--write-scan", tmp_path / "scan", "--write-probe", f"{tmp_path}/./scan"]
    assert "two outputs" in run_lockstep("simulate", *outputs, check=False).stderr
    assert not list(tmp_path.iterdir())


def test_position_file_from_a_spreadsheet(tmp_path, reconstruct, assert_reference_image):
    rows = [f"{y * 1e6};{x * 1e6}".replace(".", ",") for x, y, _ in TRANSLATIONS]
    positions = tmp_path / "positions.csv"
    positions.write_text("\r\n".join(["Scan 7;", "Y (um);X (um)", *rows, ";"]), encoding="utf-8-sig")
    source = scan.write_cxi(tmp_path, {TRANSLATION: TRANSLATIONS[:2]})
    assert_reference_image(reconstruct(source, "--positions", positions))


def test_mask_file(tmp_path, reconstruct, assert_reference_image):
    source = scan.write_cxi(tmp_path, {DETECTOR + "mask": None})
    npy_mask = scan.write_npy(tmp_path / "mask.npy", np.asfortranarray(MASK > 0))
    assert_reference_image(reconstruct(source, "--mask", npy_mask))
    hdf5_mask = scan.write_hdf5(tmp_path / "mask.h5", {"mask": MASK > 0})
    assert_reference_image(reconstruct(source, "--mask", hdf5_mask))
    inverted_mask = scan.write_npy(tmp_path / "inverted.npy", 1.0 - MASK)
    assert "may be inverted" in reconstruct(source, "--mask", inverted_mask, expects_failure=True)


def test_probe_in_another_layout(tmp_path, reconstruct, assert_reference_image):
    probe = scan.write_npy(tmp_path / "probe.npy", np.asfortranarray(scan.PROBE[None, None], ">c16"))
    assert_reference_image(reconstruct(scan.write_cxi(tmp_path), probe=probe))


def test_result_is_cxi_and_nexus(tmp_path, reconstruct, reference_result):
    frames = FRAMES.copy()
    frames[5] = 0
    source = scan.write_cxi(tmp_path, {DETECTOR + "data": frames})
    result_path = reconstruct(source, "--skip-frames", 2, probe=reference_result)
    assert result_path.with_suffix(".png").read_bytes().startswith(b"\x89PNG")
    with h5py.File(result_path) as result:
        entry = result[result.attrs["default"]]
        plot = entry[entry.attrs["default"]]
        image = plot[plot.attrs["signal"]]
        assert (plot.attrs["NX_class"], image.dtype) == ("NXdata", np.complex64)
        assert image == result["entry_1/result_1/data"] == result["entry_1/data_1/data"]
        assert image.shape == tuple(len(plot[axis]) for axis in plot.attrs["axes"])
        pixel_width = scan.WAVELENGTH_ANGSTROMS * 1e-10 * scan.DISTANCE / (scan.WIDTH * scan.PIXEL_SIZE)
        np.testing.assert_allclose(np.diff(plot["col_coords"]), pixel_width)
        assert entry["probe/data"].shape == (1, *MASK.shape)
        assert list(entry["frames/frame_index"]) == [2, 3, 4, 6, 7, 8, 9, 10, 11]
        rejected = {reason: list(indices) for reason, indices in entry["frames/rejected"].items()}
        assert rejected == {"skipped": [0, 1], "blank": [5]}
        assert len(entry["process_1/error_history"]) == 4


def test_result_has_given_default_and_derived_parameters(reference_result):
    with h5py.File(reference_result) as result:
        settings = {key: text.asstr()[()] for key, text in result["entry_1/process_1/configuration"].items()}
    expected = dict(rounds="4", checkpoint_interval="10", allreduce="region", keep_outliers="false")
    assert settings.items() >= (expected | {"distance": "2"}).items()


def test_picture_shows_amplitude_and_phase(reference_result):
    with h5py.File(reference_result) as result:
        image, last = result["entry_1/object/data"][()], result["entry_1/frames/position"][()].max(axis=0)
    (top, left), (bottom, right) = np.int64(np.outer([0.375, 0.625], MASK.shape) + [[0, 0], last])
    area = image[top:bottom, left:right]
    picture = matplotlib.image.imread(reference_result.with_suffix(".png"))
    for half, values in zip(np.array_split(picture, 2, axis=1), [abs(area), np.angle(area / area.mean())]):
        # The image is the first of the wide blocks. The grey scale follows it.
        rows = np.flatnonzero((half < 1).mean(axis=1) > 0.5)
        image_rows, scale_rows = np.split(rows, np.flatnonzero(np.diff(rows) > 1) + 1)
        panel = half[image_rows][:, (half[image_rows] < 1).any(axis=0)]
        sizes = zip(area.shape, panel.shape)
        centres = [np.int64((np.arange(size) + 0.5) * side / size) for size, side in sizes]
        assert np.corrcoef(panel[np.ix_(*centres)].ravel(), values.ravel())[0, 1] > 0.98
        assert len(np.unique(half[scale_rows])) == 256


def test_result_has_real_valued_maps(reference_result):
    with h5py.File(reference_result) as result:
        group = result["entry_1/object"]
        np.testing.assert_allclose(group["amplitude"] * np.exp(1j * group["phase"][()]), group["data"], 1e-5)
        intensity = np.sum(np.abs(result["entry_1/probe/data"]) ** 2, axis=0)
        illumination = np.zeros(group["data"].shape)
        for row, column in np.rint(result["entry_1/frames/position"]).astype(int):
            illumination[row:row + scan.HEIGHT, column:column + scan.WIDTH] += intensity
        np.testing.assert_allclose(group["obj_illumination"], illumination, 1e-5)
        np.testing.assert_array_equal(group["mask"], illumination > 0.1 * intensity.max())
