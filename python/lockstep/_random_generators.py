"""Gives each task and rank its own random sequences."""
import gc
import random
import sys
from collections.abc import Iterable
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

MAXIMUM_SEARCH_DEPTH = 8


def is_generator(value: object) -> bool:
    """Whether `value` holds the state of a random sequence."""
    if isinstance(value, (random.Random, np.random.Generator, np.random.RandomState, np.random.BitGenerator)):
        return not isinstance(value, random.SystemRandom)
    return type(value) is getattr(sys.modules.get("torch"), "Generator", None)


def find_shared_generators(variables: Iterable[object]) -> list[Any]:
    """Return the generators that `variables` hold, except those of a collection of several generators.

    A function selects from such a collection by its record or rank, so those sequences differ already.
    """
    results: dict[int, dict[int, Any]] = {}
    excluded_ids = {id(getattr(random, "_inst")), id(np.random.mtrand._rand._bit_generator)}

    def search(value: Any, depth: int) -> dict[int, Any]:
        if is_generator(value):
            return {id(getattr(value, "_bit_generator", value)): value}
        is_opaque = not gc.is_tracked(value) or issubclass(type(value), (type, FunctionType, ModuleType))
        if is_opaque or depth == MAXIMUM_SEARCH_DEPTH or id(value) in results:
            return results.get(id(value), {})
        found = results[id(value)] = {}
        is_collection = isinstance(value, (list, tuple, dict))
        for child in gc.get_referents(value):
            has_attributes = (
                not is_collection and type(child) is dict and child is getattr(value, "__dict__", None)
            )
            for element in child.values() if has_attributes else [child]:
                generators = search(element, depth + 1)
                if is_collection and found and generators.keys() - found.keys():
                    excluded_ids.update(generators.keys() ^ found.keys())
                found.update(generators)
        return found

    generators = {key: found for value in variables for key, found in search(value, 0).items()}
    return [generator for key, generator in generators.items() if key not in excluded_ids]


def draw_seed(generator: Any) -> int:
    """Return a number that depends on the state of `generator`, and leave that state as it is."""
    if isinstance(generator, random.Random):
        return hash(generator.getstate()[1]) % 2**64
    source = getattr(generator, "_bit_generator", generator)
    if not isinstance(source, np.random.BitGenerator):
        return hash(tuple(generator.get_state().tolist())) % 2**64
    state = source.state
    seed = int.from_bytes(source.random_raw(2).tobytes(), "little")
    source.state = state
    return seed


def seed_generator(generator: Any, seed: int, sequence_key: tuple[int, ...]) -> None:
    sequence = np.random.SeedSequence(seed, spawn_key=sequence_key)
    source = getattr(generator, "_bit_generator", generator)
    if isinstance(generator, np.random.RandomState):
        generator.set_state(type(source)(sequence).state)  # It also discards a cached normal deviate.
    elif isinstance(source, np.random.BitGenerator):
        source.__setstate__(type(source)(sequence).__getstate__())  # In NumPy 2, it also affects `spawn`.
    else:
        set_seed = generator.seed if isinstance(generator, random.Random) else generator.manual_seed
        set_seed(int(sequence.generate_state(1, np.uint64)[0]))


def seed_global_generators(seed: int, sequence_key: tuple[int, ...]) -> None:
    generators = [getattr(random, "_inst"), np.random.mtrand._rand]
    if "torch" in sys.modules:
        generators.append(sys.modules["torch"].default_generator)
    for index, generator in enumerate(generators):
        seed_generator(generator, seed, (*sequence_key, index))
