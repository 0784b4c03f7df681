"""Reports a program with its own save_checkpoint calls whose retry repeats or omits records.

The checks infer the program's loops, so they never change its output (docs/formats/checkpoint.md).
"""
import json
from collections.abc import Iterable
from types import FrameType, GeneratorType
from typing import Any

from . import _native
from ._code_position import Position, list_positions, list_user_frames
from ._repeated_header import HeaderChecker
from ._serialization import serialize_value
from ._skipped_records import Iteration, LoopHistory, SkipDetector

MAXIMUM_HEADER_LENGTH = 256


class ResumedOutput:
    """`owner` is the frame that calls the gang function.

    With `is_forked`, the runtime handles the records that precede the rank's first communication.
    """

    def __init__(self, context: _native.Gang, owner: FrameType, is_forked: bool) -> None:
        context.set_annotation("")
        own_text, root_text, has_other_rank_count = context.read_annotations()
        own, root = json.loads(own_text or "{}"), json.loads(root_text or "{}")
        iteration = (own or root).get("iteration")
        self._context: _native.Gang | None = context
        self._owner: FrameType | None = owner
        self._is_forked = is_forked
        self._is_root = context.communicator.rank == 0
        self._header = HeaderChecker(own.get("header", []) if root else None, has_other_rank_count)
        self._skips = SkipDetector(iteration and Iteration(*iteration), LoopHistory(**own.get("history", {})))
        self._root_restores = bool(root.get("has_restored"))
        self._restore_stack: list[Position] | None = None
        self._is_iterating_result = False  # Then the outermost frame is not the gang function's.
        self._save_count = 0
        self._remaining_record_count = MAXIMUM_HEADER_LENGTH
        if self._root_restores and own and not own["has_restored"]:
            self._skips.start_tracing([])

    def check_records(self, records: Iterable[Any]) -> Iterable[Any]:
        """Return the same records, which are checked as they are read."""

        def check_record(record: Any) -> Any:
            if not self._remaining_record_count and not self._skips.awaits_record:
                return record
            frames = list_user_frames(self._owner, records)
            if self._remaining_record_count:
                self._remaining_record_count -= 1
                if frames and self._header.is_active:
                    is_restored = self._root_restores or self._restore_stack is not None
                    self._header.check_record(list_positions(frames), serialize_value(record), is_restored)
            self._skips.handle_record(frames)
            return record

        if not isinstance(records, GeneratorType) and not list_user_frames(self._owner):
            self._is_iterating_result = True
        if isinstance(records, range):
            check_record(records)
            return records
        return map(check_record, records)

    def stop_checks(self) -> None:
        """The engine owns the loop from now on."""
        self._remaining_record_count = 0
        self._skips.stop_tracing()

    def handle_communication(self) -> None:
        self._header.handle_communication(has_runtime_check=self._is_forked)

    def handle_restore(self) -> None:
        frames = list_user_frames(self._owner)
        if self._restore_stack is None:
            self._header.handle_restore()
        self._restore_stack = list_positions(frames)
        self._skips.start_tracing(frames)

    def handle_save(self, round_number: int) -> None:
        frames = list_user_frames(self._owner)
        stack = list_positions(frames)
        single_call_stack = [] if self._is_iterating_result else self._restore_stack or stack[:1]
        self._header.handle_save(frames, single_call_stack)
        self._skips.handle_save(frames, round_number)
        self._report_kept_header()
        self._save_count += 1
        self._remaining_record_count = MAXIMUM_HEADER_LENGTH if self._save_count == 1 else 0

    def make_annotation(self, is_idle: bool) -> str:
        if not (self._is_root or self._header.entries or self._skips.history != LoopHistory()):
            return ""
        annotation = {
            "has_restored": self._restore_stack is not None,
            "header": self._header.entries,
            "iteration": None if is_idle else self._skips.iteration,
            "history": vars(self._skips.history),
        }
        return json.dumps(annotation)

    def check_output(self) -> None:
        self._skips.check_output()
        self._report_kept_header()

    def close(self) -> None:
        self._skips.stop_tracing()
        self._context = self._owner = None

    def _report_kept_header(self) -> None:
        if self._header.has_kept_repetition and self._restore_stack is None and self._context:
            self._context.report_kept_header()
            self._header.has_kept_repetition = False
