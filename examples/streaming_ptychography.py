"""A custom frame filter on a stream, and a NumPy solver whose slots are reserved when the scan starts."""
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

import lockstep

FRAME_SIZE, IMAGE_SIZE, RANK_COUNT, ROUND_COUNT = 32, 96, 4, 150
OFFSETS = np.arange(FRAME_SIZE) - FRAME_SIZE / 2
PROBE = 100 * np.exp(np.add.outer(OFFSETS**2, OFFSETS**2) * (-1 / 80 + 0.05j))


class Frame(NamedTuple):
    window: tuple[slice, slice]
    counts: NDArray[Any]


def simulate_scan(image: NDArray[Any]) -> Iterator[Frame]:
    random = np.random.default_rng(1)
    for row, column in random.integers(IMAGE_SIZE - FRAME_SIZE + 1, size=(300, 2)):
        window = (slice(row, row + FRAME_SIZE), slice(column, column + FRAME_SIZE))
        intensity = abs(np.fft.fft2(PROBE * image[window], norm="ortho")) ** 2
        is_shutter_open = random.random() > 0.05
        yield Frame(window, random.poisson(intensity * is_shutter_open))


def has_signal(frame: Frame) -> bool:
    return bool(frame.counts.sum() > 1000)


def solve_image(gang: lockstep.Gang, records: Iterator[Frame]) -> Iterator[NDArray[Any]]:
    frames = list(records)
    image = np.ones((IMAGE_SIZE, IMAGE_SIZE), complex)
    weight = np.zeros(image.shape)
    for frame in frames:
        weight[frame.window] += abs(PROBE) ** 2
    weight = gang.allreduce(weight)
    gradient = gang.allocate_array(image.shape, complex)
    for round_number in gang.iterate_rounds(ROUND_COUNT, {"image": image}):
        gradient[:] = 0
        for window, counts in frames:
            spectrum = np.fft.fft2(PROBE * image[window], norm="ortho")
            residual = np.fft.ifft2(spectrum * (np.sqrt(counts) / (abs(spectrum) + 1e-9) - 1), norm="ortho")
            gradient[window] += PROBE.conj() * residual
        image += gang.allreduce(gradient, out=gradient) / (0.95 * weight + 0.05 * weight.max())
        gang.report_progress(round_number, ROUND_COUNT)
    if gang.rank == 0:
        yield image


if __name__ == "__main__":
    truth = np.exp(0.5j * np.outer(np.sin(np.arange(IMAGE_SIZE) / 2), np.cos(np.arange(IMAGE_SIZE) / 3)))
    with lockstep.connect() as client:
        stream = client.create_stream("example-scan")
        frames = stream.to_dataset().filter(has_signal).repartition(RANK_COUNT)
        job = frames.map_gang(solve_image, RANK_COUNT, reserves_slots=True).submit()
        with stream.open_writer() as writer:
            for frame in simulate_scan(truth):
                writer.append(frame)
        stream.seal()
        [image] = job.collect()
        client.delete_dataset(stream.name)
    ratio = (image / truth)[24:-24, 24:-24]
    phase_error = np.angle(ratio / ratio.mean()).std()
    assert phase_error < 0.03, phase_error
    print(f"phase error: {phase_error:.4f} rad")
