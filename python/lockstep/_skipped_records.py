"""Detects a retry that omits the records that a loop's iteration writes after its save_checkpoint."""
import dataclasses
import sys
from types import FrameType
from typing import Any, NamedTuple

from ._code_position import (
    Position, format_function, format_stack, list_enclosing_loops, list_following_lines, list_positions,
    may_hold_locals, read_variables,
)
from .errors import InvalidArgumentError


class Iteration(NamedTuple):
    """The iteration of the innermost loop around a save_checkpoint call."""

    function: str
    save_line: int
    first_line: int
    last_line: int
    round_number: int
    counters: dict[str, int]  # The integer variables that the loop assigns.


@dataclasses.dataclass
class LoopHistory:
    """What all attempts of a rank have observed."""

    has_trailing_records: bool | None = None  # Whether a record followed each save in the same iteration.
    round_stacks: list[str] = dataclasses.field(default_factory=list)  # Of writes between two saves.
    skipped_round: int = 0  # A retry did not run the rest of this round's iteration.


def _read_counters(frame: FrameType, names: frozenset[str]) -> dict[str, int]:
    variables = read_variables(frame)
    return {name: variables[name] for name in names if type(variables.get(name)) is int}


def _find_iteration(frames: list[FrameType], round_number: int) -> Iteration | None:
    for frame in reversed(frames):
        for first_line, last_line, names in list_enclosing_loops(Position(frame.f_code, frame.f_lineno)):
            if may_hold_locals(frame.f_code):
                return None
            function, counters = format_function(frame.f_code), _read_counters(frame, names)
            return Iteration(function, frame.f_lineno, first_line, last_line, round_number, counters)
    return None


class SkipDetector:
    """A loop that saves at its top also writes after the save, but its retry enters that iteration again."""

    def __init__(self, restored_iteration: Iteration | None, history: LoopHistory) -> None:
        self.history = history
        self.iteration: Iteration | None = None
        self.awaits_record = False
        self._restored_iteration = restored_iteration
        self._has_trailing_record = False
        self._has_entered_loop = False
        self._has_left_loop = False  # An outer loop may enter it again.
        self._is_tracing = False

    def start_tracing(self, frames: list[FrameType]) -> None:
        """Follow this thread's lines until it reaches the save line of the restored iteration's loop."""
        if self._restored_iteration and not self._has_entered_loop and sys.gettrace() is None:
            self._is_tracing = True
            sys.settrace(self._trace_frame)
            for frame in frames:
                frame.f_trace = self._trace_frame(frame, "line", None)

    def stop_tracing(self) -> None:
        self._is_tracing = False
        if sys.gettrace() == self._trace_frame:
            sys.settrace(None)

    def handle_record(self, frames: list[FrameType]) -> None:
        stack = format_stack(list_positions(frames))
        if stack not in self.history.round_stacks:
            # The program may be writing the interrupted round's records itself.
            if self._is_tracing and not self._has_left_loop:
                self.history.skipped_round = 0
                self.stop_tracing()
            if self.iteration:
                self.history.round_stacks.append(stack)
        if self.awaits_record and (iteration := self.iteration):
            self._has_trailing_record = any(
                format_function(frame.f_code) == iteration.function
                and iteration.save_line <= frame.f_lineno <= iteration.last_line
                and frame.f_lineno in list_following_lines(Position(frame.f_code, iteration.save_line))
                and _read_counters(frame, frozenset(iteration.counters)) == iteration.counters
                for frame in frames
            )
        self.awaits_record = False

    def handle_save(self, frames: list[FrameType], round_number: int) -> None:
        self.stop_tracing()
        iteration = _find_iteration(frames, round_number)
        previous = self.iteration or self._restored_iteration
        if iteration is None or previous is None or iteration[:2] != previous[:2]:
            self.history = LoopHistory()
        elif self.iteration:
            if self.history.has_trailing_records is not False:
                self.history.has_trailing_records = self._has_trailing_record
            self.check_output()
        self.iteration, self._restored_iteration = iteration, None
        self.awaits_record, self._has_trailing_record = True, False

    def check_output(self) -> None:
        if self.history.skipped_round and self.history.has_trailing_records:
            raise InvalidArgumentError(
                f"cannot resume from the checkpoint of round {self.history.skipped_round}: each round writes "
                "records after its save_checkpoint, and the retry skipped those of that round; write a "
                "round's records before its save_checkpoint, or use iterate_rounds"
            )

    def _trace_frame(self, frame: FrameType, event: str, _: object) -> Any:
        iteration = self._restored_iteration
        if not self._is_tracing or iteration is None or format_function(frame.f_code) != iteration.function:
            return None
        is_in_loop = iteration.first_line <= frame.f_lineno <= iteration.last_line
        if event == "line" and is_in_loop:
            self._has_entered_loop, self._has_left_loop = True, False
            self.history.skipped_round = iteration.round_number  # Unless an iteration reaches the save line.
            if frame.f_lineno >= iteration.save_line:
                if not _is_later_iteration(frame.f_locals, iteration):
                    self.history.skipped_round = 0
                self.stop_tracing()
        elif event == "line" and self._has_entered_loop:
            self._has_left_loop = True
        return self._trace_frame


def _is_later_iteration(variables: dict[str, Any], iteration: Iteration) -> bool:
    pairs = [(variables.get(name), saved) for name, saved in iteration.counters.items()]
    counters = [(value, saved) for value, saved in pairs if type(value) is int]
    return all(value != saved for value, saved in counters) and any(
        value > saved and abs(saved - iteration.round_number) <= 1 for value, saved in counters
    )
