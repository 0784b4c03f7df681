"""Pickles records and checkpoints, which refer to the script's classes and never redefine them."""
import enum
import io
import pickle
import sys
import threading
import weakref
from collections.abc import Callable, Iterable
from functools import partial
from types import FunctionType, SimpleNamespace
from typing import Any

from . import _classes
from ._namespaces import find_namespace, share_globals
from ._pickler import BufferCallback, DeterministicPickler, DeterministicUnpickler, Pickler, Reduction
from ._tensors import is_plain_tensor, rebuild_tensor, view_array

_definitions: weakref.WeakKeyDictionary[type, bytes] = weakref.WeakKeyDictionary()
_definition_lock = threading.RLock()


class _DefinitionPickler(DeterministicPickler):
    def reduce_class(self, value: type, reduction: Reduction) -> Reduction:
        factory, arguments, state, _, _, set_state = reduction
        arguments = (_classes.register_class(value), factory, *arguments)
        return (
            _classes.define_absent_class,
            arguments,
            (set_state, state),
            None,
            None,
            _classes.complete_class,
        )

    def reduce_function(self, value: FunctionType, reduction: Reduction) -> Reduction:
        return share_globals(value, reduction, is_job_code=False)


def _serialize_definition(value: object) -> bytes:
    content = io.BytesIO()
    _DefinitionPickler(content).dump(value)
    return content.getvalue()


def clear_definitions() -> None:
    _definitions.clear()


def resolve_class(serialized_reference: bytes, definition: bytes, is_checkpoint: bool = False) -> type:
    """Return this process's class. Only a reader that lacks it loads `definition`."""
    reference = DeterministicUnpickler(io.BytesIO(serialized_reference)).load()
    if is_checkpoint and (running_class := _classes.find_class_of_running_function(reference)) is not None:
        return running_class
    with _definition_lock:
        found = _classes.find_class(reference)
        if found is not None and _classes.is_class_complete(found):
            return found
        if not definition:
            raise AttributeError(
                f"define the class {reference.qualified_name} before its instances are restored"
            )
        rebuilt: type = DeterministicUnpickler(io.BytesIO(definition)).load()
        return rebuilt


def _reduce_tensor_storage(storage: Any) -> Reduction:
    """Replace the storage's key, which is its address and precedes its data twice, with a constant."""
    load_storage, (content,) = storage.__reduce__()
    address_key, constant_key = (
        pickle.BINUNICODE + len(key).to_bytes(4, "little") + key for key in (b"%d" % storage._cdata, b"0")
    )
    return load_storage, (content.replace(address_key, constant_key, 2),)


class RecordPickler(Pickler):
    """With `is_job_local`, only this job reads the output. `used_classes` receives the script's classes."""

    def __init__(
        self,
        file: io.BytesIO,
        is_job_local: bool,
        used_classes: dict[type, None] | None,
        buffer_callback: BufferCallback = None,
    ) -> None:
        super().__init__(file, buffer_callback)
        self._is_job_local = is_job_local
        self._used_classes = {} if used_classes is None else used_classes

    def reduce_class(self, value: type, reduction: Reduction) -> Reduction:
        self._used_classes[value] = None
        reference = _serialize_definition(_classes.register_class(value))
        if self._is_job_local and _classes.is_defined_by_job(value):
            return resolve_class, (reference, b"")
        if value not in _definitions:
            _definitions[value] = _serialize_definition(value)
        return resolve_class, (reference, _definitions[value])

    def reduce_function(self, value: FunctionType, reduction: Reduction) -> Reduction:
        return share_globals(value, reduction, is_job_code=False)

    def reduce_instance(self, value: object) -> Any:
        if isinstance(value, enum.Enum) and value._name_ in type(value)._member_names_:
            return getattr, (type(value), value._name_)  # A later version of the script may renumber it.
        if self._is_job_local and is_plain_tensor(value):
            return rebuild_tensor, (view_array(value),)  # PyTorch's own reduction copies the data twice.
        if type(value) is getattr(sys.modules.get("torch"), "TypedStorage", None):
            return _reduce_tensor_storage(value)
        return NotImplemented


class RecordUnpickler(pickle.Unpickler):
    """Also reads records of format version 1, which hold cloudpickle's own definitions of their classes."""

    def __init__(self, file: io.BytesIO, is_checkpoint: bool, buffers: Iterable[Any] = ()) -> None:
        super().__init__(file, buffers=buffers)
        self._is_checkpoint = is_checkpoint
        self._script_classes: set[type] = set()

    def find_class(self, module_name: str, name: str) -> Any:
        found = super().find_class(module_name, name)
        if found is resolve_class and self._is_checkpoint:
            return partial(resolve_class, is_checkpoint=True)
        if found is find_namespace:
            return partial(find_namespace, is_record=not self._is_checkpoint)
        adapter = _VERSION_1_ADAPTERS.get(name) if module_name.startswith("cloudpickle.") else None
        return partial(adapter, self._script_classes, found) if adapter else found


class DifferentClassError(Exception):
    """A class of the script has the name of a stored class, but other fields or another module."""


def _make_version_1_class(script_classes: set[type], factory: Callable[..., type], *arguments: Any) -> type:
    found = _classes.find_top_level_class("__main__", arguments[1])
    if found is None:
        return factory(*arguments)
    is_enum = factory.__name__ == "_make_skeleton_enum"
    if is_enum != issubclass(found, enum.Enum) or (is_enum and not _has_members(found, arguments[3])):
        raise DifferentClassError
    script_classes.add(found)
    return found


def _has_members(enum_class: Any, values_by_name: dict[str, Any]) -> bool:
    return values_by_name.items() <= {member.name: member.value for member in enum_class}.items()


def _set_version_1_state(
    script_classes: set[type], set_state: Callable[..., None], value: type, state: Any
) -> None:
    attributes = SimpleNamespace(**state[0])
    if value not in script_classes:
        set_state(value, state)
    elif state[0].get("__module__") != value.__module__ or not (
        issubclass(value, enum.Enum)
        or _classes.accepts_fields(value, _classes.list_field_names(attributes), "__slots__" in state[0])
    ):
        raise DifferentClassError


_VERSION_1_ADAPTERS: dict[str, Callable[..., Any]] = {
    "_make_skeleton_class": _make_version_1_class,
    "_make_skeleton_enum": _make_version_1_class,
    "_class_setstate": _set_version_1_state,
}
