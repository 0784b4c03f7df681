"""Copies a record with the references between its parts."""
import copy
import copyreg
import gc
import io
import pickle
import sys
import weakref
from itertools import chain
from types import BuiltinFunctionType, CodeType, FunctionType, MappingProxyType, ModuleType
from typing import Any

import cloudpickle
import numpy as np

from . import _native

_SHARED_TYPES = (type, FunctionType, BuiltinFunctionType, CodeType, ModuleType, weakref.ref)
_VIEW_TYPES: tuple[type, ...] = (MappingProxyType, type({}.keys()), type({}.values()), type({}.items()))
_PRIMITIVE_TYPES = frozenset(
    {
        type(None),
        bool,
        int,
        float,
        str,
        bytes,
        bytearray,
        tuple,
        list,
        dict,
        set,
        frozenset,
        pickle.PickleBuffer,
    }
)


class _CopyPickler(pickle.Pickler):
    """Omits the parts that have no value to copy, such as modules, open files and generators."""

    def __init__(self, file: io.BytesIO, shared_objects: dict[int, object]) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL)
        self.shared_objects = shared_objects

    def persistent_id(self, value: object) -> int | None:
        value_type = type(value)
        if value_type in _PRIMITIVE_TYPES or value_type in copyreg.dispatch_table:
            return None
        if isinstance(value, (memoryview, *_VIEW_TYPES)):
            return None
        if not isinstance(value, _SHARED_TYPES) and id(value) not in self.shared_objects:
            try:
                value.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
                copy.copy(value)  # Some objects can be pickled but not rebuilt.
                return None
            except (TypeError, RuntimeError, ValueError, pickle.PicklingError):
                pass
        self.shared_objects[id(value)] = value
        return id(value)

    def reducer_override(self, value: object) -> Any:
        if isinstance(value, _VIEW_TYPES):
            return cloudpickle.CloudPickler.dispatch_table[type(value)](value)
        return (memoryview, (np.array(value),)) if isinstance(value, memoryview) else NotImplemented


class _CopyUnpickler(pickle.Unpickler):
    shared_objects: dict[int, object]

    def persistent_load(self, identifier: int) -> object:
        return self.shared_objects[identifier]


def _copy_by_pickling(value: object) -> tuple[object, int]:
    content = io.BytesIO()
    pickler = _CopyPickler(content, _find_keys(value))
    pickler.dump(value)
    content.seek(0)
    unpickler = _CopyUnpickler(content)
    unpickler.shared_objects = pickler.shared_objects
    return unpickler.load(), content.tell()


def _list_mutable_ids(key: object) -> list[int]:
    if isinstance(key, (tuple, frozenset)):
        return [part_id for element in key for part_id in _list_mutable_ids(element)]
    return [id(key)] if gc.is_tracked(key) else []


def _find_keys(record: object) -> dict[int, Any]:
    """Return the objects that are only keys of dictionaries in nested built-in containers.

    They are not copied, because a copy may be another key.
    """
    keys, visited_ids, pending, other_parts = {}, set(), [record], []
    while pending:
        value: Any = pending.pop()
        if type(value) not in (tuple, list, dict):
            other_parts.append(value)
        elif id(value) not in visited_ids:
            visited_ids.add(id(value))
            if type(value) is dict:
                keys.update({id(key): key for key in value})
            pending += value.values() if type(value) is dict else value
    mutable_ids = {key_id: _list_mutable_ids(key) for key_id, key in keys.items()}
    if not any(mutable_ids.values()):
        return keys
    while other_parts:
        part = other_parts.pop()
        if id(part) not in visited_ids and not isinstance(part, _SHARED_TYPES):
            visited_ids.add(id(part))
            other_parts += gc.get_referents(part)
    return {key_id: key for key_id, key in keys.items() if visited_ids.isdisjoint(mutable_ids[key_id])}


def _copy_object(value: object) -> tuple[object, int]:
    """Return a copy and an estimate of its size in bytes."""
    copies = _find_keys(value)
    try:
        result = copy.deepcopy(value, copies)
    except (TypeError, RuntimeError, ValueError, pickle.PicklingError):
        return _copy_by_pickling(value)
    copies.pop(id(copies), None)  # This entry keeps the originals alive.
    copies[id(value)] = result
    # Strings are not copied, so they are found as the referents of the objects that are.
    strings = [item for item in gc.get_referents(*copies.values()) if isinstance(item, (str, bytes))]
    return result, sum(map(sys.getsizeof, chain(copies.values(), strings)))


_copier = _native.RecordCopier(_copy_object)
copy_record = _copier.copy_record
copy_batch = _copier.copy_batch
