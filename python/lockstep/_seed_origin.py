"""Tells a seed that NumPy drew from one that the user fixed. NumPy stores both as a plain integer."""
import gc
import secrets
from typing import Any

import numpy as np

TAG_BIT_COUNT = 32
MAXIMUM_KEY_COUNT = 1000  # A Mersenne Twister replaces its key after 624 draws.
# The low bits of every seed that NumPy draws in this process. In another process, that seed counts as fixed.
_PROCESS_TAG = secrets.randbits(TAG_BIT_COUNT)
# These sequences precede this module's import, so only the size of their seeds indicates the origin.
_EARLIER_SEEDS = {
    value.entropy
    for value in gc.get_objects()
    if type(value) is np.random.SeedSequence and isinstance(value.entropy, int)
}


def _draw_tagged_seed(bit_count: int) -> int:
    return secrets.randbits(bit_count - TAG_BIT_COUNT) << TAG_BIT_COUNT | _PROCESS_TAG


def _identify_stream(source: Any) -> Any:
    """Return the part of a bit generator's state that draws leave unchanged, or else all of it."""
    state = source.state["state"]
    return state.get("inc", state.get("key", state.get("state")))


def _follows_from_seed(source: Any, sequence: Any) -> bool:
    stream, reference = _identify_stream(source), type(source)(sequence)
    for _ in range(MAXIMUM_KEY_COUNT if isinstance(source, np.random.MT19937) else 1):
        if np.array_equal(stream, _identify_stream(reference)):
            return True
        reference.random_raw(np.size(stream))
    return False


def is_unseeded(generator: Any) -> bool:
    """Whether NumPy took the seed of `generator` from the operating system."""
    source = getattr(generator, "_bit_generator", generator)
    sequence = getattr(source, "_seed_seq", None)
    seed = getattr(sequence, "entropy", None)
    if not isinstance(seed, int) or seed.bit_length() <= 64:
        return False
    if seed % 2**TAG_BIT_COUNT != _PROCESS_TAG and seed not in _EARLIER_SEEDS:
        return False
    # NumPy also draws a seed for a copied or jumped generator, and then replaces its state.
    return not type(source).__module__.startswith("numpy.") or _follows_from_seed(source, sequence)


setattr(np.random.bit_generator, "randbits", _draw_tagged_seed)
