"""A preconditioned gradient solver in NumPy, with region allreduce and checkpoints.

    lockstep reconstruct scan.cxi --solver examples/numpy_solver.py:solve_scan --output result.h5
"""
import numpy as np

import lockstep
from lockstep.ptycho import Scan, Solution

REGULARIZATION = 0.05
PROBE_STEP_SIZE = 0.5


def solve_scan(gang: lockstep.Gang, scan: Scan) -> Solution:
    height, width = scan.probe.shape[1:]
    corners = scan.positions.astype(int)
    windows = [
        (slice(row, row + height), slice(column, column + width))
        for row, column in corners - scan.region_origin
    ]
    amplitudes = np.sqrt(scan.frames)
    total_intensity = gang.allreduce([scan.frames.sum(dtype=float)])[0]

    image = np.ones(scan.region_shape, np.complex64)
    probe = scan.probe
    errors: list[float] = []
    image_gradient = gang.allocate_array(scan.region_shape, np.complex64)
    image_weight = gang.allocate_array(scan.region_shape, np.float32)
    image_allreduce = scan.plan_region_allreduce(image_gradient, image_weight)
    probe_gradient, probe_weight = np.zeros_like(probe), np.zeros((height, width), np.float32)

    def compute_gradients() -> float:
        """Set the gradients and weights to their sums over all ranks' frames, and return the error."""
        for array in (image_gradient, image_weight, probe_gradient, probe_weight):
            array[:] = 0
        illumination = (abs(probe) ** 2).sum(0)
        squared_error = np.zeros(1)
        for window, amplitude, mask in zip(windows, amplitudes, scan.mask):
            patch = image[window]
            spectrum = np.fft.fft2(probe * patch, norm="ortho")
            model = np.fft.fftshift(np.linalg.norm(spectrum, axis=0))
            difference = np.where(mask, 0, amplitude - model)
            residual = np.fft.ifft2(spectrum * np.fft.ifftshift(difference / (model + 1e-9)), norm="ortho")
            image_gradient[window] += (probe.conj() * residual).sum(0)
            image_weight[window] += illumination
            probe_gradient[:] += patch.conj() * residual
            probe_weight[:] += abs(patch) ** 2
            squared_error += (difference**2).sum()
        request = image_allreduce.start()
        for sums in (probe_gradient, probe_weight, squared_error):
            gang.allreduce(sums, out=sums)
        request.wait()
        return float(squared_error[0] / total_intensity)

    state = {"image": image, "probe": probe, "errors": errors}
    for round_number in scan.iterate_rounds(state, "image"):
        errors.append(compute_gradients())
        maximum_weight = gang.allreduce([image_weight.max()], "maximum")[0]
        image += image_gradient / (image_weight + REGULARIZATION * maximum_weight)
        probe += PROBE_STEP_SIZE * probe_gradient / probe_weight
        scan.report_round(round_number, errors[-1], image, probe)
    return Solution(image, probe, compute_gradients(), errors, positions=corners)
