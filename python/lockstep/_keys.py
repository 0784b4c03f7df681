"""Equality and hashes of shuffle keys that are the same in every process."""
import copy
import dataclasses
import datetime
import enum
import math
import numbers
import pathlib
import uuid
from collections.abc import MutableMapping, Sequence
from typing import Any

import numpy as np

from . import _native

TimeTable = MutableMapping[tuple[str, int], Any]

# Their hashes are equal in all processes of a job, which share PYTHONHASHSEED.
PRIMITIVE_KEY_TYPES = frozenset({int, str, bytes, bool})
_OTHER_KEY_TYPES = (
    float, numbers.Number, str, bytes, np.generic, enum.Enum, uuid.UUID, pathlib.PurePath,
    datetime.date, datetime.time, datetime.timedelta,
)
_CANONICAL_NAT_BY_TYPE = {time_type: time_type("NaT", "s") for time_type in (np.datetime64, np.timedelta64)}
# Before NumPy 2.2, equal times in different units have different hashes.
_UNIT_DEPENDENT_TYPES = tuple(_CANONICAL_NAT_BY_TYPE) if np.lib.NumpyVersion(np.__version__) < "2.2.0" else ()
_SECONDS_BY_UNIT = {"W": 604_800, "D": 86_400, "h": 3_600, "m": 60}
_BASE_UNITS = {
    "generic": ("generic", 1),
    "Y": ("M", 12),
    "M": ("M", 1),
    **{unit: ("as", seconds * 10**18) for unit, seconds in _SECONDS_BY_UNIT.items()},
    **{unit: ("as", 1000**power) for power, unit in enumerate(("as", "fs", "ps", "ns", "us", "ms", "s"))},
}
# From Python 3.13 on, a dataclass with a NaN field equals only itself.
_canonical_dataclass_keys: dict[tuple[Any, ...], Any] = {}


def _list_compared_fields(key: Any) -> list[Any]:
    # dataclasses.fields finds none in a class that cloudpickle 2.2.0 has stored in format version 1.
    fields = key.__dataclass_fields__.values()
    return [field for field in fields if field.compare and field._field_type.name == "_FIELD"]


def _identify_time(time: Any) -> tuple[str, int]:
    """Return a value that is equal for equal times in any unit."""
    unit, step = np.datetime_data(time.dtype)
    if unit in ("Y", "M") and isinstance(time, np.datetime64):
        return _identify_time(time.astype("datetime64[D]"))
    base_unit, factor = _BASE_UNITS[unit]
    return time.dtype.kind + base_unit, int(time.astype(np.int64)) * step * factor


def normalize_key(key: Any, times: TimeTable) -> Any:
    """Replace each NaN or NaT in `key` with one object, which a dictionary then finds by identity.

    Replace each NumPy time with the first equal one in `times`.
    """
    if _native.is_plain_key(key):
        return key
    if type(key) in _UNIT_DEPENDENT_TYPES and key == key:
        return times.setdefault(_identify_time(key), key)
    if isinstance(key, _OTHER_KEY_TYPES):
        return key if key == key else _CANONICAL_NAT_BY_TYPE.get(type(key), math.nan)
    if isinstance(key, (tuple, frozenset)):
        elements = [normalize_key(element, times) for element in key]
        is_unchanged = all(new is old for new, old in zip(elements, key))
        return key if is_unchanged else _replace_elements(key, elements)
    return _normalize_dataclass(key, times) if dataclasses.is_dataclass(key) else key


def _replace_elements(key: Any, elements: list[Any]) -> Any:
    """The constructor of a subclass may take other arguments than the elements."""
    base: Any = tuple if isinstance(key, tuple) else frozenset
    replacement = base.__new__(type(key), elements)
    if hasattr(key, "__dict__"):
        vars(replacement).update(vars(key))
    return replacement


def _normalize_dataclass(key: Any, times: TimeTable) -> Any:
    names = [field.name for field in _list_compared_fields(key)]
    values = {name: normalize_key(getattr(key, name), times) for name in names}
    for name, value in values.items():
        if value is not getattr(key, name):
            key = copy.copy(key)
            object.__setattr__(key, name, value)
    if any(isinstance(value, _OTHER_KEY_TYPES) and value != value for value in values.values()):
        return _canonical_dataclass_keys.setdefault((type(key), *values.values()), key)
    return key


def normalize_keys(keys: Sequence[Any], times: TimeTable) -> Sequence[Any]:
    return keys if _native.is_plain_key(tuple(keys)) else [normalize_key(key, times) for key in keys]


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
    if type(key) in _UNIT_DEPENDENT_TYPES and key == key:
        return hash(_identify_time(key))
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
