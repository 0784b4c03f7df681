"""Reconstructs a volume from the phase images of a pipeline's scans, whose metadata has an angle in degrees.

    python3 examples/tomography_volume.py --pipeline hutch-a --output volume.npy

It waits until the pipeline has stopped. The images must be aligned, with the rotation axis in their middle
column. Without --pipeline, the script reconstructs a phantom and checks the result.
"""
import argparse
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

import lockstep
from lockstep import ptycho

Array = NDArray[Any]
Projection = tuple[float, Array]  # The angle and the image.

SLAB_COUNT, RANKS_PER_SLAB, ROUND_COUNT = 2, 3, 60


def find_columns(angle: float, width: int) -> Array:
    """Return the column of the image onto which each voxel of a flattened slice falls."""
    depth, offset = np.indices((width, width)).reshape(2, -1) - (width - 1) / 2
    coordinates = offset * np.cos(np.radians(angle)) + depth * np.sin(np.radians(angle)) + (width - 1) / 2
    return np.asarray(np.clip(coordinates.round(), 0, width - 1), int)


def project_slices(slices: Array, columns: Array, width: int) -> Array:
    return np.array([np.bincount(columns, voxels, width) for voxels in slices])


def reconstruct_slab(gang: lockstep.Gang, records: Iterator[Projection]) -> Iterator[Array]:
    """SIRT. The ranks of a slab divide the angles, and sum their corrections without the other slabs."""
    slab_index, angle_share = divmod(gang.rank, RANKS_PER_SLAB)
    slab, across_slabs = gang.split(slab_index), gang.split(angle_share)
    assert slab and across_slabs
    projections = list(records)
    shapes = np.array([image.shape for _, image in projections], int).reshape(-1, 2)
    height, width = gang.allreduce(shapes.min(0, initial=2**31), "minimum").tolist()
    slab_height = height // SLAB_COUNT
    # Each rank has read whole images, and passes each slab's rows to the rank that needs them.
    counts = across_slabs.allgather(len(projections))
    angles = across_slabs.allgather_v(np.array([angle for angle, _ in projections], float), counts)
    images = np.array([image[: SLAB_COUNT * slab_height, :width] for _, image in projections], float)
    rows = images.reshape(-1, SLAB_COUNT, slab_height, width).swapaxes(0, 1).reshape(-1, slab_height, width)
    sinograms = across_slabs.all_to_all_v(rows, [len(projections)] * SLAB_COUNT, counts)

    angle_count = slab.allreduce(len(angles))
    slices = np.zeros((slab_height, width * width))
    for _ in gang.iterate_rounds(ROUND_COUNT, rank_state={"slices": slices}):
        correction = np.zeros_like(slices)
        for angle, measured in zip(angles, sinograms):
            columns = find_columns(angle, width)
            ray_lengths = np.maximum(np.bincount(columns, minlength=width), 1)
            correction += ((measured - project_slices(slices, columns, width)) / ray_lengths)[:, columns]
        slices += slab.allreduce(correction, out=correction) / angle_count
    if slab.rank == 0:
        yield slices.reshape(slab_height, width, width)


def load_projections(client: lockstep.Client, pipeline_name: str) -> lockstep.Dataset[Projection]:
    scans = ptycho.Pipeline(client, pipeline_name).watch_scans()
    angles = {scan["name"]: scan["metadata"]["angle"] for scan in scans if scan["state"] == "succeeded"}

    def extract_phase(result: ptycho.Result) -> Projection:
        # Ptychography leaves a constant phase undetermined.
        return angles[result.scan_name], np.angle(result.object * result.object.mean().conj())

    return ptycho.load_results(client, list(angles)).map(extract_phase)


def compute_volume(projections: lockstep.Dataset[Projection]) -> Array:
    return np.concatenate(projections.map_gang(reconstruct_slab, SLAB_COUNT * RANKS_PER_SLAB).collect())


def check_phantom(client: lockstep.Client, width: int = 32) -> None:
    distances = np.linalg.norm(np.indices((8, width, width)).T - (3, 12, 18), axis=-1).T
    phantom = np.exp(-((distances / 5) ** 2))

    def project_phantom(angle: float) -> Projection:
        return angle, project_slices(phantom.reshape(8, -1), find_columns(angle, width), width)

    volume = compute_volume(client.parallelize(range(0, 180, 5), 9).map(project_phantom))
    error = np.linalg.norm(volume - phantom) / np.linalg.norm(phantom)
    assert error < 0.05, error
    print(f"volume error: {error:.3f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pipeline")
    parser.add_argument("--output", default="volume.npy")
    options = parser.parse_args()
    with lockstep.connect() as connected_client:
        if options.pipeline:
            np.save(options.output, compute_volume(load_projections(connected_client, options.pipeline)))
        else:
            check_phantom(connected_client)
