"""Saves the state of iterate_rounds, and restores it into the objects that the program refers to.

An object that the state had when the loop began may have other references, such as a local variable or a
planned region allreduce. If it is still in the state at a checkpoint, the rounds have changed it in place, so
a retry does too. Any other object is restored as a copy (docs/formats/python-records.md).
"""
import collections
import enum
import functools
import inspect
import io
import numbers
from collections.abc import Collection
from types import MemberDescriptorType, ModuleType
from typing import Any

import numpy as np

from ._record_pickler import RecordPickler, RecordUnpickler
from ._tensors import view_array

Path = tuple[Any, ...]  # The keys, indices and attribute names that lead from the state to an object.
Snapshot = tuple[bytes, list[Any]]  # A pickle and its out-of-band buffers.

SCALAR_TYPES = frozenset((type(None), bool, int, float, complex, str, bytes))
CONTAINER_TYPES = (dict, list, tuple, collections.deque, set, bytearray)


def is_constant(value: object) -> bool:
    if type(value) in SCALAR_TYPES or isinstance(value, (type, ModuleType)) or inspect.isroutine(value):
        return True
    if isinstance(value, tuple):
        return not hasattr(value, "__dict__") and all(map(is_constant, value))
    if type(value).__hash__ in (None, object.__hash__) or hasattr(value, "__dlpack__"):
        return False
    if isinstance(value, (enum.Enum, numbers.Number, str, bytes, frozenset)):
        return True
    # A hash does not make attributes immutable: a frozen dataclass can hold an array.
    return not hasattr(value, "load_state_dict") and not get_children(value)


@functools.cache
def has_slots(value_type: type) -> bool:
    attributes = (attribute for base in value_type.__mro__ for attribute in vars(base).values())
    return any(
        isinstance(attribute, MemberDescriptorType) and hasattr(attribute.__objclass__, "__slots__")
        for attribute in attributes
    )


def has_own_state(value: object) -> bool:
    return hasattr(value, "load_state_dict") or hasattr(value, "__setstate__")


def get_children(value: Any) -> dict[Any, Any] | None:
    """Return the entries of a container by key, or None if `value` is saved as a whole."""
    if has_own_state(value) or hasattr(value, "__dlpack__"):
        return None
    value_type: type = type(value)
    if isinstance(value, (set, bytearray)) or has_slots(value_type):
        return None
    if isinstance(value, dict):
        return value
    if isinstance(value, (list, tuple, collections.deque)):
        return dict(enumerate(value))
    return getattr(value, "__dict__", None)


def get_extra_attributes(value: Any) -> dict[str, Any] | None:
    """Return the attributes that the instance of a container's subclass has beside its entries."""
    if not isinstance(value, CONTAINER_TYPES) or has_own_state(value):
        return None
    attributes = getattr(value, "__dict__", None)
    return None if attributes is value else attributes


def set_children(target: Any, children: dict[Any, Any]) -> None:
    if isinstance(target, tuple):
        return  # Its entries are the initial ones.
    if isinstance(target, (list, collections.deque)):
        target.clear()
        target.extend(children.values())
    else:
        entries = target if isinstance(target, dict) else vars(target)
        entries.clear()
        for key, child in children.items():
            entries[key] = child


def get_content(value: Any, path: Path) -> Any:
    """The result is never `value` itself, which a snapshot would replace by its path."""
    if hasattr(value, "load_state_dict"):
        return value.state_dict()
    if isinstance(value, np.ndarray):
        return value.view()
    if isinstance(value, (set, bytearray)):
        return set(value) if isinstance(value, set) else bytes(value)
    if hasattr(value, "copy_"):  # A tensor of PyTorch, on any device.
        return value.detach()
    if hasattr(value, "__dlpack__"):
        return view_array(value)
    if isinstance(value, np.random.Generator):
        return value.bit_generator.state
    if hasattr(value, "__setstate__") and not isinstance(value, CONTAINER_TYPES):  # It omits the entries.
        return value.__reduce_ex__(4)[2]
    raise TypeError(f"{format_path(path)} is a {type(value).__name__}, which cannot be restored in place")


