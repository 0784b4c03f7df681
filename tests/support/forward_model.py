"""Random scans from a NumPy forward model that shares no code with the solver or its simulator."""

from dataclasses import dataclass

import h5py
import numpy as np

SIDE = 32
WAVELENGTH, DISTANCE, DETECTOR_PIXEL_SIZE = 1e-10, 2.0, 75e-6
FREQUENCIES = np.array(np.meshgrid(np.fft.fftfreq(SIDE), np.fft.fftfreq(SIDE), indexing="ij"))
CHOICES = {
    "sample": ["texture", "smooth", "edge", "grating", "spheres", "mixture"],
    "phase": [0.15, 0.5, 1.0, 2.0],
    "beam": ["lens", "zone_plate", "gaussian", "pinhole"],
    "path": ["raster", "raster", "spiral", "fly"],
    "photon_count": [1e3, 1e4, 1e5, 1e6],
    "defocus_factor": [None, None, 1, 0.6, 0.8, 1.25],  # Of the given probe. None gives no probe.
}


@dataclass
class ModelScan:
    settings: dict
    frames: np.ndarray
    positions: np.ndarray  # (row, column) in object pixels.
    given_probe: np.ndarray | None
    sample: np.ndarray | None = None


def blur_image(image, sigma):
    squared_frequency = np.add.outer(*(np.fft.fftfreq(side) ** 2 for side in image.shape))
    return np.fft.ifft2(np.fft.fft2(image) * np.exp(-2 * (np.pi * sigma) ** 2 * squared_frequency)).real


def make_positions(path, generator):
    if path == "fly":
        return np.indices((9, 200)).reshape(2, -1).T * (3.5, 0.15)
    step = generator.choice([2, 3, 4])
    if path == "raster":
        return np.indices((12, 12)).reshape(2, -1).T * step + generator.integers(
            generator.integers(1, 4), size=(144, 2)
        )
    points = 0.56 * step * np.sqrt(np.arange(150)) * np.exp(2.39996j * np.arange(150))
    return np.stack([points.real - points.real.min(), points.imag - points.imag.min()], 1)


def make_sample(kind, phase, side, generator):
    rows, columns = np.indices((side, side))

    def make_texture(sigma):
        texture = blur_image(generator.normal(size=(side, side)), sigma)
        return (texture - texture.min()) / texture.std()

    if kind == "mixture":
        return np.exp(-0.15 * make_texture(1.5) - 0.5j * phase * make_texture(2.5))
    if kind == "edge":
        return np.exp(-(1 + 1j * phase) * blur_image(columns > side / 2, 0.8) - 0.05j * make_texture(1.5))
    if kind == "grating":
        thickness = blur_image(np.sin(columns * generator.uniform(0.5, 1.2)) > 0, 0.7)
    elif kind == "spheres":
        distances = [
            np.hypot(rows - row, columns - column) for row, column in generator.uniform(16, side - 16, (6, 2))
        ]
        thickness = np.sqrt(np.clip(1 - (np.array(distances) / 5) ** 2, 0, 1)).sum(0)
    else:
        thickness = make_texture(4.5) if kind == "smooth" else make_texture(1.5) / 2
    return np.exp(-phase * (generator.choice([0.01, 0.05, 0.2]) + 1j) * thickness)


def make_probe(beam, defocus_factor):
    frequency = np.hypot(*FREQUENCIES)
    if beam == "pinhole":
        return blur_image(np.hypot(*(np.indices((SIDE, SIDE)) - SIDE // 2)) < 6 * defocus_factor, 0.7) + 0j
    pupil = (
        np.exp(-((frequency / 0.2) ** 2)) if beam == "gaussian" else np.clip((0.25 - frequency) * SIDE, 0, 1)
    )
    if beam == "zone_plate":
        pupil *= frequency > 0.07
    return np.fft.fftshift(np.fft.ifft2(pupil * np.exp(-27j * np.pi * defocus_factor * frequency**2)))


def make_scan(seed, positions=None, empty_row_count=0, **overrides):
    """`overrides` replace random choices from CHOICES. The sample begins after `empty_row_count` rows."""
    generator = np.random.default_rng(seed)
    settings = {name: values[generator.integers(len(values))] for name, values in CHOICES.items()} | overrides
    positions = make_positions(settings["path"], generator) if positions is None else positions
    sample = make_sample(settings["sample"], settings["phase"], int(positions.max()) + SIDE + 1, generator)
    sample[:empty_row_count] = sample.mean()
    spectrum = np.fft.fft2(make_probe(settings["beam"], 1), norm="ortho")
    spectrum *= np.sqrt(settings["photon_count"]) / np.linalg.norm(spectrum)
    probes = np.fft.ifft2(
        spectrum * np.exp(-2j * np.pi * np.tensordot(positions % 1, FREQUENCIES, 1)), norm="ortho"
    )
    patches = np.lib.stride_tricks.sliding_window_view(sample, (SIDE, SIDE))[tuple(positions.astype(int).T)]
    intensities = np.fft.fftshift(abs(np.fft.fft2(probes * patches, norm="ortho")) ** 2, (1, 2))
    factor = settings["defocus_factor"]
    given_probe = None if factor is None else make_probe(settings["beam"], factor)
    frames = generator.poisson(intensities).astype(np.uint32)
    return ModelScan(settings, frames, positions, given_probe, sample)


def reconstruct_scan(cluster, scan, directory, *options, rank_count=1):
    """Return the report of `lockstep reconstruct`, which writes result.h5 in `directory`."""
    pixel_size = WAVELENGTH * DISTANCE / (SIDE * DETECTOR_PIXEL_SIZE)
    with h5py.File(directory / "scan.cxi", "w") as file:
        detector = file.create_group("entry_1/instrument_1/detector_1")
        detector.update(data=scan.frames, distance=DISTANCE, beam_center_x=SIDE // 2, beam_center_y=SIDE // 2)
        detector.update(x_pixel_size=DETECTOR_PIXEL_SIZE, y_pixel_size=DETECTOR_PIXEL_SIZE)
        file["entry_1/instrument_1/source_1/wavelength"] = WAVELENGTH
        file["entry_1/sample_1/geometry_1/translation"] = np.pad(
            scan.positions[:, ::-1] * pixel_size, ((0, 0), (0, 1))
        )
    if scan.given_probe is not None:
        np.save(directory / "probe.npy", scan.given_probe)
        options += ("--probe", directory / "probe.npy")
    arguments = ["--ranks", rank_count, "--checkpoint-interval", 0, "--output", directory / "result.h5"]
    return cluster.run_json("reconstruct", directory / "scan.cxi", *arguments, *options)
