"""Refuses gangs of release 0.1.0 that would lose records, because its checkpoints do not include any."""
import inspect
from collections.abc import Callable, Iterator
from typing import Any

from . import _native
from .errors import FailedPreconditionError

REFUSAL_MESSAGE = (
    "this gang was submitted with release 0.1.0 of the lockstep package, whose checkpoints omit the records "
    "written before them, and {cause}; upgrade the package and submit the job again"
)


class RecordOrderCheck:
    """Wraps a gang's context, and fails if a record precedes a checkpoint."""

    def __init__(self, context: _native.Gang) -> None:
        self._context = context
        self._has_record = False
        self._has_saved_checkpoint = False

    def __getattr__(self, name: str) -> Any:
        return getattr(self._context, name)

    def write_record(self, record: bytes, partition_index: int | None) -> None:
        self._has_record = True
        self._context.write_record(record, partition_index)

    def save_checkpoint(self, round_number: int, *arguments: Any) -> None:
        if self._has_record:
            cause = f"it writes a record before the checkpoint of round {round_number}"
            raise FailedPreconditionError(REFUSAL_MESSAGE.format(cause=cause))
        self._has_saved_checkpoint = True
        self._context.save_checkpoint(round_number, *arguments)

    def run_function(self, function: Callable[..., Any], *inputs: Iterator[Any]) -> Iterator[Any]:
        for record in function(self, *inputs):
            self._has_record = True
            yield record
        if self._context.restored_round > 0 and not self._has_saved_checkpoint:
            cause = f"it may have written records before the restored round {self._context.restored_round}"
            raise FailedPreconditionError(REFUSAL_MESSAGE.format(cause=cause))


def add_record_order_check(function: Callable[..., Any]) -> Callable[..., Any]:
    """Wrap `function` if it is the gang operator of release 0.1.0, the only one that is a generator."""
    if not inspect.isgeneratorfunction(function) or getattr(function, "__name__", "") != "run_rank":
        return function
    return lambda context, *inputs: RecordOrderCheck(context).run_function(function, *inputs)
