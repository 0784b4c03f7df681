"""One small scan, which the tests write in each format with h5py and NumPy instead of Lockstep's writers."""

import struct

import h5py
import numpy as np

FRAME_COUNT, HEIGHT, WIDTH = 12, 24, 30
ENERGY_EV = 8000.0
ENERGY_JOULES = ENERGY_EV * 1.602176634e-19
WAVELENGTH_ANGSTROMS = 12398.419843320026 / ENERGY_EV
DISTANCE = 2.0
PIXEL_SIZE = 75e-6
DETECTOR = "entry_1/instrument_1/detector_1/"
SOURCE = "entry_1/instrument_1/source_1/"
TRANSLATION = "entry_1/sample_1/geometry_1/translation"
BITSHUFFLE_LZ4 = {"compression": 32008, "compression_opts": (0, 2)}

_random = np.random.default_rng(1)
_squared_radius = np.add.outer((np.arange(HEIGHT) - HEIGHT // 2) ** 2, (np.arange(WIDTH) - WIDTH // 2) ** 2)
FRAMES = _random.poisson(900 * np.exp(-_squared_radius / 20), (FRAME_COUNT, HEIGHT, WIDTH)).astype("u2")
PROBE = np.exp(_squared_radius * (-0.03 + 0.1j) + 0.2j * _random.random((HEIGHT, WIDTH))).astype("c8")
TRANSLATIONS = _random.uniform(-1e-6, 1e-6, (FRAME_COUNT, 3))
MASK = (_random.random((HEIGHT, WIDTH)) < 0.05).astype("u4")
FLAGGED_FRAMES = np.where(MASK, 0xFFFF, FRAMES).astype("u2")


def write_hdf5(path, datasets):
    """Each value is an array, a link, (array, units), arguments of create_dataset, or None to omit it."""
    with h5py.File(path, "w") as file:
        for name, value in datasets.items():
            if isinstance(value, dict):
                file.create_dataset(name, **value)
            elif isinstance(value, h5py.VirtualLayout):
                file.create_virtual_dataset(name, value)
            elif isinstance(value, tuple):
                file.create_dataset(name, data=value[0]).attrs["units"] = value[1]
            elif value is not None:
                file[name] = value
    return path


def write_cxi(directory, changes=None):
    datasets = {
        DETECTOR + "data": FRAMES,
        DETECTOR + "mask": MASK,
        DETECTOR + "distance": DISTANCE,
        DETECTOR + "x_pixel_size": PIXEL_SIZE,
        DETECTOR + "y_pixel_size": PIXEL_SIZE,
        SOURCE + "energy": ENERGY_JOULES,
        TRANSLATION: TRANSLATIONS,
    }
    return write_hdf5(directory / "scan.cxi", datasets | (changes or {}))


def write_npy(path, array):
    np.save(path, array)
    return path


def write_positions(directory):
    path = directory / "positions.csv"
    np.savetxt(path, TRANSLATIONS[:, :2], delimiter=",", header="x,y")
    return path


def compress_with_bitshuffle(frame):
    """Return the bytes of the reference library, which the HDF5 plugin contains."""
    with h5py.File("frame", "w", driver="core", backing_store=False) as file:
        dataset = file.create_dataset("frame", data=frame, chunks=frame.shape, **BITSHUFFLE_LZ4)
        file.flush()
        return dataset.id.read_direct_chunk((0, 0))[1]


def make_lz4_blocks(frame):
    """Return one block that is stored without compression."""
    return struct.pack(">QII", frame.nbytes, frame.nbytes, frame.nbytes) + frame.tobytes()
