"""Scans of the forward model that are several windows of the live schedule long."""

import h5py
import numpy as np

from support.forward_model import FREQUENCIES, SIDE, make_scan

LINE_FRAME_COUNT = 20
SETTINGS = dict(sample="texture", phase=1.0, beam="lens", photon_count=1e4, defocus_factor=0.9)


def make_raster_positions(line_count, step=4):
    grid = np.indices((line_count, LINE_FRAME_COUNT)).reshape(2, -1).T * step
    return grid + np.random.default_rng(0).integers(2, size=grid.shape)


def make_long_scan(positions=None, **overrides):
    return make_scan(1, make_raster_positions(60) if positions is None else positions, **SETTINGS | overrides)


def read_result(path):
    """Return the object, the probe, the indices of the used frames and their positions."""
    with h5py.File(path) as result:
        names = "object/data", "probe/data", "frames/frame_index", "frames/position"
        return [result[f"entry_1/{name}"][()] for name in names]


def compute_data_error(scan, result_path):
    """Return the error of the result file's model for all frames that it has used."""
    image, probe, indices, positions = read_result(result_path)
    shifts = np.exp(-2j * np.pi * np.tensordot(positions % 1, FREQUENCIES, 1))
    probes = np.fft.ifft2(np.fft.fft2(probe)[:, None] * shifts)
    patches = np.lib.stride_tricks.sliding_window_view(image, (SIDE, SIDE))[tuple(positions.astype(int).T)]
    model = np.fft.fftshift((abs(np.fft.fft2(probes * patches, norm="ortho")) ** 2).sum(0), (1, 2))
    return ((np.sqrt(model) - np.sqrt(scan.frames[indices])) ** 2).sum() / scan.frames[indices].sum()


def compute_image_error(scan, result_path):
    """Return the NRMSE around the used frames' centres, without a phase ramp and a complex factor."""
    image, _, indices, positions = read_result(result_path)
    offset = np.round(np.median(scan.positions[indices] - positions, 0)).astype(int)
    centers = np.round(positions).astype(int) + SIDE // 2
    pixels = np.unique((centers[:, None] + np.indices((3, 3)).reshape(2, -1).T - 1).reshape(-1, 2), axis=0)
    actual, expected = image[tuple(pixels.T)], scan.sample[tuple((pixels + offset).T)]
    product = expected * actual.conj()
    coordinates = np.column_stack([pixels, np.ones(len(pixels))])
    ramp = coordinates @ np.linalg.lstsq(coordinates, np.angle(product / product.mean()), rcond=None)[0]
    actual = actual * np.exp(1j * ramp)
    actual *= np.vdot(actual, expected) / np.vdot(actual, actual)
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)
