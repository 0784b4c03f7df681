"""Sends a job's functions and classes to the workers, where each task gets a new copy of them."""
import gc
import io
import pickle
import secrets
import sys
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache, partial
from itertools import filterfalse
from types import FunctionType
from typing import Any

from . import _classes, _native
from ._local_modules import list_module_variables
from ._namespaces import clear_job_globals, share_globals
from ._pickler import Pickler, Reduction
from ._plan import StageCode
from ._random_generators import (
    draw_seed,
    find_shared_generators,
    is_generator,
    seed_generator,
    seed_global_generators,
)
from ._record_pickler import clear_definitions
from ._seed_origin import is_unseeded


@dataclass
class CodeIndex:
    """Follows pickled code, and refers to its objects."""

    seed: int = field(default_factory=lambda: secrets.randbits(128))  # Of the tasks' global generators.
    unseeded_generators: list[Any] = field(default_factory=list)
    # Ranks keep these as they are, because a fixed seed is the usual way to give them equal numbers.
    seeded_generators: list[Any] = field(default_factory=list)
    classes: dict[_classes.ClassIdentity, type] = field(default_factory=dict)
    # The classes that only the input may use: each is pickled by itself, or has the text of that error.
    input_classes: dict[_classes.ClassIdentity, bytes | str] = field(default_factory=dict)


class _CodePickler(Pickler):
    def __init__(self) -> None:
        self._content = io.BytesIO()
        super().__init__(self._content)
        self.index = CodeIndex()
        self._variables: list[object] = []
        self._has_generator = False

    def reduce_class(self, value: type, reduction: Reduction) -> Reduction:
        factory, arguments, state, _, _, set_state = reduction
        reference = _classes.register_class(value)
        self.index.classes[reference[:3]] = value
        if _classes.find_top_level_class(*reference[:2]) is value:
            self.index.classes[(*reference[:2], b"")] = value
        self._variables += state[0].values()
        arguments = (id(value), reference, factory, *arguments)
        return _classes.define_job_class, arguments, (set_state, state), None, None, _classes.complete_class

    def reduce_function(self, value: FunctionType, reduction: Reduction) -> Reduction:
        attributes, slots = reduction[2]
        for variables in (attributes, slots["__globals__"], value.__kwdefaults__ or {}):
            self._variables += variables.values()
        self._variables += [*(value.__defaults__ or ()), *(value.__closure__ or ())]
        return share_globals(value, reduction, is_job_code=True)

    def reduce_instance(self, value: object) -> Any:
        if is_generator(value):
            self._has_generator = True
            if is_unseeded(value):
                self.index.unseeded_generators.append(value)
        return NotImplemented

    def append_index(self) -> bytes:
        """Return everything that was pickled."""
        if self._has_generator:
            self.index.seeded_generators = list(
                filterfalse(is_unseeded, find_shared_generators(self._variables))
            )
        self.dump(self.index)
        return self._content.getvalue()


def list_script_classes() -> list[type]:
    classes: list[type] = []
    owners: list[object] = [sys.modules["__main__"]]
    for owner in owners:
        for value in list(vars(owner).values()):
            if issubclass(type(value), type) and value.__module__ == "__main__" and value not in classes:
                classes.append(value)
                owners.append(value)
    return classes


def serialize_stages(stages: list[StageCode], input_classes: Iterable[type]) -> bytes:
    pickler = _CodePickler()
    pickler.dump(stages)
    for value in input_classes:
        if value not in pickler.index.classes.values():
            pickler.index.input_classes.update(_serialize_input_class(value))
    return pickler.append_index()


def _serialize_input_class(value: type) -> dict[_classes.ClassIdentity, bytes | str]:
    pickler = _CodePickler()
    try:
        pickler.dump(value)
    except Exception as error:  # It matters only if the input has an instance.
        message = f"the class {value.__qualname__} of the input records cannot be pickled: {error}"
        return {(value.__module__, value.__qualname__, b""): message}
    content = pickler.append_index()
    return {identity: content for identity, found in pickler.index.classes.items() if found is value}


class JobCode:
    """The result of serialize_stages, in a worker's process."""

    def __init__(self, content: bytes) -> None:
        self._content = content
        self._sequence_key = (0, 0)  # The stage index, and the task index or rank.
        self._is_rank = False
        self._pending_indexes: list[CodeIndex] = []  # Their generators still have the script's state.
        self._used_input_classes: dict[bytes, None] = {}
        self._unused_stages, index = self._load_code(content)
        self._seed = index.seed
        self._module_seeds = [
            (found, draw_seed(found)) for found in find_shared_generators(list_module_variables())
        ]

    def run_stage(self, context: _native.Task | _native.Gang) -> None:
        """Run the stage with a copy of its functions that no earlier call has changed."""
        stages, self._unused_stages = self._unused_stages or self._reload_stages(), None
        stage_index = int(context.parameters)
        process_index = context.task_index if isinstance(context, _native.Task) else context.communicator.rank
        self._sequence_key = (stage_index, process_index)
        self._is_rank = isinstance(context, _native.Gang)
        self._seed_generators()
        for generator, seed in self._module_seeds:
            if is_unseeded(generator) or not self._is_rank:
                seed_generator(generator, seed, self._sequence_key)
        if isinstance(context, _native.Task):
            seed_global_generators(self._seed, self._sequence_key)
        stages[stage_index].run(context)

    def _reload_stages(self) -> Any:
        clear_job_globals()
        clear_definitions()
        _classes.clear_classes()
        gc.collect()  # The previous copy's functions and globals form cycles.
        stages, _ = self._load_code(self._content)
        for content in self._used_input_classes:
            self._load_code(content)
        return stages

    def _load_code(self, content: bytes) -> tuple[Any, CodeIndex]:
        unpickler = pickle.Unpickler(io.BytesIO(content))
        code, index = unpickler.load(), CodeIndex()
        with suppress(EOFError):  # The stored job of an earlier release has no index.
            index = unpickler.load()
        self._pending_indexes.append(index)
        load_class = cache(self._load_input_class)
        for identity in index.classes:
            _classes.job_class_loaders.setdefault(identity, partial(index.classes.__getitem__, identity))
        for identity, class_content in index.input_classes.items():
            _classes.job_class_loaders.setdefault(identity, partial(load_class, class_content))
        return code, index

    def _load_input_class(self, content: bytes | str) -> Any:
        if isinstance(content, str):
            raise TypeError(content)
        self._used_input_classes[content] = None
        loaded, _ = self._load_code(content)
        self._seed_generators()
        return loaded

    def _seed_generators(self) -> None:
        """The job's first task continues the script's sequences, as a call in the script would."""
        for index in self._pending_indexes if any(self._sequence_key) else ():
            for generator in index.unseeded_generators + ([] if self._is_rank else index.seeded_generators):
                seed_generator(generator, draw_seed(generator), self._sequence_key)
        self._pending_indexes.clear()
