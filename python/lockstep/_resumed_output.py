"""Keeps a resumed rank from repeating or omitting records (docs/formats/checkpoint.md#annotations)."""
import json
from collections.abc import Iterable
from types import FrameType, GeneratorType
from typing import Any

from . import _native
from ._code_position import Position, list_positions, list_user_frames
from ._repeated_header import HeaderFilter
from ._serialization import serialize_value
from ._skipped_records import Iteration, LoopHistory, SkipDetector

MAXIMUM_HEADER_LENGTH = 256


class ResumedOutput:
    """`owner` is the frame that calls the gang function."""

    def __init__(self, context: _native.Gang, owner: FrameType) -> None:
        context.set_annotation("")
        own_text, root_text, has_other_rank_count = context.read_annotations()
        own, root = json.loads(own_text or "{}"), json.loads(root_text or "{}")
        iteration = (own or root).get("iteration")
        self._context: _native.Gang | None = context
        self._owner: FrameType | None = owner
        self._is_root = context.communicator.rank == 0
        self._header = HeaderFilter(own.get("header", []) if root else None, has_other_rank_count)
        self._skips = SkipDetector(iteration and Iteration(*iteration), LoopHistory(**own.get("history", {})))
        self._root_restores = bool(root.get("has_restored"))
        self._restore_stack: list[Position] | None = None
        self._is_iterating_result = False  # Then the outermost frame is not the gang function's.
        self._save_count = 0
        self._remaining_record_count = MAXIMUM_HEADER_LENGTH
        if self._root_restores and own and not own["has_restored"]:
            self._skips.start_tracing([])

    def filter_records(self, records: Iterable[Any]) -> Iterable[Any]:
        def accept_record(record: Any) -> bool:
            if not self._remaining_record_count and not self._skips.awaits_record:
                return True
            frames = list_user_frames(self._owner, records)
            if self._remaining_record_count:
                self._remaining_record_count -= 1
                if frames and self._header.is_active:
                    content = serialize_value(record)
                    is_restored = self._root_restores or self._restore_stack is not None
                    if not self._header.accept_record(list_positions(frames), content, is_restored):
                        return False
            self._skips.handle_record(frames)
            return True

        if not isinstance(records, GeneratorType) and not list_user_frames(self._owner):
            self._is_iterating_result = True
        if isinstance(records, range):  # It is stored as one object.
            return records if accept_record(records) else ()
        return filter(accept_record, records)

    def handle_communication(self) -> None:
        self._header.may_know_round = True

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
