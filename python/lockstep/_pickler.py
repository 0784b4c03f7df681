"""Corrections of cloudpickle that apply to both code and records."""
import dataclasses
import hashlib
import io
import pickle
import random
import sys
from collections.abc import Callable
from types import FunctionType
from typing import Any

import cloudpickle
import numpy as np

Reduction = tuple[Any, ...]
BufferCallback = Callable[[pickle.PickleBuffer], None] | None

# A copy of one of these objects would not be the one that its module uses.
_SINGLETON_LOCATIONS = [(random, "_inst"), (np.random.mtrand, "_rand")] + [
    (dataclasses, name)
    for name in ("MISSING", "KW_ONLY", "_HAS_DEFAULT_FACTORY", "_FIELD", "_FIELD_CLASSVAR", "_FIELD_INITVAR")
]
_SINGLETON_LOCATIONS_BY_ID = {id(getattr(*location)): location for location in _SINGLETON_LOCATIONS}


class Pickler(cloudpickle.CloudPickler):  # type: ignore[misc]
    """Subclasses adapt the reductions of the classes and functions that cannot be imported."""

    def __init__(self, file: io.BytesIO, buffer_callback: BufferCallback = None) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL, buffer_callback)

    def reduce_class(self, value: type, reduction: Reduction) -> Reduction:
        raise NotImplementedError

    def reduce_function(self, value: FunctionType, reduction: Reduction) -> Reduction:
        raise NotImplementedError

    def reduce_instance(self, value: object) -> Any:
        return NotImplemented

    def reducer_override(self, value: Any) -> Any:
        if location := _SINGLETON_LOCATIONS_BY_ID.get(id(value)):
            return getattr, location
        reduction = super().reducer_override(value)
        if reduction is NotImplemented:
            return self.reduce_instance(value)
        if isinstance(value, FunctionType):
            return self.reduce_function(value, reduction)
        if len(reduction) == 2:
            return reduction  # A built-in type.
        factory, (*arguments, _tracking_id, extra), *state = reduction
        if arguments[0] is type(value) and issubclass(value, tuple):
            # cloudpickle 2.2.0, in Debian 12, cannot rebuild a class from the base typing.NamedTuple.
            arguments[2] = value.__bases__
        if arguments[0] is type(value) and "__slots__" in vars(value):
            # Without them, as in cloudpickle 3, the copy's instances have a state that `value` cannot load.
            arguments[3].setdefault("__slots__", value.__slots__)
        # With a tracking ID, which is random, loading a class would overwrite the existing one.
        return self.reduce_class(value, (factory, (*arguments, None, extra), *state))


class DeterministicPickler(Pickler):
    """Its output does not depend on which equal strings are one object."""

    def persistent_id(self, value: object) -> str | None:
        return sys.intern(value) if isinstance(value, str) and type(value) is str else None


class DeterministicUnpickler(pickle.Unpickler):
    def persistent_load(self, identifier: str) -> str:
        return identifier


class _DigestPickler(DeterministicPickler):
    def reduce_class(self, value: type, reduction: Reduction) -> Reduction:
        attributes, _ = reduction[2]
        for name in ("__slotnames__", "__annotations__"):  # Python adds these when they are first read.
            attributes.pop(name, None)
        return reduction

    def reduce_function(self, value: FunctionType, reduction: Reduction) -> Reduction:
        _, slots = reduction[2]
        del slots["__globals__"], slots["_cloudpickle_submodules"]
        return reduction


def compute_class_digest(value: type) -> bytes:
    """Hash the bases, attributes and methods of `value`, but not the globals that its methods read."""
    content = io.BytesIO()
    _DigestPickler(content).dump(value)
    return hashlib.sha256(content.getbuffer()).digest()[:16]
