"""A shuffle that is recomputed after an upgrade must partition its keys as the release did."""

import numpy as np
import pytest

from lockstep._keys import hash_key


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the release's hash depended on the unit")
def test_time_key_keeps_the_partition_of_release_9997787():
    key = np.datetime64("2027-01-01")
    assert hash_key(key) == hash(key)
