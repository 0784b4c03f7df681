"""Finds the records that every attempt of a rank writes once before its rounds."""
import hashlib

from ._code_position import (
    Position, format_stack, list_condition_names, list_enclosing_loops, shares_variables_with_loops,
)
from .errors import InvalidArgumentError


class HeaderFilter:
    """`entries` has the call stack and the digest of each record of the header."""

    def __init__(self, restored_entries: list[list[str]] | None) -> None:
        self.entries = restored_entries or []
        self._is_classified = restored_entries is not None
        self._unseen_entries = self.entries.copy()
        self._dropped_digests: set[str] = set()
        self._candidates: list[tuple[list[Position], str]] = []

    @property
    def is_active(self) -> bool:
        return bool(self.entries) or not self._is_classified

    def accept_record(self, stack: list[Position], content: bytes, is_output_restored: bool) -> bool:
        """Return False if the restored output already has this record."""
        digest = hashlib.sha256(content).hexdigest()[:16]
        if not self._is_classified:
            self._candidates.append((stack, digest))
        elif (entry := [format_stack(stack), digest]) in self._unseen_entries:
            self._unseen_entries.remove(entry)
            if is_output_restored:
                self._dropped_digests.add(digest)
                return False
        elif any(map(list_enclosing_loops, stack)):
            self._exclude_digest(digest)
        return True

    def handle_restore(self) -> None:
        """A restore replaces the records that precede it, so they cannot repeat."""
        self._candidates.clear()
        self._dropped_digests.clear()

    def handle_save(self, save_stack: list[Position], single_call_stack: list[Position]) -> None:
        """The functions of `single_call_stack` are called once in each attempt."""
        is_header = [_runs_once_before(stack, save_stack, single_call_stack) for stack, _ in self._candidates]
        other_digests = {digest for (_, digest), flag in zip(self._candidates, is_header) if not flag}
        self.entries += [
            [format_stack(stack), digest] for stack, digest in self._candidates if digest not in other_digests
        ]
        self._candidates.clear()
        self._is_classified = True

    def _exclude_digest(self, digest: str) -> None:
        """A record that the rounds write too may belong to a first round that precedes the loop."""
        if digest in self._dropped_digests:
            raise InvalidArgumentError(
                "cannot resume from the checkpoint: a record before the loop equals one inside it, so it may "
                "be a header or a round's record; write a header before restore_checkpoint, and each round's "
                "records inside the loop"
            )
        self.entries = [entry for entry in self.entries if entry[1] != digest]


def _runs_once_before(
    stack: list[Position], save_stack: list[Position], single_call_stack: list[Position]
) -> bool:
    """Whether the write at `stack` precedes the rounds whatever the restored round is."""
    if not any(map(list_enclosing_loops, save_stack)):
        return False
    for depth, (write, save, single_call) in enumerate(zip(stack, save_stack, single_call_stack)):
        if not write.code == save.code == single_call.code:
            return False
        if set(list_enclosing_loops(write)) & set(list_enclosing_loops(save)):
            return False
        if write != save:
            if shares_variables_with_loops(write, list_enclosing_loops(save)):
                return False  # It may be the restored round's record, and equal the first one by chance.
            return all(list_condition_names(position) <= {"rank"} for position in stack[depth:])
        if write != single_call:
            return False
    return False
