"""Positions in a gang function, and their order relative to a call of save_checkpoint.

The round loop is the innermost loop around that call. A header is a record that is written before the round
loop starts. A trailing record is written after the call, in the same iteration of an enclosing loop.
"""
import sys
from collections.abc import Iterable
from functools import lru_cache
from types import FrameType, GeneratorType
from typing import NamedTuple

import numpy as np

from ._control_flow import DELEGATION_OPERATIONS, ControlFlow, find_reachable, get_control_flow

CACHE_SIZE = 1024


class CallSite(NamedTuple):
    flow: ControlFlow
    offset: int


Position = tuple[CallSite, ...]  # The outermost frame comes first.
StoredPosition = tuple[tuple[str, int], ...]  # Function IDs and offsets, which are equal in all attempts.


class SavePosition(NamedTuple):
    sites: StoredPosition
    loops: tuple[tuple[int, int], ...]  # The frame depth and header of each enclosing loop, innermost first.


def list_user_frames(root_frame_id: int) -> list[FrameType]:
    """Return the running frames below the root frame that are not of this package, outermost first."""
    frames = []
    frame: FrameType | None = sys._getframe(1)
    while frame is not None and id(frame) != root_frame_id:
        if frame.f_globals.get("__package__") != __package__:
            frames.append(frame)
        frame = frame.f_back
    return frames[::-1]


def list_generator_frames(generator: object) -> list[FrameType]:
    """Return the frames of a suspended generator and of those to which it delegates."""
    frames = []
    while isinstance(generator, GeneratorType) and generator.gi_frame is not None:
        frames.append(generator.gi_frame)
        generator = generator.gi_yieldfrom
    return frames


def get_position(frames: list[FrameType]) -> Position:
    flows = [get_control_flow(frame.f_code) for frame in frames]
    return tuple(CallSite(flow, flow.normalize_offset(frame.f_lasti)) for flow, frame in zip(flows, frames))


def encode_position(position: Position) -> StoredPosition:
    return tuple((flow.function_id, offset) for flow, offset in position)


def _find_divergence(position: Position, other: StoredPosition) -> int | None:
    """Return the depth of the first frame that differs, if both positions are in one function there."""
    for depth, (site, other_site) in enumerate(zip(encode_position(position), other)):
        if site != other_site:
            return depth if site[0] == other_site[0] else None
    return None


@lru_cache(CACHE_SIZE)
def make_save_position(position: Position) -> SavePosition:
    loops = [
        (depth, loop.header)
        for depth, (flow, offset) in reversed(list(enumerate(position)))
        for loop in flow.list_loops(offset)
    ]
    return SavePosition(encode_position(position), tuple(loops))


def _has_loop(position: Position) -> bool:
    return any(flow.list_loops(offset) for flow, offset in position)


def _find_trailing_offsets(flow: ControlFlow, depth: int, save: SavePosition, loop_index: int) -> set[int]:
    """Return the instructions of the frame at `depth` that follow `save` in one iteration of its loop."""
    offset = save.sites[depth][1]
    offsets = find_reachable(flow.normal_edges, offset) - {offset}
    if not save.loops:  # These are the instructions that can run only after the call.
        return offsets - find_reachable(flow.all_edges, 0, offset) if depth == len(save.sites) - 1 else set()
    loop_depth, header = save.loops[loop_index]
    inner_depth, inner_header = save.loops[loop_index - 1] if loop_index > 0 else (len(save.sites), 0)
    if depth == loop_depth:
        offsets &= find_reachable(flow.normal_edges, offset, header) & flow.loops[header].body
    if depth == inner_depth:
        offsets -= flow.loops[inner_header].body
    return offsets if loop_depth <= depth <= inner_depth else set()


@lru_cache(CACHE_SIZE)
def is_header(position: Position, save: SavePosition, restore: StoredPosition) -> bool:
    depth = _find_divergence(position, save.sites)
    if depth is None or _has_loop(position[:depth]):
        return False
    # A function with neither the round loop nor the restore call may be one round, called by `map`.
    if not (save.loops or _find_divergence(position, restore) == depth):
        return False
    (flow, offset), save_offset = position[depth], save.sites[depth][1]
    can_precede = save_offset in find_reachable(flow.normal_edges, offset)
    return can_precede and offset not in find_reachable(flow.all_edges, save_offset)


@lru_cache(CACHE_SIZE)
def find_preceding_loop(position: Position, save: SavePosition) -> int | None:
    """Return the index of the outer loop of `save` in whose iterations `position` precedes the round loop."""
    depth = _find_divergence(position, save.sites)
    if depth is None:
        return None
    shared_loops = [loop for loop in make_save_position(position[: depth + 1]).loops if loop in save.loops]
    if not shared_loops or shared_loops[0] == save.loops[0]:
        return None
    (flow, offset), (loop_depth, header) = position[depth], shared_loops[0]
    later_offsets = find_reachable(flow.normal_edges, offset, header if depth == loop_depth else None)
    return save.loops.index(shared_loops[0]) if save.sites[depth][1] in later_offsets else None


@lru_cache(CACHE_SIZE)
def is_trailing(position: Position, save: SavePosition, loop_index: int) -> bool:
    depth = _find_divergence(position, save.sites)
    if depth is None:
        return False
    return position[depth].offset in _find_trailing_offsets(position[depth].flow, depth, save, loop_index)


@lru_cache(CACHE_SIZE)
def has_trailing_write(save: Position, loop_index: int, output_depths: frozenset[int]) -> bool:
    """Return whether the functions of `save` contain a trailing yield or write_output, executed or not.

    `output_depths` has the depths of the generators that write_output is consuming.
    """
    yields_output = False
    for depth, (flow, offset) in enumerate(save):
        yields_output = yields_output or depth in output_depths
        offsets = _find_trailing_offsets(flow, depth, make_save_position(save), loop_index)
        if flow.has_write(offsets, yields_output):
            return True
        if flow.is_for_header(offset) and offset in flow.loops:
            yields_output = flow.has_write(flow.loops[offset].body, yields_output)
        elif flow.instructions[offset].opname not in DELEGATION_OPERATIONS:
            yields_output = False
    return False


@lru_cache(CACHE_SIZE)
def is_reachable(position: Position, save: SavePosition) -> bool:
    depth = _find_divergence(position, save.sites)
    if depth is None:
        return False
    return position[depth].offset in find_reachable(position[depth].flow.normal_edges, save.sites[depth][1])


def is_in_loop(position: SavePosition, save: SavePosition, loop_index: int) -> bool:
    depth = save.loops[loop_index][0]
    return save.loops[loop_index] in position.loops and position.sites[:depth] == save.sites[:depth]


def read_integers(frame: FrameType, names: Iterable[str]) -> dict[str, int]:
    values = frame.f_locals
    return {name: int(values[name]) for name in names if isinstance(values.get(name), (int, np.integer))}


def read_loop_counters(frame: FrameType, header: int, round_number: int | None) -> dict[str, int]:
    """Return the variables that identify the current iteration of the loop at `header`."""
    flow = get_control_flow(frame.f_code)
    counters = read_integers(frame, flow.list_loop_variables(flow.loops[header]))
    if flow.is_for_header(header):
        return counters
    return {name: value for name, value in counters.items() if value == round_number}
