"""Gives a rank of a user's solver any of the screened frames, whichever rank holds them."""
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from .collectives import Array
from .gang import Gang


class FrameList(NamedTuple):
    """The frames of a scan that passed screening."""

    frame_indices: Array  # Ascending.
    positions: Array  # float64, (frames, 2): the row and column of each frame's top-left corner.


def extract_mask(intensities: Array) -> Array:
    """Return which of `intensities` are invalid, and set those to zero."""
    mask: Array = intensities < 0
    intensities[mask] = 0
    return mask


def find_rows(sorted_indices: Array, frame_indices: Array, description: str) -> Array:
    """Return where each of `frame_indices` is in `sorted_indices`, which `description` names."""
    rows = np.searchsorted(sorted_indices, frame_indices)
    is_missing = np.append(sorted_indices, -1)[rows] != frame_indices
    if (is_missing := is_missing | (frame_indices < 0)).any():
        raise ValueError(f"frame {frame_indices[is_missing][0]} is not in {description}")
    return rows


def convert_frame_indices(frame_indices: ArrayLike) -> Array:
    indices = np.asarray(frame_indices)
    if indices.ndim != 1 or (indices.size and indices.dtype.kind not in "iu"):
        raise TypeError(f"frame_indices is {indices.dtype} of shape {indices.shape}, expected 1-D integers")
    return indices.astype(np.int64)


def gather_rows(gang: Gang, values: Array) -> tuple[Array, Array]:
    """Return the concatenation of all ranks' `values`, and each rank's row count. Collective."""
    row_counts = gang.allgather(len(values))
    return gang.allgather_v(values, row_counts), row_counts


def sum_squared_residuals(frames: Array, mask: Array, corners: Array, image: Array, probe: Array) -> float:
    """Return the numerator of the result file's error for frames at `corners` of `image`."""
    height, width = probe.shape[1:]
    row_frequencies, column_frequencies = np.ix_(np.fft.fftfreq(height, 1), np.fft.fftfreq(width, 1))
    probe_spectrum = np.fft.fft2(probe)
    total = 0.0
    for frame, is_masked, corner in zip(frames, mask, corners):
        (row, column), fraction = np.floor(corner).astype(int), corner % 1
        patch = image[max(row, 0):row + height, max(column, 0):column + width]
        if patch.shape != (height, width):
            raise ValueError("a frame lies outside Solution.object; pass the whole object, or Solution.error")
        modes = probe
        if fraction.any():
            phases = row_frequencies * fraction[0] + column_frequencies * fraction[1]
            modes = np.fft.ifft2(probe_spectrum * np.exp(-2j * np.pi * phases))
        model = np.fft.fftshift(np.linalg.norm(np.fft.fft2(modes * patch, norm="ortho"), axis=0))
        total += np.square(model - np.sqrt(frame)).sum(where=~is_masked)
    return total


class FrameDirectory:
    """Knows which rank holds each frame. Construction is collective."""

    def __init__(self, gang: Gang, frame_indices: Array, positions: Array) -> None:
        indices, frame_counts = gather_rows(gang, frame_indices.astype(np.int64))
        order = np.argsort(indices)
        self._gang = gang
        self.frame_list = FrameList(indices[order], gang.allgather_v(positions, frame_counts)[order])
        self._holders = np.repeat(np.arange(gang.rank_count), frame_counts)[order]
        self._holder_rows = order - (np.cumsum(frame_counts) - frame_counts)[self._holders]

    def exchange_frames(self, frame_indices: ArrayLike, frames: Array, mask: Array) -> tuple[Array, Array]:
        """Return the frames and the mask of `frame_indices`, given those that this rank holds. Collective."""
        gang = self._gang
        indices = convert_frame_indices(frame_indices)
        rows = find_rows(self.frame_list.frame_indices, indices, "Scan.list_frames()")
        order = np.argsort(self._holders[rows], kind="stable")
        receive_counts = np.bincount(self._holders[rows], minlength=gang.rank_count)
        send_counts = gang.all_to_all(receive_counts)
        requested_rows = gang.all_to_all_v(self._holder_rows[rows][order], receive_counts, send_counts)
        sent = frames[requested_rows]
        sent[mask[requested_rows]] = -1
        received = gang.all_to_all_v(sent, send_counts, receive_counts)
        del sent
        intensities = received[np.argsort(order)]
        return intensities, extract_mask(intensities)
