"""Call stacks of a gang function, and the loops and conditions around their lines."""
import dis
import functools
import inspect
import sys
from collections import defaultdict
from collections.abc import Iterable
from types import CodeType, FrameType, GeneratorType, ModuleType
from typing import Any, NamedTuple

_SCALAR_TYPES = (type(None), bool, int, float, str, bytes)
_UNCONDITIONAL_TRANSFERS = ("JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_ABSOLUTE", "RETURN_", "RAISE_", "RERAISE")


class Position(NamedTuple):
    code: CodeType
    line: int


class Jump(NamedTuple):
    offset: int
    target_offset: int
    line: int


class Loop(NamedTuple):
    first_line: int
    last_line: int
    assigned_names: frozenset[str]


def list_user_frames(owner: FrameType | None, records: object = None) -> list[FrameType]:
    """Return the frames below `owner`, outermost first, and then those of the generator `records`."""
    frames: list[FrameType] = []
    frame = inspect.currentframe()
    while frame is not None and frame is not owner:
        if frame.f_globals.get("__package__") != __package__:
            frames.insert(0, frame)
        frame = frame.f_back
    while isinstance(records, GeneratorType) and records.gi_frame is not None:
        frames.append(records.gi_frame)
        records = records.gi_yieldfrom
    return frames


def may_hold_locals(code: CodeType) -> bool:
    """Before Python 3.13, reading `f_locals` changes the dictionary that `locals()` has returned."""
    return not {"locals", "vars", "exec"}.isdisjoint(code.co_names)


def read_variables(frame: FrameType) -> dict[str, Any]:
    """Not for a trace function, whose changes of `f_locals` Python applies to the frame."""
    snapshot = frame.f_locals
    variables = dict(snapshot)
    is_function = frame.f_code.co_flags & inspect.CO_OPTIMIZED
    if isinstance(snapshot, dict) and is_function and not may_hold_locals(frame.f_code):
        snapshot.clear()  # Before Python 3.13, the frame keeps this copy, and with it the user's arrays.
    return variables


def list_positions(frames: Iterable[FrameType]) -> list[Position]:
    return [Position(frame.f_code, frame.f_lineno) for frame in frames]


def format_function(code: CodeType) -> str:
    """Return a name that is equal in all attempts, whose file names may differ."""
    return f"{code.co_name}:{code.co_firstlineno}"


def format_stack(stack: list[Position]) -> str:
    return " ".join(f"{format_function(code)}:{line}" for code, line in stack)


@functools.lru_cache
def _list_instructions(code: CodeType) -> list[tuple[int, dis.Instruction]]:
    lines = {offset: line for start, end, line in code.co_lines() for offset in range(start, end, 2)}
    return [(lines.get(instruction.offset) or 0, instruction) for instruction in dis.get_instructions(code)]


def _list_jumps(code: CodeType) -> list[Jump]:
    return [
        Jump(instruction.offset, instruction.argval, line)
        for line, instruction in _list_instructions(code)
        if instruction.opcode in dis.hasjrel + dis.hasjabs
        and instruction.opname not in ("SEND", "JUMP_BACKWARD_NO_INTERRUPT")  # These implement `yield from`.
    ]


def _list_names(instruction: dis.Instruction) -> tuple[str, ...]:
    if instruction.opcode not in dis.haslocal + dis.hasfree + dis.hasname:
        return ()
    return instruction.argval if isinstance(instruction.argval, tuple) else (instruction.argval,)


@functools.lru_cache
def list_enclosing_loops(position: Position) -> list[Loop]:
    """Return the loops around `position`, innermost first."""
    jumps = _list_jumps(position.code)
    end_offsets = {jump.target_offset: jump.offset for jump in jumps if jump.target_offset <= jump.offset}
    loops = []
    for start, end in sorted(end_offsets.items(), reverse=True):
        body = [entry for entry in _list_instructions(position.code) if start <= entry[1].offset <= end]
        lines = {line for line, _ in body if line}
        if position.line in lines:
            stores = (_list_names(instruction) for _, instruction in body if "STORE" in instruction.opname)
            loops.append(Loop(min(lines), max(lines), frozenset().union(*stores)))
    return loops


def list_condition_names(position: Position) -> set[str]:
    """Return the variables and attributes that decide whether `position` runs. `a.b` counts as `b`."""
    instructions = _list_instructions(position.code)
    offsets = [instruction.offset for line, instruction in instructions if line == position.line]
    condition_lines = {
        jump.line
        for jump in _list_jumps(position.code)
        if any(jump.offset < offset < jump.target_offset for offset in offsets)
    }
    return {
        name
        for (line, instruction), (_, successor) in zip(instructions, instructions[1:])
        if line in condition_lines and "LOAD" in instruction.opname and successor.opname != "LOAD_ATTR"
        for name in _list_names(instruction)
    }


@functools.lru_cache
def list_following_lines(position: Position) -> set[int]:
    """Return the lines that can run from `position` on, before any loop starts its next iteration."""
    lines, target_offsets, is_reachable = set(), set(), False
    for line, instruction in _list_instructions(position.code):
        if is_reachable or line == position.line or instruction.offset in target_offsets:
            lines.add(line)
            if instruction.opcode in dis.hasjrel + dis.hasjabs:
                target_offsets.add(instruction.argval)
            is_reachable = not instruction.opname.startswith(_UNCONDITIONAL_TRANSFERS)
    return lines


def _is_stateless(value: object) -> bool:
    if isinstance(value, ModuleType):
        return value.__name__ in sys.stdlib_module_names or "-packages/" in str(vars(value).get("__file__"))
    if type(value) is tuple:
        return all(map(_is_stateless, value))
    return type(value) in _SCALAR_TYPES or type(value).__module__ == f"{__package__}.gang"


def list_stateful_names(frame: FrameType) -> set[str]:
    """Return the names that can lead to the state of the rounds."""
    variables = {**frame.f_globals, **({} if may_hold_locals(frame.f_code) else read_variables(frame))}
    instructions = (instruction for _, instruction in _list_instructions(frame.f_code))
    stores = (_list_names(instruction) for instruction in instructions if "STORE" in instruction.opname)
    return {name for name, value in variables.items() if not _is_stateless(value)}.union(*stores)


def shares_variables_with_rounds(position: Position, save: Position, stateful_names: set[str]) -> bool:
    """Whether the line reads a variable that `save` or its loops use, or one that is computed from those."""
    read_names: defaultdict[int, set[str]] = defaultdict(set)
    assigned_names: defaultdict[int, set[str]] = defaultdict(set)
    for line, instruction in _list_instructions(position.code):
        if instruction.opcode in dis.haslocal + dis.hasfree or instruction.opname.endswith("_GLOBAL"):
            names = assigned_names if "STORE" in instruction.opname else read_names
            names[line].update(_list_names(instruction))
    loops = list_enclosing_loops(save)
    loop_lines = [line for loop in loops for line in range(loop.first_line, loop.last_line + 1)]
    loop_names = {name for line in loop_lines for name in read_names[line] | assigned_names[line]}
    shared_names = loop_names & stateful_names.union(*assigned_names.values())
    shared_names |= read_names[save.line] & stateful_names
    for line in sorted(assigned_names):
        if read_names[line] & shared_names:
            shared_names |= assigned_names[line]
    return bool(read_names[position.line] & shared_names)
