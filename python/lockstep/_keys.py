"""Equality and hashes of shuffle keys that are the same in every process."""
import copy
import dataclasses
import datetime
import enum
import math
import numbers
import pathlib
import uuid
from collections.abc import Sequence
from typing import Any

import numpy as np

from . import _native

# Their hashes are equal in all processes of a job, which share PYTHONHASHSEED.
PRIMITIVE_KEY_TYPES = frozenset({int, str, bytes, bool})
_OTHER_KEY_TYPES = (
    float, numbers.Number, str, bytes, np.generic, enum.Enum, uuid.UUID, pathlib.PurePath,
    datetime.date, datetime.time, datetime.timedelta,
)
_CANONICAL_NAT_BY_TYPE = {time_type: time_type("NaT", "s") for time_type in (np.datetime64, np.timedelta64)}
# From Python 3.13 on, a dataclass with a NaN field equals only itself.
_canonical_dataclass_keys: dict[tuple[Any, ...], Any] = {}


def _list_compared_fields(key: Any) -> list[Any]:
    # dataclasses.fields finds none in a class that cloudpickle 2.2.0 has stored in format version 1.
    fields = key.__dataclass_fields__.values()
    return [field for field in fields if field.compare and field._field_type.name == "_FIELD"]


def normalize_key(key: Any) -> Any:
    """Replace each NaN or NaT in `key` with one object, which a dictionary then finds by identity."""
    if _native.is_plain_key(key):
        return key
    if isinstance(key, _OTHER_KEY_TYPES):
        return key if key == key else _CANONICAL_NAT_BY_TYPE.get(type(key), math.nan)
    if isinstance(key, (tuple, frozenset)):
        elements = [normalize_key(element) for element in key]
        is_unchanged = all(new is old for new, old in zip(elements, key))
        return key if is_unchanged else getattr(key, "_make", type(key))(elements)
    return _normalize_dataclass(key) if dataclasses.is_dataclass(key) else key


def _normalize_dataclass(key: Any) -> Any:
    values = {field.name: normalize_key(getattr(key, field.name)) for field in _list_compared_fields(key)}
    for name, value in values.items():
        if value is not getattr(key, name):
            key = copy.copy(key)
            object.__setattr__(key, name, value)
    if any(isinstance(value, _OTHER_KEY_TYPES) and value != value for value in values.values()):
        return _canonical_dataclass_keys.setdefault((type(key), *values.values()), key)
    return key


def normalize_keys(keys: Sequence[Any]) -> Sequence[Any]:
    return keys if _native.is_plain_key(tuple(keys)) else [normalize_key(key) for key in keys]


def _has_custom_equality(key: Any) -> bool:
    equality: Any = type(key).__eq__
    if dataclasses.is_dataclass(key):
        # The method that the decorator generates has no source file, and reads exactly the compared fields.
        code = getattr(equality, "__code__", None)
        names = {"__class__", "NotImplemented", *(field.name for field in _list_compared_fields(key))}
        return code is None or code.co_filename != "<string>" or set(code.co_names) != names
    return isinstance(key, (tuple, frozenset)) and equality not in (tuple.__eq__, frozenset.__eq__)


def hash_key(key: Any) -> int:
    """Return a hash that is equal for equal keys in every process, which hash(None) and hash(NaN) are not."""
    if type(key) in PRIMITIVE_KEY_TYPES:
        return hash(key)
    if isinstance(key, enum.Flag):
        return hash(key.value)
    if type(key) is not tuple and _has_custom_equality(key):
        return 0  # Its own hash may differ between processes, and its fields may differ between equal keys.
    if isinstance(key, tuple):
        return hash(tuple(map(hash_key, key)))
    if key is None:
        return 0
    if isinstance(key, _OTHER_KEY_TYPES):
        return hash(key) if key == key else 0
    if isinstance(key, frozenset):
        return hash(frozenset(map(hash_key, key)))
    if dataclasses.is_dataclass(key):
        return hash_key(tuple(getattr(key, field.name) for field in _list_compared_fields(key)))
    raise TypeError(
        f"a key of type {type(key).__name__} has no hash that is stable across processes; use numbers, "
        "strings, bytes, dates, enums, None, or tuples, frozensets and frozen dataclasses of them"
    )
