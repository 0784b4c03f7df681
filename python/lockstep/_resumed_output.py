"""Keeps a resumed rank from repeating its headers or losing trailing records (docs/python.md)."""
import json
from collections.abc import Callable, Iterable, Iterator
from types import FrameType, GeneratorType
from typing import Any, NamedTuple
from weakref import WeakSet

from . import _code_position as positions
from . import _native
from ._code_position import Position, SavePosition, StoredPosition
from ._first_records import MAXIMUM_RECORD_COUNT, MAXIMUM_SIZE_BYTES, FirstRecords, compute_record_digest
from .errors import InvalidArgumentError

UNKNOWN_HEADER_MESSAGE = (
    "the code at {location} precedes the restored checkpoint, and writes a record that is not among the "
    f"rank's first {MAXIMUM_RECORD_COUNT} records (at most {MAXIMUM_SIZE_BYTES >> 20} MiB) in that "
    "checkpoint; write it before this rank calls restore_checkpoint, or only if the restored round is 0"
)
UNRESTORED_HEADER_MESSAGE = (
    "the code at {location} repeats records of the restored checkpoint; call restore_checkpoint in rank 0 "
    "too, or write them only if the restored round is 0"
)
REPEATED_ITERATION_MESSAGE = (
    "the code at {location} precedes the restored checkpoint in one iteration of an outer loop, and repeats "
    "its records; write them only if the restored round precedes that iteration"
)
TRAILING_RECORD_MESSAGE = (
    "the code after the save_checkpoint at {location} writes records in the same round, which the restored "
    "checkpoint lacks and this attempt may have skipped; write a round's records before its save_checkpoint"
)
MISSING_RESTORE_MESSAGE = (
    "rank 0 called restore_checkpoint in the attempt that saved the checkpoint, but not in this attempt, so "
    "the output may lack records; call restore_checkpoint in every attempt"
)


class Annotation(NamedTuple):
    """What a checkpoint stores about one rank. docs/formats/checkpoint.md describes the fields."""

    position: SavePosition
    location: str
    loop_counters: list[dict[str, int]]
    trailing_loops: list[int]
    digests: list[str]
    has_restored: bool
    rank_count: int
    error: str


def decode_annotation(content: str) -> Annotation | None:
    if not content:
        return None
    fields = json.loads(content)
    sites, loops = (tuple((first, second) for first, second in pairs) for pairs in fields.pop("position"))
    return Annotation(SavePosition(sites, loops), **fields)


def is_saved_iteration(saved: Annotation, loop_index: int, frames: list[FrameType]) -> bool:
    """Return whether the counters show that `frames` are in the iteration that saved the checkpoint."""
    loops = list(zip(saved.position.loops, saved.loop_counters))[loop_index:]
    if not loops or not saved.loop_counters[loop_index]:
        return False
    return all(positions.read_integers(frames[depth], counters) == counters for (depth, _), counters in loops)


def format_location(frames: list[FrameType]) -> str:
    return f"{frames[-1].f_code.co_filename}:{frames[-1].f_lineno}" if frames else ""


