"""The control-flow graph of a function's bytecode. Its nodes are instruction offsets."""
import dis
import zlib
from bisect import bisect_right
from collections.abc import Mapping
from functools import cache
from types import CodeType
from typing import NamedTuple

DELEGATION_OPERATIONS = ("SEND", "YIELD_FROM")
_EXIT_OPERATIONS = ("RETURN_VALUE", "RETURN_CONST", "RAISE_VARARGS", "RERAISE")
# SEND is listed so that `yield from` is one node instead of a loop.
_JUMP_OPERATIONS = ("JUMP_FORWARD", "JUMP_ABSOLUTE", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT", "SEND")


class Loop(NamedTuple):
    header: int
    body: set[int]  # Includes the header.


def find_reachable(edges: Mapping[int, set[int]], start: int, excluded: int | None = None) -> set[int]:
    """Return the nodes, including `start`, to which a path leads that does not contain `excluded`."""
    reached: set[int] = set()
    pending = [start]
    while pending:
        offset = pending.pop()
        if offset != excluded and offset not in reached:
            reached.add(offset)
            pending.extend(edges[offset])
    return reached


class ControlFlow:
    def __init__(self, code: CodeType) -> None:
        bytecode = dis.Bytecode(code)
        self.function_id = f"{code.co_name}:{zlib.crc32(code.co_code):x}"
        self.instructions = {instruction.offset: instruction for instruction in bytecode}
        self._offsets = list(self.instructions)
        self._operations = [instruction.opname for instruction in self.instructions.values()] + [""]
        self.normal_edges: dict[int, set[int]] = {offset: set() for offset in self._offsets}
        for offset, next_offset in zip(self._offsets, self._offsets[1:]):
            if self.instructions[offset].opname not in _EXIT_OPERATIONS + _JUMP_OPERATIONS:
                self.normal_edges[offset].add(next_offset)
        for offset, instruction in self.instructions.items():
            if instruction.opcode in dis.hasjrel + dis.hasjabs:
                self.normal_edges[offset].add(instruction.argval)
        self.all_edges = {offset: set(targets) for offset, targets in self.normal_edges.items()}
        for entry in getattr(bytecode, "exception_entries", ()):  # Python 3.10 has jumps to its handlers.
            for offset in self.all_edges.keys() & range(entry.start, entry.end):
                self.all_edges[offset].add(entry.target)
        self.loops = {loop.header: loop for loop in self._find_natural_loops()}

    def normalize_offset(self, last_offset: int) -> int:
        """Map a frame's f_lasti to one node for each call or yield, in every state of the interpreter."""
        index = bisect_right(self._offsets, last_offset) - 1
        if self._operations[index] == "RESUME" and index > 0:
            index -= 1
        if self._operations[index - 1] == "SEND":
            index -= 1
        elif self._operations[index] == "PRECALL" or self._operations[index + 1] == "YIELD_FROM":
            index += 1
        return self._offsets[index]

    def list_loops(self, offset: int) -> list[Loop]:
        """Return the loops that contain `offset`, innermost first."""
        return [loop for loop in self.loops.values() if offset in loop.body]

    def has_write(self, offsets: set[int], yields_output: bool) -> bool:
        return any(
            instruction.argval == "write_output"
            or (yields_output and instruction.opname in ("YIELD_VALUE", *DELEGATION_OPERATIONS))
            for instruction in map(self.instructions.__getitem__, offsets)
        )

    def is_for_header(self, offset: int) -> bool:
        return self.instructions[offset].opname == "FOR_ITER"

    def list_loop_variables(self, loop: Loop) -> list[str]:
        """Return the targets of a `for` loop, or all local variables that a `while` loop assigns."""
        names = []
        for offset in sorted(loop.body - {loop.header}):
            operation, argument = self.instructions[offset].opname, self.instructions[offset].argval
            if operation in ("STORE_FAST", "STORE_DEREF"):
                names.append(argument)
            elif operation.startswith("STORE_FAST_"):  # Two instructions in one, from Python 3.13 on.
                names.extend(argument[: operation.count("STORE")])
            is_target = operation.startswith(("STORE", "UNPACK", "EXTENDED_ARG")) and "LOAD" not in operation
            if self.is_for_header(loop.header) and not is_target:
                break
        return names

    def _find_natural_loops(self) -> list[Loop]:
        """Return the loops, smallest first."""
        predecessors: dict[int, set[int]] = {offset: set() for offset in self._offsets}
        for source in find_reachable(self.all_edges, 0):
            for target in self.all_edges[source]:
                predecessors[target].add(source)
        loops = []
        for header, sources in predecessors.items():
            bodies = [find_reachable(predecessors, source, header) for source in sources if source >= header]
            # A jump back from an exception handler is no loop: the entry reaches it without the target.
            if bodies := [body for body in bodies if 0 not in body]:
                body = {header}.union(*bodies)
                while self.instructions[header].opname == "EXTENDED_ARG":
                    (header,) = self.normal_edges[header]
                loops.append(Loop(header, body))
        return sorted(loops, key=lambda loop: len(loop.body))


@cache
def get_control_flow(code: CodeType) -> ControlFlow:
    return ControlFlow(code)
