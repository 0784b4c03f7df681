"""The methods of Gang that keep arrays in the worker's memory (docs/retained-memory.md)."""
import io
import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from . import _native
from .collectives import Array

# A buffer holds the array in the .npy format, whose header has at most this size.
MAXIMUM_HEADER_SIZE_BYTES = 1 << 16

_npy_format: Any = np.lib.format  # It has no type annotations.


def _view_array(content: NDArray[np.uint8]) -> Array:
    header = io.BytesIO(content[:MAXIMUM_HEADER_SIZE_BYTES].tobytes())
    _npy_format.read_magic(header)
    shape, _, dtype = _npy_format.read_array_header_2_0(header)
    return np.ndarray(shape, dtype, content, header.tell())


class RetainedArrays:
    def __init__(self) -> None:
        # By the identity of the array, which the entry keeps alive.
        self._retainable_arrays: dict[int, tuple[Array, _native.RetainableBuffer]] = {}

    @property
    def _context(self) -> _native.Gang:
        raise NotImplementedError

    def find_retained_array(self, key: str, *, is_node_shared: bool = False) -> Array | None:
        """Return the read-only array that an earlier attempt with the same input retained on this worker.

        The worker may have dropped it, so a program must be able to compute it again.
        """
        content = _native.find_retained_buffer(self._context, key, is_node_shared)
        return None if content is None else _view_array(content)

    def allocate_retainable_array(
        self, shape: int | Sequence[int], dtype: DTypeLike, *, is_node_shared: bool = False
    ) -> Array:
        """Return zeros that retain_array does not copy.

        With `is_node_shared`, all ranks of the node call both methods and get the same memory.
        """
        element_type = np.dtype(dtype)
        if element_type.hasobject:
            raise TypeError(f"an array of dtype {element_type} holds Python objects, and cannot be retained")
        sizes = np.broadcast_shapes(tuple(shape) if isinstance(shape, Sequence) else shape)
        file = io.BytesIO()
        header = {"descr": _npy_format.dtype_to_descr(element_type), "fortran_order": False, "shape": sizes}
        _npy_format.write_array_header_2_0(file, header)
        size_bytes = file.tell() + math.prod(sizes) * element_type.itemsize
        buffer = _native.RetainableBuffer(self._context, size_bytes, is_node_shared)
        content = buffer.view_content()
        content[: file.tell()] = np.frombuffer(file.getvalue(), np.uint8)
        array = _view_array(content)
        self._retainable_arrays[id(array)] = array, buffer
        return array

    def retain_array(self, key: str, array: Array) -> Array:
        """Offer `array` to this stage's later attempts, and return it as a read-only array.

        Its content may depend only on the job's code and input. An array of allocate_retainable_array becomes
        read-only itself, and a write through an earlier view of it crashes the rank. Any other is copied.
        """
        if id(array) not in self._retainable_arrays:
            source = np.asarray(array)
            array = self.allocate_retainable_array(source.shape, source.dtype)
            array[...] = source
        _, buffer = self._retainable_arrays.pop(id(array))
        array.flags.writeable = False
        return _view_array(buffer.retain_content(self._context, key))
