"""Reports a record that every attempt of a rank writes once before its rounds, so that a retry repeats it."""
import hashlib
from types import FrameType

from ._code_position import (
    Position, format_stack, list_condition_names, list_enclosing_loops, list_positions, list_stateful_names,
    shares_variables_with_rounds,
)
from .errors import InvalidArgumentError


class HeaderChecker:
    """`entries` has the call stack and the digest of each record of the header."""

    def __init__(self, restored_entries: list[list[str]] | None, has_other_rank_count: bool) -> None:
        self.entries = restored_entries or []
        self.has_kept_repetition = False  # It is right only if no rank restores the output.
        self._is_classified = restored_entries is not None
        self._unseen_entries = self.entries.copy()
        # With another rank count, these calls may write the records that other ranks wrote before.
        self._redistributed_stacks = {stack for stack, _ in self.entries if has_other_rank_count}
        self.may_know_round = False  # Whether the rank has restored or communicated.
        self._candidates: list[tuple[list[Position], str, bool]] = []

    @property
    def is_active(self) -> bool:
        return bool(self.entries) or not self._is_classified

    def check_record(self, stack: list[Position], content: bytes, is_output_restored: bool) -> None:
        """Raise InvalidArgumentError if the restored output seems to have this record already."""
        digest = hashlib.sha256(content).hexdigest()[:16]
        if not self._is_classified:
            self._candidates.append((stack, digest, self.may_know_round))
        elif (entry := [format_stack(stack), digest]) in self._unseen_entries and is_output_restored:
            raise InvalidArgumentError(
                f"cannot resume from the checkpoint: line {stack[-1].line} repeats a record that precedes "
                "the rounds; use iterate_rounds, or write it before every rank calls restore_checkpoint"
            )
        elif entry in self._unseen_entries or entry[0] in self._redistributed_stacks:
            self.has_kept_repetition = True
        elif any(map(list_enclosing_loops, stack)):
            # A record that the rounds write too may belong to a first round that precedes the loop.
            self.entries = [entry for entry in self.entries if entry[1] != digest]

    def handle_communication(self, has_runtime_check: bool) -> None:
        if has_runtime_check and not self.may_know_round:
            self._candidates.clear()
        self.may_know_round = True

    def handle_restore(self) -> None:
        """A restore replaces the records that precede it, so they cannot repeat."""
        self._candidates.clear()
        self.may_know_round = True

    def handle_save(self, frames: list[FrameType], single_call_stack: list[Position]) -> None:
        """The functions of `single_call_stack` are called once in each attempt."""
        other_digests = {
            digest
            for stack, digest, may_know_round in self._candidates
            if not _runs_once_before(stack, frames, single_call_stack, may_know_round)
        }
        self.entries += [
            [format_stack(stack), digest]
            for stack, digest, _ in self._candidates
            if digest not in other_digests
        ]
        self._candidates.clear()
        self._is_classified = True


def _runs_once_before(
    stack: list[Position], save_frames: list[FrameType], single_call_stack: list[Position],
    may_know_round: bool,
) -> bool:
    """Whether the write at `stack` precedes the rounds whatever the restored round is."""
    save_stack = list_positions(save_frames)
    if not any(map(list_enclosing_loops, save_stack)):
        return False
    for depth, (write, save, single_call) in enumerate(zip(stack, save_stack, single_call_stack)):
        if not write.code == save.code == single_call.code:
            return False
        if set(list_enclosing_loops(write)) & set(list_enclosing_loops(save)):
            return False
        if write != save:
            stateful_names = list_stateful_names(save_frames[depth]) if may_know_round else set()
            if shares_variables_with_rounds(write, save, stateful_names):
                return False  # It may be the restored round's record, and equal the first one by chance.
            return all(list_condition_names(position) <= {"rank"} for position in stack[depth:])
        if write != single_call:
            return False
    return False
