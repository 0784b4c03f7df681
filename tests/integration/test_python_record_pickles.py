"""Equal records have equal pickles, because a recomputed task's output is compared by its bytes."""

import io
import pickle

import cloudpickle
import numpy as np
import pytest

from lockstep._pickler import Pickler
from lockstep._serialization import deserialize_value, serialize_value


def test_equal_tensors_have_equal_pickles():
    import torch

    records = [(torch.arange(3), torch.ones(2, requires_grad=True), torch.empty(0)) for _ in range(2)]
    first, second = map(serialize_value, records)
    assert first == second
    assert repr(deserialize_value(first)) == repr(records[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="NumPy pickles the uninitialized padding")
def test_equal_arrays_with_padding_have_equal_pickles():
    dtype = np.dtype("u1,u2", align=True)
    first, second = (np.frombuffer(bytes([1, padding, 2, 0]), dtype) for padding in (0, 9))
    assert serialize_value(first) == serialize_value(second)


def test_class_keeps_its_slots_if_cloudpickle_omits_them(monkeypatch):
    class Peak:
        __slots__ = ("height",)

    class ClassPickler(Pickler):
        def reduce_class(self, value, reduction):
            return reduction

    def reduce_like_version_3(pickler, value, reduce_value=cloudpickle.CloudPickler.reducer_override):
        reduction = reduce_value(pickler, value)
        if value is Peak:
            reduction[1][3].pop("__slots__", None)
        return reduction

    monkeypatch.setattr(cloudpickle.CloudPickler, "reducer_override", reduce_like_version_3)
    content = io.BytesIO()
    ClassPickler(content).dump(Peak)
    assert not hasattr(pickle.loads(content.getvalue())(), "__dict__")
