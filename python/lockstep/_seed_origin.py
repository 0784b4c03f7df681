"""Tells a seed that NumPy drew from one that the user fixed. NumPy stores both as a plain integer."""
import gc
import secrets
from typing import Any

import numpy as np

TAG_BIT_COUNT = 32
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


def is_unseeded(generator: Any) -> bool:
    """Whether NumPy took the seed of `generator` from the operating system."""
    sequence = getattr(getattr(generator, "_bit_generator", generator), "_seed_seq", None)
    seed = getattr(sequence, "entropy", None)
    if not isinstance(seed, int) or seed.bit_length() <= 64:
        return False
    return seed % 2**TAG_BIT_COUNT == _PROCESS_TAG or seed in _EARLIER_SEEDS


setattr(np.random.bit_generator, "randbits", _draw_tagged_seed)
