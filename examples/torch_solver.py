"""The method of numpy_solver.py in PyTorch. It transforms batches of frames, on a GPU if there is one.

    lockstep reconstruct scan.cxi --solver examples/torch_solver.py:solve_scan --output result.h5
"""
import numpy as np
import torch

import lockstep
from lockstep.ptycho import Scan, Solution

REGULARIZATION = 0.05
PROBE_STEP_SIZE = 0.5
BATCH_SIZE = 64


def solve_scan(gang: lockstep.Gang, scan: Scan) -> Solution:
    # The ranks are forked after this file is imported, so CUDA must not be initialized before this call.
    device = f"cuda:{gang.local_rank % torch.cuda.device_count()}" if torch.cuda.is_available() else "cpu"

    def upload_array(values: object) -> torch.Tensor:
        return torch.as_tensor(values, device=device)

    # Indices into the flattened region: of each frame's first pixel, and of each pixel relative to that one.
    corners, strides = scan.positions.astype(int), (scan.region_shape[1], 1)
    first_indices = upload_array((corners - scan.region_origin) @ strides)
    offsets = upload_array(np.tensordot(strides, np.indices(scan.probe.shape[1:]), 1))
    amplitudes = upload_array(np.fft.ifftshift(np.sqrt(scan.frames), (1, 2)))
    is_valid = upload_array(np.fft.ifftshift(~scan.mask, (1, 2)))
    total_intensity = gang.allreduce([scan.frames.sum(dtype=float)])[0]

    image = np.ones(scan.region_shape, np.complex64)
    probe = scan.probe
    errors: list[float] = []
    image_gradient = gang.allocate_array(scan.region_shape, np.complex64)
    image_weight = gang.allocate_array(scan.region_shape, np.float32)
    image_allreduce = scan.plan_region_allreduce(image_gradient, image_weight)
    probe_gradient, probe_weight = np.zeros_like(probe), np.zeros(probe.shape[1:], np.float32)
    squared_error = np.zeros(1)
    host_sums = (image_gradient, image_weight, probe_gradient, probe_weight, squared_error)

    def compute_gradients() -> float:
        """Set `host_sums` to the sums over all ranks' frames, and return the error."""
        device_sums = [upload_array(np.zeros_like(array)) for array in host_sums]
        image_terms, image_weights, probe_terms, probe_weights, error_terms = device_sums
        pixels, modes = upload_array(image).ravel(), upload_array(probe)
        illumination = modes.abs().square().sum(0)
        for start in range(0, len(corners), BATCH_SIZE):
            batch = slice(start, start + BATCH_SIZE)
            indices = first_indices[batch, None, None] + offsets
            patches = pixels[indices][:, None]
            spectra = torch.fft.fft2(modes * patches, norm="ortho")
            model = spectra.abs().square().sum(1).sqrt()
            difference = (amplitudes[batch] - model) * is_valid[batch]
            residuals = torch.fft.ifft2(spectra * (difference / (model + 1e-9))[:, None], norm="ortho")
            image_terms.view(-1).index_add_(0, indices.ravel(), (modes.conj() * residuals).sum(1).ravel())
            image_weights.view(-1).index_add_(0, indices.ravel(), illumination.expand_as(indices).ravel())
            probe_terms += (patches.conj() * residuals).sum(0)
            probe_weights += patches.abs().square().sum((0, 1))
            error_terms += difference.square().sum()
        for array, tensor in zip(host_sums, device_sums):
            array[:] = tensor.cpu().numpy()
        request = image_allreduce.start()
        for sums in host_sums[2:]:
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
