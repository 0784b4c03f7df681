"""Finds this process's class for a reference in a record (docs/formats/python-records.md)."""
import enum
import functools
import sys
import traceback
import weakref
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from ._code_position import read_variables
from ._namespaces import ORIGIN
from ._pickler import compute_class_digest


class ClassReference(NamedTuple):
    module_name: str
    qualified_name: str
    digest: bytes
    is_top_level: bool
    field_names: tuple[str, ...]
    has_slots: bool
    origin: str  # Empty for a class of keys, whose instances must be equal whoever wrote them.


ClassIdentity = tuple[str, str, bytes]  # The first three fields of a reference.

_references: weakref.WeakKeyDictionary[type, ClassReference] = weakref.WeakKeyDictionary()
_known_classes: weakref.WeakValueDictionary[ClassIdentity, type] = weakref.WeakValueDictionary()
# The classes that this process lacked, and rebuilt from the definitions in records.
_rebuilt_classes: weakref.WeakValueDictionary[ClassReference, type] = weakref.WeakValueDictionary()
_incomplete_classes: weakref.WeakSet[type] = weakref.WeakSet()
# They last as long as the process, because an imported module may keep them or their instances.
_job_classes: dict[int, tuple[type, set[str]]] = {}  # With the names of their attributes at their creation.
_loaded_job_class_ids: set[int] = set()  # By the current task.
# On a worker, a function that returns each of the job's classes. With an empty digest, it returns the class
# that had this name in the script at the submission.
job_class_loaders: dict[ClassIdentity, Callable[[], type]] = {}


def clear_classes() -> None:
    _known_classes.clear()
    _rebuilt_classes.clear()
    _loaded_job_class_ids.clear()
    job_class_loaders.clear()


def find_top_level_class(module_name: str, qualified_name: str) -> type | None:
    if load_class := job_class_loaders.get((module_name, qualified_name, b"")):
        return load_class()
    module: object = sys.modules.get(module_name)
    found = functools.reduce(
        lambda owner, name: getattr(owner, name, None), qualified_name.split("."), module
    )
    return found if isinstance(found, type) else None


def list_field_names(attributes: Any) -> tuple[str, ...]:
    """Return the members of an enum, or the fields of a named tuple or dataclass."""
    names = ("_member_names_", "_fields", "__dataclass_fields__")
    containers = (getattr(attributes, name, None) for name in names)
    return next(
        (tuple(map(str, found)) for found in containers if isinstance(found, (list, tuple, dict))), ()
    )


def accepts_fields(candidate: type, field_names: tuple[str, ...], has_slots: bool) -> bool:
    """Whether instances that were written with `field_names` keep their meaning in `candidate`."""
    own_names = list_field_names(candidate)
    if has_slots != ("__slots__" in vars(candidate)):
        return False
    if not own_names or not field_names:
        return own_names == field_names
    if issubclass(candidate, (enum.Flag, tuple)) and own_names[: len(field_names)] != field_names:
        return False
    if issubclass(candidate, enum.Enum):
        return not set(own_names).isdisjoint(field_names)
    # An added field needs a default that an instance gets without its constructor.
    defaults = getattr(candidate, "_field_defaults", () if has_slots else dir(candidate))
    return set(field_names) <= set(own_names) <= {*field_names, *defaults}


def _find_class_name(value: type) -> str:
    """Classes that one function has made have equal names, but may be different variables of the script."""
    variables: dict[str, object] = getattr(sys.modules.get(value.__module__), "__dict__", {})
    names = [name for name, candidate in variables.copy().items() if candidate is value]
    return names[0] if names and "<locals>" in value.__qualname__ else value.__qualname__


def register_class(value: type) -> ClassReference:
    """Return the reference to `value`, which from now on resolves to it."""
    if value not in _references:
        name = value.__module__, _find_class_name(value)
        is_frozen = getattr(getattr(value, "__dataclass_params__", None), "frozen", False)
        origin = "" if is_frozen or issubclass(value, enum.Enum) else ORIGIN
        _references[value] = ClassReference(
            *name,
            compute_class_digest(value),
            # A variable that holds one class of a factory function may later hold an unrelated one.
            "<locals>" not in value.__qualname__ and find_top_level_class(*name) is value,
            list_field_names(value),
            "__slots__" in vars(value),
            origin,
        )
    reference = _references[value]
    if _rebuilt_classes.get(reference) is not value:
        _known_classes[reference[:3]] = value
    return reference


def is_defined_by_job(value: type) -> bool:
    """Whether every attempt of this job finds the class `value` without its definition."""
    reference = _references[value]
    return reference[:3] in job_class_loaders or (
        reference.is_top_level and not job_class_loaders and find_top_level_class(*reference[:2]) is value
    )


def _list_classes(base: type = object) -> Iterator[type]:
    """Yield all classes of this process. Among those with one base, the newest comes first."""
    subclass: type
    for subclass in reversed(type.__subclasses__(base)):
        yield subclass
        yield from _list_classes(subclass)


def _find_local_class(reference: ClassReference) -> type | None:
    """Find an equal class that a function has defined, and that no record has used yet."""
    for candidate in _list_classes():
        if candidate.__qualname__ == reference.qualified_name and candidate not in _references:
            if compute_class_digest(candidate) == reference.digest:
                register_class(candidate)
                return candidate
    return None


def find_class_of_running_function(reference: ClassReference) -> type | None:
    """Its methods refer to this call's variables, so its digest differs between ranks and rounds."""
    function_name, _, class_name = reference.qualified_name.rpartition(".<locals>.")
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_code.co_name == function_name.rpartition(".")[2]:
            found = read_variables(frame).get(class_name)
            if isinstance(found, type) and found.__qualname__.endswith(f".<locals>.{class_name}"):
                return found
    return None


def find_class(reference: ClassReference) -> type | None:
    if (found := _known_classes.get(reference[:3])) is not None:
        return found
    if load_class := job_class_loaders.get(reference[:3]):
        return load_class()
    if (found := find_top_level_class(*reference[:2])) is not None:
        if reference.is_top_level and accepts_fields(found, reference.field_names, reference.has_slots):
            return found
        if register_class(found).digest == reference.digest:
            return found
    found = _rebuilt_classes.get(reference)
    return _find_local_class(reference) if found is None else found


def is_class_complete(value: type) -> bool:
    return value not in _incomplete_classes


def define_job_class(
    class_id: int, reference: ClassReference, factory: Callable[..., type], *arguments: Any
) -> type:
    """`class_id` identifies a class that several pickles of one job contain."""
    if class_id not in _job_classes:
        defined = factory(*arguments)
        _job_classes[class_id] = defined, set(vars(defined))
        _references[defined] = reference._replace(origin=reference.origin and ORIGIN)
    defined, initial_names = _job_classes[class_id]
    if class_id not in _loaded_job_class_ids:
        _loaded_job_class_ids.add(class_id)
        for name in vars(defined).keys() - initial_names:
            type.__delattr__(defined, name)
        _known_classes[reference[:3]] = defined
        _incomplete_classes.add(defined)
    return defined


def define_absent_class(reference: ClassReference, factory: Callable[..., type], *arguments: Any) -> type:
    found = find_class(reference)
    if found is None:
        found = _rebuilt_classes[reference] = factory(*arguments)
        _references[found] = reference
        _incomplete_classes.add(found)
    return found


def complete_class(value: type, arguments: tuple[Callable[..., None], Any]) -> None:
    """Apply cloudpickle's state, unless `value` existed before."""
    if not is_class_complete(value):
        set_state, state = arguments
        set_state(value, state)
        _incomplete_classes.discard(value)
