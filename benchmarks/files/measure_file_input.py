#!/usr/bin/python3
"""Times `lockstep reconstruct FILE --rounds 1` for each file format (docs/performance/files.md).

The peer only reads the same frames with h5py. Every format must give the same image.
"""

import argparse
import hashlib
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import h5py

FRAMES = "entry_1/instrument_1/detector_1/data"
WAVELENGTH = "entry_1/instrument_1/source_1/wavelength"
EIGER_DETECTOR = "entry/instrument/detector/"
FRAMES_PER_FILE = 1000
RASTER_WIDTH = 100
BITSHUFFLE_LZ4 = {"compression": 32008, "compression_opts": (0, 2)}


def run_command(*arguments: object) -> None:
    process = subprocess.run(list(map(str, arguments)), capture_output=True, text=True)
    if process.returncode != 0:
        raise RuntimeError(process.stderr)


def write_cxi(source: Any, path: Path, is_raster: bool, **storage: object) -> Path:
    frames = source[FRAMES]
    with h5py.File(path, "w") as file:

        def copy_dataset(name: str, item: object) -> None:
            if isinstance(item, h5py.Dataset) and name != FRAMES:
                source.copy(item, file, name)

        source.visititems(copy_dataset)
        shape = (len(frames) // RASTER_WIDTH, RASTER_WIDTH, *frames.shape[1:]) if is_raster else frames.shape
        dataset = file.create_dataset(FRAMES, shape, frames.dtype, **storage)
        for start in range(0, len(frames), RASTER_WIDTH):
            indices = slice(start, start + RASTER_WIDTH)
            dataset[start // RASTER_WIDTH if is_raster else indices] = frames[indices]
    return path


def write_eiger(source: Any, directory: Path) -> dict[str, Path]:
    frames = source[FRAMES]
    paths = {"EIGER, links": directory / "links.h5", "EIGER, virtual dataset": directory / "virtual.h5"}
    links, virtual = (h5py.File(path, "w") for path in paths.values())
    layout = h5py.VirtualLayout((len(frames), 1, *frames.shape[1:]), frames.dtype)
    for number, start in enumerate(range(0, len(frames), FRAMES_PER_FILE), 1):
        name, data = f"data_{number:06}.h5", frames[start:start + FRAMES_PER_FILE]
        with h5py.File(directory / name, "w") as file:
            file.create_dataset("entry/data/data", data=data, chunks=(1, *data.shape[1:]), **BITSHUFFLE_LZ4)
        links[f"entry/data/data_{number:06}"] = h5py.ExternalLink(name, "entry/data/data")
        layout[start:start + len(data), 0] = h5py.VirtualSource(name, "entry/data/data", data.shape)
    virtual.create_virtual_dataset("entry/data/data", layout)
    for master in (links, virtual):
        source.copy(WAVELENGTH, master, "entry/instrument/beam/incident_wavelength")
        for name in set(frames.parent) - {"data"}:
            frames.parent.copy(name, master, EIGER_DETECTOR + name.replace("mask", "pixel_mask"))
        master.close()
    return paths


def write_files(raw_path: Path) -> dict[str, Path]:
    directory = raw_path.parent
    with h5py.File(raw_path) as source:
        shape = source[FRAMES].shape[1:]
        gzip_path = write_cxi(source, directory / "gzip.cxi", False, chunks=(10, *shape), compression=1)
        raster_path = write_cxi(source, directory / "raster.nxs", True, chunks=(1, 1, *shape))
        paths = {"CXI": raw_path, "CXI, gzip": gzip_path, "NXcxi raster": raster_path}
        return paths | write_eiger(source, directory)


def measure_h5py_seconds(path: Path) -> float:
    start_time = time.perf_counter()
    with h5py.File(path) as file:
        for dataset in [file[FRAMES]] if FRAMES in file else file["entry/data"].values():
            step = 1 if dataset.ndim == 4 and dataset.shape[1] > 1 else RASTER_WIDTH
            for start in range(0, len(dataset), step):
                dataset[start:start + step]
    return time.perf_counter() - start_time


def measure_files(arguments: argparse.Namespace, directory: Path, frame_count: int) -> None:
    scan, positions, probe, result = map(directory.joinpath, ("scan.cxi", "xy.csv", "probe.npy", "out.h5"))
    sizes = ["--frames", frame_count, "--object-size", 128 + round(17 * frame_count**0.5)]
    outputs = ["--write-scan", scan, "--write-positions", positions, "--write-probe", probe]
    run_command(arguments.lockstep, "simulate", *sizes, *outputs)
    options = ["--positions", positions, "--probe", probe, "--crop", 128, "--rounds", 1, "--output", result]
    image_hashes = set()
    for name, path in write_files(scan).items():
        seconds, peer_seconds = [], []
        for _ in range(arguments.repeats):
            start_time = time.perf_counter()
            run_command(arguments.lockstep, "reconstruct", path, *options)
            seconds.append(time.perf_counter() - start_time)
            peer_seconds.append(measure_h5py_seconds(path))
            with h5py.File(result) as file:
                image_hashes.add(hashlib.sha256(file["entry_1/object/data"][()]).digest())
        if len(image_hashes) > 1:
            raise RuntimeError(f"{name} gives another image")
        print(
            f"{frame_count} {name}: {statistics.median(seconds):.2f} s, worst {max(seconds):.2f}, "
            f"h5py {statistics.median(peer_seconds):.2f}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="LOCKSTEP_CLUSTER selects the cluster.")
    parser.add_argument("--lockstep", default="build/release/bin/lockstep")
    parser.add_argument("--frames", type=int, nargs="+", default=[500, 10_000], help="multiples of 100")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for frame_count in arguments.frames:
        with tempfile.TemporaryDirectory() as directory:
            measure_files(arguments, Path(directory), frame_count)


if __name__ == "__main__":
    main()
