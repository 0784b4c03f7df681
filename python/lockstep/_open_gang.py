"""The Gang of a program that has its own main function, and its failures."""
import sys
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TypeVar

from . import _native
from .errors import InvalidArgumentError, LockstepError
from .gang import Gang, get_current_gang

T = TypeVar("T")
Failure = tuple[bytes, bool]  # The end of a traceback, and whether the engine rejected an argument.

MAXIMUM_TRACEBACK_SIZE_BYTES = 3500


def format_user_traceback(error: BaseException) -> str:
    """Format `error` without the frames of this package."""
    report = traceback.TracebackException.from_exception(error)
    frames = [frame for frame in report.stack if Path(frame.filename).parent != Path(__file__).parent]
    report.stack = traceback.StackSummary.from_list(frames)
    # A long message must not displace the exception's type and the frames.
    limit = MAXIMUM_TRACEBACK_SIZE_BYTES // 4
    entries = (entry.encode(errors="replace") for entry in report.format())
    parts = (text if len(text) <= 2 * limit else text[:limit] + b"..." + text[-limit:] for text in entries)
    return b"".join(parts).decode(errors="ignore")


def describe_failure(error: BaseException) -> Failure:
    text = format_user_traceback(error).encode(errors="replace")[-MAXIMUM_TRACEBACK_SIZE_BYTES:]
    return text.decode(errors="ignore").encode(), isinstance(error, InvalidArgumentError)


def flush_streams() -> None:
    sys.stdout.flush()
    sys.stderr.flush()


def capture_failure(function: Callable[[], object]) -> Failure | None:
    try:
        function()
        return None
    except BaseException as error:
        return describe_failure(error)
    finally:
        flush_streams()


@contextmanager
def open_gang() -> Iterator[Gang]:
    """Give a `with` block the Gang of a rank that `lockstep run` started. Every rank calls it once.

    It gives MPI and PyTorch programs checkpoints, stage input and stage output. While a Gang is open, for
    example that of init_process_group("lockstep"), the block gets that one.
    """
    if current_gang := get_current_gang():
        yield current_gang
        return
    handle = _native.RankHandle()
    try:
        with Gang(handle.gang, is_forked=False) as gang:
            yield gang
    except BaseException as error:
        flush_streams()
        with suppress(LockstepError):
            handle.close(describe_failure(error))
        raise
    handle.close(None)


def run_gang_function(function: Callable[[Gang], T]) -> T:
    """Call `function` with the Gang of open_gang, and return its result."""
    if current_gang := get_current_gang():
        return function(current_gang)
    outcomes: list[tuple[T] | BaseException] = []  # An old checkpoint makes the runtime repeat the call.

    def call_function(context: _native.Gang) -> None:
        try:
            with Gang(context, is_forked=False) as gang:
                outcomes.append((function(gang),))
        except BaseException as error:
            outcomes.append(error)
            raise

    try:
        _native.run_gang_function(lambda context: capture_failure(lambda: call_function(context)))
    except LockstepError:
        if not outcomes or isinstance(outcomes[-1], tuple):
            raise
    if isinstance(outcome := outcomes[-1], BaseException):
        raise outcome
    return outcome[0]
