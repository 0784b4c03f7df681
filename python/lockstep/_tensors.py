"""NumPy views of DLPack objects, such as PyTorch's tensors."""
import sys
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _native

DLPACK_CPU_DEVICE_TYPES = (1, 3)  # Ordinary and pinned memory.
PLAIN_TENSOR_TYPE_NAMES = frozenset(
    "bool uint8 int8 int16 int32 int64 bfloat16 float16 float32 float64 complex64 complex128".split()
)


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
            return view_array(values.view(sys.modules["torch"].uint8)).view(bool)
    if values.__dlpack_device__()[0] not in DLPACK_CPU_DEVICE_TYPES:
        raise TypeError(f"the {type(values).__name__} is not in the CPU's memory; copy it there first")
    return _native.import_dlpack(values.__dlpack__())


def is_plain_tensor(value: Any) -> bool:
    """Whether `value` is a contiguous tensor of PyTorch that its elements, type and shape describe fully."""
    torch = sys.modules.get("torch")
    return (
        type(value) is getattr(torch, "Tensor", None)
        and str(value.dtype).removeprefix("torch.") in PLAIN_TENSOR_TYPE_NAMES
        and (value.device.type, str(value.layout)) == ("cpu", "torch.strided")
        and not (value.requires_grad or value.is_nested or vars(value))
        and value.is_contiguous()
    )


def rebuild_tensor(values: NDArray[Any]) -> Any:
    """Reverses view_array. Checkpoints refer to this function."""
    import torch

    if values.dtype.names:
        return torch.tensor(values.view(np.int16)).view(torch.bfloat16)
    return torch.tensor(values)
