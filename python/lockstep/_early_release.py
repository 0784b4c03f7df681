"""Gives the gangs of release 0.1.0 their whole output, although its checkpoints do not include records.

Such a gang resumes only from a checkpoint that no record precedes. Release 0.1.0 did not store whether one
does, so the rounds before its checkpoint are computed again to find out.
"""
import inspect
import sys
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from . import _native

# Precedes the shared state of a checkpoint that is known to follow no record.
VERIFIED_PREFIX = b"no earlier records\0"
SKIPPED_CHECKPOINT_MESSAGE = (
    "this gang saves no checkpoint from round {} on: it has written records, which the checkpoints of "
    "release 0.1.0 of the lockstep package omit; upgrade the package that submits it"
)


class ReplayFinished(BaseException):
    """The gang function has reached the restored round again without writing a record."""


class EarlyReleaseContext:
    """Wraps a gang's context."""

    def __init__(self, context: _native.Gang, has_replayed: bool) -> None:
        self._context = context
        self._has_record = False
        self._skips_checkpoints = False
        self._is_replaying = context.restored_round > 0 and not (
            has_replayed or context.restore_shared_state().startswith(VERIFIED_PREFIX)
        )

    def __getattr__(self, name: str) -> Any:
        return getattr(self._context, name)

    @property
    def restored_round(self) -> int:
        return 0 if self._is_replaying else self._context.restored_round

    def restore_shared_state(self) -> bytes:
        return self._context.restore_shared_state().removeprefix(VERIFIED_PREFIX)

    def write_record(self, *arguments: Any) -> None:
        self._has_record = True
        self._context.write_record(*arguments)

    def save_checkpoint(self, round_number: int, shared_state: bytes, *arguments: Any) -> None:
        if self._skips_checkpoints:
            return
        flags = np.array([self._has_record], dtype=np.int32)
        self._context.communicator.run(_native.Collective("allreduce", flags, flags, "maximum"))
        if flags[0]:
            self._skips_checkpoints = True
            if self._context.communicator.rank == 0:
                print(SKIPPED_CHECKPOINT_MESSAGE.format(round_number), file=sys.stderr)
        elif not self._is_replaying:
            self._context.save_checkpoint(round_number, VERIFIED_PREFIX + shared_state, *arguments)
        elif round_number >= self._context.restored_round:
            raise ReplayFinished

    def run_function(self, function: Callable[..., Any], records: Iterator[Any]) -> Iterator[Any]:
        for record in function(self, records):
            self._has_record = True
            yield record


def add_record_order_check(function: Callable[..., Any], has_replayed: bool) -> Callable[..., Any]:
    """Wrap `function` if it is the gang operator of release 0.1.0, the only one that is a generator."""
    if not inspect.isgeneratorfunction(function) or getattr(function, "__name__", "") != "run_rank":
        return function
    return lambda context, records: EarlyReleaseContext(context, has_replayed).run_function(function, records)
