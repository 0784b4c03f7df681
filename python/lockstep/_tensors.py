"""NumPy views of DLPack objects, such as PyTorch's tensors."""
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _native

DLPACK_CPU_DEVICE_TYPES = (1, 3)  # Ordinary and pinned memory.


def view_array(values: Any, *, is_output: bool = False) -> NDArray[Any]:
    """Return `values` as an array. The memory is shared if they are an array or a DLPack object.

    With `is_output`, raise TypeError instead of copying. NumPy lacks bfloat16, whose view is a structure.
    """
    if isinstance(values, np.ndarray):
        return values
    if not hasattr(values, "__dlpack__"):
        if is_output:
            raise TypeError(f"the output is a {type(values).__name__}, expected an array or a DLPack object")
        return np.asarray(values)
    if hasattr(values, "resolve_conj"):  # PyTorch exports no lazy conjugate, gradient or, before 2.0, bool.
        if is_output and (values.is_conj() or values.is_neg()):
            raise TypeError("the output is a conjugated or negated view of a tensor")
        values = values.detach().resolve_conj().resolve_neg()
        if str(values.dtype) == "torch.bool":
            return view_array(values.view(values.byte().dtype)).view(bool)
    if values.__dlpack_device__()[0] not in DLPACK_CPU_DEVICE_TYPES:
        raise TypeError(f"the {type(values).__name__} is not in the CPU's memory; copy it there first")
    return _native.import_dlpack(values.__dlpack__())
