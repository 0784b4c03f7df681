"""The operator graph behind datasets, and its division into stages."""
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any

from . import _native
from ._serialization import deserialize_records, serialize_records, serialize_value

# Receives the stage's context and one iterator for each parent. It returns None if it writes a shuffle.
OperatorFunction = Callable[..., Iterable[Any] | None]


@dataclass(frozen=True, eq=False)
class Source:
    """Records that exist before the job runs."""

    location: _native.SavedDataset | _native.StreamSource | _native.UploadedDataset
    is_raw: bool = False
    record_classes: Sequence[type] | None = None  # The script's classes among the records, if they are known.


@dataclass(frozen=True, eq=False)
class Operator:
    name: str
    function: OperatorFunction
    parents: Sequence["Operator | Source"]
    broadcast_parents: Sequence["Operator | Source"] = ()
    output_partition_count: int = 0
    rank_count: int = 0
    reserves_slots: bool = False
    minimum_rank_count: int = 0
    replaces_stragglers: bool = False
    is_batched: bool = False
    defers_slots: bool = False
    producer_slot_count: int = 1
    rank_resources: _native.RankResources | None = None
    is_raw: bool = False  # The records are bytes, and are stored as they are.
    command: Sequence[str] = ()  # A program that runs instead of `function`.


Node = Operator | Source


@dataclass
class StageCode:
    """What a worker needs to run one stage."""

    raw_inputs: list[bool]
    functions: list[OperatorFunction] = field(default_factory=list)
    has_raw_output: bool = False

    def run(self, context: _native.StageContext) -> None:
        readers = map(context.open_input, range(len(self.raw_inputs)))
        iterators = [
            reader if is_raw else deserialize_records(reader)
            for reader, is_raw in zip(readers, self.raw_inputs)
        ]
        for function in self.functions:
            records = function(context, *iterators)
            iterators = [iter(() if records is None else records)]
        output = iterators[0]
        if not self.has_raw_output and isinstance(context, _native.Gang):
            # A checkpoint would omit the records of an unfinished batch.
            output = (serialize_value([record]) for record in output)
        elif not self.has_raw_output:
            output = serialize_records(output)
        for record in output:
            context.write_record(record, None)


@dataclass
class PlannedStage:
    inputs: list[_native.Input]
    code: StageCode
    operators: list[Operator] = field(default_factory=list)


class Plan:
    """Stages in topological order. Each operator runs once, and chains of task operators share a stage."""

    def __init__(self, outputs: Sequence[Operator]) -> None:
        self.stages: list[PlannedStage] = []
        self._stage_indices: dict[Operator, int] = {}
        self._consumer_counts: Counter[Node] = Counter()
        for output in outputs:
            self._count_consumer(output)
        self.output_stage_indices = [self._add_operator(output) for output in outputs]

    def list_sources(self) -> list[Source]:
        return [node for node in self._consumer_counts if isinstance(node, Source)]

    def _count_consumer(self, node: Node) -> None:
        self._consumer_counts[node] += 1
        if isinstance(node, Operator) and self._consumer_counts[node] == 1:
            for parent in (*node.parents, *node.broadcast_parents):
                self._count_consumer(parent)

    def _find_fusable_parent(self, operator: Operator) -> Operator | None:
        if operator.rank_count or operator.broadcast_parents or len(operator.parents) != 1:
            return None
        parent = operator.parents[0]
        if isinstance(parent, Source) or parent.rank_count or parent.output_partition_count:
            return None
        return parent if self._consumer_counts[parent] == 1 else None

    def _add_stage(self, operator: Operator) -> int:
        parents = (*operator.parents, *operator.broadcast_parents)
        inputs = [
            _native.Input(
                parent.location if isinstance(parent, Source) else self._add_operator(parent),
                index >= len(operator.parents),
                operator.is_batched,
            )
            for index, parent in enumerate(parents)
        ]
        self.stages.append(PlannedStage(inputs, StageCode([parent.is_raw for parent in parents])))
        return len(self.stages) - 1

    def _add_operator(self, operator: Operator) -> int:
        if operator not in self._stage_indices:
            parent = self._find_fusable_parent(operator)
            stage_index = self._add_operator(parent) if parent else self._add_stage(operator)
            stage = self.stages[stage_index]
            stage.operators.append(operator)
            stage.code.functions.append(operator.function)
            stage.code.has_raw_output = operator.is_raw
            self._stage_indices[operator] = stage_index
        return self._stage_indices[operator]