class ResumedOutput:
    """Compares the position of each record with that of the restored checkpoint's save_checkpoint call."""

    def __init__(self, context: _native.Gang, root_frame: FrameType) -> None:
        """`root_frame` is the caller of the gang function."""
        self._root_frame_id = id(root_frame)  # A reference would form a cycle through the Gang.
        self._rank, self._rank_count = context.communicator.rank, context.communicator.rank_count
        context.set_annotation("")
        rank_content, root_content, self._has_checkpoint_output = context.read_annotations()
        self._saved, root = decode_annotation(rank_content), decode_annotation(root_content)
        if self._saved is None and root is not None and root.rank_count != self._rank_count:
            self._saved = root._replace(digests=[])  # This rank has input that other ranks had.
        self._has_root_annotation = root is not None
        self._is_root_restoring = root is not None and root.has_restored
        self._restore_position: StoredPosition | None = None
        self._has_saved = False
        self._write_positions: set[Position] = set()
        self._output_generators: WeakSet[Any] = WeakSet()
        self._header_error = ""
        # For each loop index, whether this attempt was first seen in the iteration of the checkpoint.
        self._continues_iteration: dict[int, bool] = {}
        self.first_records = FirstRecords()

    def handle_restore(self) -> None:
        """The first restore call replaces the records that the rank has written."""
        if self._restore_position is None and not self._has_saved:
            frames = positions.list_user_frames(self._root_frame_id)
            self._restore_position = positions.encode_position(positions.get_position(frames))
            self._header_error = ""
            self.first_records = FirstRecords()

    def filter_records(self, records: Iterable[Any], is_raw: bool) -> Iterable[Any]:
        """Return `records` without the headers that the restored checkpoint contains."""
        frames = positions.list_user_frames(self._root_frame_id)
        self._write_positions.add(positions.get_position(frames))
        if isinstance(records, GeneratorType):
            self._output_generators.add(records)
        if self._saved is None or self._has_saved:
            return records
        return self._iterate_new_records(self._saved, frames, records, is_raw)

    def make_annotation(self, round_number: int | None) -> str:
        """Describe the caller's position, or raise if the checkpoint of `round_number` would be wrong.

        `round_number` is None for the checkpoints that other ranks may save while this rank is idle.
        """
        frames = positions.list_user_frames(self._root_frame_id)
        position = positions.get_position(frames)
        save = positions.make_save_position(position)
        if self._saved is not None and not self._has_saved:
            self._observe_save(self._saved, save, frames)
        if round_number is not None:
            self._check_output(self._is_resuming)
            self._has_saved = True
        output_frames = [generator.gi_frame for generator in self._output_generators]
        depths = frozenset(depth for depth, frame in enumerate(frames) if frame in output_frames)
        trailing_loops = [
            index
            for index in range(max(1, len(save.loops)))
            if positions.has_trailing_write(position, index, depths) or self._has_trailing_call(save, index)
        ]
        has_records = self._saved or self.first_records.content_count
        if not (self._rank == 0 or has_records or trailing_loops):
            return ""
        # Before Python 3.13, reading a frame's variables keeps their values alive until the next read.
        needs_counters = trailing_loops or (has_records and len(save.loops) > 1)
        annotation = Annotation(
            position=save,
            location=format_location(frames),
            loop_counters=[
                positions.read_loop_counters(frames[depth], header, round_number if index == 0 else None)
                for index, (depth, header) in enumerate(save.loops if needs_counters else ())
            ],
            trailing_loops=trailing_loops,
            digests=self._list_digests(),
            has_restored=self._restore_position is not None,
            rank_count=self._rank_count,
            error=self._find_error(),
        )
        return json.dumps(annotation._asdict())

    def check_final_output(self, allreduce: Callable[[int], Any]) -> None:
        """Collective if rank 0 did not restore, because any other rank may then have resumed the gang."""
        is_resuming = self._is_resuming
        if self._has_root_annotation and not self._is_root_restoring:
            is_resuming = bool(allreduce(int(is_resuming)))
        self._check_output(is_resuming)

    @property
    def _is_resuming(self) -> bool:
        return self._restore_position is not None or self._is_root_restoring

    def _iterate_new_records(
        self, saved: Annotation, caller_frames: list[FrameType], records: Iterable[Any], is_raw: bool
    ) -> Iterator[Any]:
        for record in records:
            if self._has_saved:
                yield record
                continue
            frames = caller_frames + positions.list_generator_frames(records)
            position = positions.get_position(frames)
            if positions.is_header(position, saved.position, self._restore_position or ()):
                if self._is_resuming and not self._header_error:
                    if saved.digests and compute_record_digest(record, is_raw) in saved.digests:
                        continue
                message = UNKNOWN_HEADER_MESSAGE if self._is_resuming else UNRESTORED_HEADER_MESSAGE
                self._header_error = self._header_error or message.format(location=format_location(frames))
            else:
                self._observe_record(saved, position, frames)
            yield record

    def _observe_record(self, saved: Annotation, position: Position, frames: list[FrameType]) -> None:
        index = positions.find_preceding_loop(position, saved.position)
        if index is not None and is_saved_iteration(saved, index, frames):
            self._header_error = REPEATED_ITERATION_MESSAGE.format(location=format_location(frames))
        if not saved.position.loops and not positions.is_reachable(position, saved.position):
            self._continues_iteration[0] = True  # The retry writes its records in a branch of its own.
        for index in saved.trailing_loops - self._continues_iteration.keys():
            if positions.is_trailing(position, saved.position, index):
                self._continues_iteration[index] = is_saved_iteration(saved, index, frames)

    def _observe_save(self, saved: Annotation, save: SavePosition, frames: list[FrameType]) -> None:
        for index in saved.trailing_loops:
            if index == 0 and save == saved.position:
                self._continues_iteration.setdefault(0, not save.loops)
            elif saved.position.loops and positions.is_in_loop(save, saved.position, index):
                self._continues_iteration.setdefault(index, is_saved_iteration(saved, index, frames))

    def _list_digests(self) -> list[str]:
        restored_digests = self._saved.digests if self._saved else []
        return (restored_digests + self.first_records.compute_digests())[:MAXIMUM_RECORD_COUNT]

    def _has_trailing_call(self, save: SavePosition, loop_index: int) -> bool:
        return any(positions.is_trailing(position, save, loop_index) for position in self._write_positions)

    def _find_error(self) -> str:
        """Return why the output is wrong if the gang has resumed, or an empty string."""
        saved = self._saved
        if saved is None:
            return ""
        # An outer loop without counters is assumed to continue its iteration.
        indices = [index for index in saved.trailing_loops if index == 0 or saved.loop_counters[index]]
        if self._has_trailing_call(saved.position, 0):
            indices.append(0)
        if not all(map(self._continues_iteration.get, indices)):
            return TRAILING_RECORD_MESSAGE.format(location=saved.location)
        return saved.error or self._header_error

    def _check_output(self, is_resuming: bool) -> None:
        is_restore_missing = self._rank == 0 and self._is_root_restoring and self._restore_position is None
        if is_restore_missing and self._has_checkpoint_output:
            raise InvalidArgumentError(MISSING_RESTORE_MESSAGE)
        if is_resuming and (error := self._find_error()):
            raise InvalidArgumentError(error)