def set_content(target: Any, content: Any, path: Path) -> None:
    if hasattr(target, "load_state_dict"):
        target.load_state_dict(content)
    elif isinstance(target, set):
        target.clear()
        target.update(content)
    elif isinstance(target, bytearray):
        target[:] = content
    elif isinstance(target, np.random.Generator):
        target.bit_generator.state = content
    elif hasattr(target, "__dlpack__"):
        array = target.detach() if hasattr(target, "copy_") else view_array(target, is_output=True)
        if (array.shape, array.dtype) != (content.shape, content.dtype):
            raise ValueError(
                f"{format_path(path)} is {array.dtype} of shape {array.shape}, but it was "
                f"{content.dtype} of shape {content.shape} in the attempt that saved the checkpoint"
            )
        if not isinstance(array, np.ndarray) or array.flags.writeable:
            array[...] = content
    else:
        target.__setstate__(content)


def format_path(path: Path) -> str:
    return str(path[0]) + "".join(f"[{key!r}]" for key in path[1:])


class _SnapshotPickler(RecordPickler):
    """Replaces each initial object, wherever it is, by its path. The first reference also has its content."""

    def __init__(
        self, file: io.BytesIO, buffers: list[Any], paths: dict[int, Path], excluded_paths: dict[int, Path]
    ) -> None:
        super().__init__(file, is_job_local=True, used_classes=None, buffer_callback=buffers.append)
        self._paths = paths | excluded_paths
        self._captured_ids = set(excluded_paths)

    def persistent_id(self, value: object) -> tuple[Any, ...] | None:
        path = self._paths.get(id(value))
        if path is None:
            return None
        if id(value) in self._captured_ids:
            return (path,)
        self._captured_ids.add(id(value))
        children = get_children(value)
        content = get_content(value, path) if children is None else dict(children)
        return path, content, dict(get_extra_attributes(value) or {})


class _SnapshotUnpickler(RecordUnpickler):
    """Fills each initial object before the objects that refer to it are rebuilt."""

    def __init__(self, snapshot: Snapshot, objects: dict[Path, Any]) -> None:
        super().__init__(io.BytesIO(snapshot[0]), is_checkpoint=True, buffers=snapshot[1])
        self._objects = objects

    def persistent_load(self, reference: tuple[Any, ...]) -> Any:
        path, *saved_values = reference
        if path not in self._objects:
            raise ValueError(f"the checkpoint has {format_path(path)}, but this attempt's state does not")
        target = self._objects[path]
        if not saved_values:  # Another reference or the caller has them.
            return target
        content, saved_attributes = saved_values
        if get_children(target) is None:
            set_content(target, content, path)
        else:
            set_children(target, content)
        # Last, because a subclass's methods may update its attributes when the entries are set.
        if (attributes := get_extra_attributes(target)) is not None:
            attributes.clear()
            attributes.update(saved_attributes)
        return target


class LoopState:
    """`name` is that of the argument `state`. The caller saves the arrays at `excluded_keys` itself."""

    def __init__(self, name: str, state: object, excluded_keys: Collection[str] = ()) -> None:
        is_container = get_children(state) is not None and not isinstance(state, tuple)
        if state is not None and not is_container and not hasattr(state, "load_state_dict"):
            # An assignment to the caller's variable would bypass the checkpoint.
            raise TypeError(
                f"{name} is a {type(state).__name__}, expected a dict or an object with attributes, such as "
                "types.SimpleNamespace, that has no __slots__ and holds the values which the rounds change"
            )
        self._name = name
        self._state = state
        self._excluded_keys = excluded_keys
        self._objects: dict[Path, Any] = {}
        self._paths: dict[int, Path] = {}
        self._add_object(state, (name,), is_root=state is not None)

    def take_snapshot(self) -> Snapshot:
        """Return a picklable value that refers to the state's arrays."""
        entries, keys = get_children(self._state) or {}, self._excluded_keys
        excluded_paths: dict[int, Path] = {id(entries[key]): (self._name, key) for key in keys}
        content = io.BytesIO()
        buffers: list[Any] = []
        _SnapshotPickler(content, buffers, self._paths, excluded_paths).dump(self._state)
        return content.getvalue(), buffers

    def restore_snapshot(self, snapshot: Snapshot) -> None:
        _SnapshotUnpickler(snapshot, self._objects).load()

    def _add_object(self, value: object, path: Path, is_root: bool = False) -> None:
        if not is_root and is_constant(value):
            return
        self._objects[path] = value
        if self._paths.setdefault(id(value), path) is not path:
            return
        if (children := get_children(value)) is None:
            get_content(value, path)  # An unsuitable object fails before the first round.
        for key, child in (children or {}).items():
            self._add_object(child, (*path, key))
        for name, attribute in (get_extra_attributes(value) or {}).items():
            self._add_object(attribute, (*path, "__dict__", name))
