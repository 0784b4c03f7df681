"""All copies of a script's functions share one set of globals in each process, as the originals do."""
import os
import sys
import uuid
from collections.abc import Callable
from dataclasses import dataclass
from types import FunctionType
from typing import Any

NamespaceKey = tuple[str, str]  # The origin of a module, and its name.
FunctionState = tuple[Any, dict[str, Any]]

# Identifies one run of a script. All ranks and attempts of a job's program are one run.
_job_id = os.environ.get("LOCKSTEP_JOB_ID")
ORIGIN = f"{_job_id}:{sys.argv[0]}" if _job_id else uuid.uuid4().hex

# On a worker, the globals of the modules whose functions came with the job.
job_namespaces: dict[NamespaceKey, dict[str, Any]] = {}


@dataclass
class _NamespaceReference:
    arguments: tuple[NamespaceKey, dict[str, Any], bool, str]

    def __reduce__(self) -> tuple[Any, ...]:
        return find_namespace, self.arguments


def find_namespace(
    key: NamespaceKey, default: dict[str, Any], is_job_code: bool, writer_origin: str, is_record: bool = False
) -> dict[str, Any]:
    origin, module_name = key
    if is_job_code:
        return job_namespaces.setdefault(key, default)
    if writer_origin != origin and (is_record or writer_origin != ORIGIN):
        return default  # A result of another task or job keeps the globals with which it was computed.
    if origin == ORIGIN and module_name in sys.modules:
        return vars(sys.modules[module_name])
    return job_namespaces.get(key, default)


def clear_job_globals() -> None:
    for namespace in job_namespaces.values():
        for name in namespace.keys() - {"__builtins__", "__file__", "__name__", "__package__", "__path__"}:
            del namespace[name]


def set_function_state(function: FunctionType, arguments: tuple[Callable[..., None], FunctionState]) -> None:
    """Apply cloudpickle's state, except for the globals that this process already has."""
    set_state, (attributes, slots) = arguments
    absent = {name: value for name, value in slots["__globals__"].items() if name not in function.__globals__}
    set_state(function, (attributes, {**slots, "__globals__": absent}))


def _find_key(namespace: dict[str, Any]) -> NamespaceKey | None:
    module_name = namespace.get("__name__", "")
    if getattr(sys.modules.get(module_name), "__dict__", None) is namespace:
        return ORIGIN, module_name
    return next((key for key, candidate in job_namespaces.items() if candidate is namespace), None)


def share_globals(function: FunctionType, reduction: tuple[Any, ...], is_job_code: bool) -> tuple[Any, ...]:
    """Adapt cloudpickle's `reduction` of `function`, so that the copy uses the loading process's globals."""
    key = _find_key(function.__globals__)
    if key is None:
        return reduction
    factory, (code, namespace, *arguments), state, _, _, set_state = reduction
    reference = _NamespaceReference((key, namespace, is_job_code, ORIGIN))
    return factory, (code, reference, *arguments), (set_state, state), None, None, set_function_state
