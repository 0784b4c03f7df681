"""The method of numpy_solver.py on shared frames, so that no round waits for a slow machine.

    lockstep reconstruct scan.cxi --solver examples/numpy_shared_solver.py:solve_scan --output result.h5

Its sums are integers, so the image has the same bits whichever rank computes a frame.
"""
from typing import Any

import numpy as np
from numpy.typing import NDArray

import lockstep
from lockstep.ptycho import Scan, Solution

REGULARIZATION = 0.05
PROBE_STEP_SIZE = 0.5


def solve_scan(gang: lockstep.Gang, scan: Scan) -> Solution:
    probe = scan.probe
    height, width = probe.shape[1:]
    frame_count = len(scan.list_frames().frame_indices)
    frame_intensity = float(gang.allreduce([np.rint(scan.frames).sum(dtype=float)])[0]) / frame_count
    # The object's channels are its gradient's two parts and its weight. The probe's sums are dense.
    work = scan.share_frames(channel_count=3, dense_count=2 * probe.size + height * width + 1)
    dense_offsets = [2 * probe.size, -1]
    probe_terms, probe_weight_terms, error_terms = np.split(work.dense_terms, dense_offsets)
    probe_sums, probe_weight_sums, error_sums = np.split(work.dense_sums, dense_offsets)
    corners = scan.positions.astype(int)
    windows = [np.s_[row:row + height, column:column + width] for row, column in corners - scan.region_origin]
    amplitudes = np.sqrt(scan.frames)
    image = np.ones(scan.region_shape, np.complex64)
    errors: list[float] = []
    limit = (2**31 - 1) // frame_count  # Of one frame's terms, so that no sum overflows.

    def quantize_terms(values: NDArray[Any], bound: float) -> NDArray[Any]:
        terms = (values * (limit / bound)).view(values.real.dtype)
        return np.asarray(np.rint(terms.clip(-limit, limit, out=terms), out=terms), np.int32)

    def compute_sums() -> float:
        """Sum the gradients and weights of all frames, and return the bound of the object's terms."""
        illumination = (abs(probe) ** 2).sum(0)
        bound = float(illumination.max())
        weight_terms = quantize_terms(illumination, bound)
        for index in work.iterate_items():
            patch, terms = image[windows[index]], work.region_terms[windows[index]]
            spectrum = np.fft.fft2(probe * patch, norm="ortho")
            model = np.fft.fftshift(np.linalg.norm(spectrum, axis=0))
            difference = np.where(scan.mask[index], 0, amplitudes[index] - model)
            residual = np.fft.ifft2(spectrum * np.fft.ifftshift(difference / (model + 1e-9)), norm="ortho")
            residual = residual.astype(np.complex64, order="C")
            gradient = (probe.conj() * residual).sum(0)
            terms[..., :2] += quantize_terms(gradient, bound).reshape(height, width, 2)
            terms[..., 2] += weight_terms
            probe_terms[:] += quantize_terms(patch.conj() * residual, bound**0.5).ravel()
            probe_weight_terms[:] += quantize_terms(abs(patch) ** 2, 16).ravel()
            error_terms[:] += quantize_terms(np.array([(difference**2).sum()]), 4 * frame_intensity)
        errors.append(4 * int(error_sums[0]) / limit / frame_count)
        return bound

    maximum_weight = np.zeros(1)
    state = {"image": image, "probe": probe, "errors": errors, "maximum_weight": maximum_weight}
    for round_number in scan.iterate_rounds(state, "image"):
        bound = compute_sums()
        real, imaginary, weight = np.moveaxis(work.region_sums, 2, 0)
        if round_number == 1:  # A collective in every round would wait for the slowest rank.
            maximum_weight[:] = gang.allreduce([weight.max()], "maximum")
        image += (real + 1j * imaginary) / (weight + REGULARIZATION * maximum_weight)
        probe_gradient = bound**0.5 * probe_sums.astype(float).view(complex).reshape(probe.shape)
        probe += PROBE_STEP_SIZE * probe_gradient / (16.0 * probe_weight_sums.reshape(height, width))
        scan.report_round(round_number, errors[-1], image, probe)
    compute_sums()
    return Solution(image, probe, errors[-1], errors[:-1], positions=corners)
