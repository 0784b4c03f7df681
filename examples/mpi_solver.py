"""An MPI program that solves a scan. It divides the frames itself, and every rank holds the whole object.

    lockstep reconstruct scan.cxi --probe probe.npy --output result.h5 --solver-option regularization=0.1 \
        --solver-command /usr/bin/python3 examples/mpi_solver.py
"""
from types import SimpleNamespace

import numpy as np
from mpi4py import MPI

from lockstep import ptycho


def solve_scan(scan: ptycho.Scan) -> ptycho.Solution:
    world = MPI.COMM_WORLD
    share = slice(world.rank, None, world.size)
    frame_indices, positions = (values[share] for values in scan.list_frames())
    frames, masks = scan.read_frames(frame_indices)
    probe = scan.probe[0]
    height, width = probe.shape
    corners = positions.astype(int)
    windows = [(slice(row, row + height), slice(column, column + width)) for row, column in corners]
    total_intensity = world.allreduce(frames.sum(dtype=float))
    weight = np.zeros(scan.object_shape)
    for window in windows:
        weight[window] += abs(probe) ** 2
    world.Allreduce(MPI.IN_PLACE, weight)
    weight += scan.options.get("regularization", 0.05) * weight.max()

    state = SimpleNamespace(image=np.ones(scan.object_shape, complex), errors=[])
    for round_number in scan.iterate_rounds(state):
        gradient, squared_error = np.zeros_like(state.image), 0.0
        for window, frame, mask in zip(windows, frames, masks):
            spectrum = np.fft.fftshift(np.fft.fft2(probe * state.image[window], norm="ortho"))
            difference = np.where(mask, 0, np.sqrt(frame) - abs(spectrum))
            residual = np.fft.ifftshift(difference * np.exp(1j * np.angle(spectrum)))
            gradient[window] += probe.conj() * np.fft.ifft2(residual, norm="ortho")
            squared_error += (difference**2).sum()
        world.Allreduce(MPI.IN_PLACE, gradient)
        state.image += gradient / weight
        state.errors.append(world.allreduce(squared_error) / total_intensity)
        scan.report_round(round_number, state.errors[-1], state.image, probe)
    return ptycho.Solution(state.image, probe, None, state.errors, positions, frame_indices)


if __name__ == "__main__":
    with ptycho.open_scan() as opened_scan:
        opened_scan.write_solution(solve_scan(opened_scan))
