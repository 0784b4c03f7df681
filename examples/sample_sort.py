"""A distributed sort: the ranks agree on splitters, and exchange their keys with one all-to-all."""
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

import lockstep

Keys = NDArray[np.float64]

RANK_COUNT = 10
SAMPLES_PER_RANK = 64


def generate_keys(seed: int) -> Keys:
    return np.random.default_rng(seed).lognormal(size=100_000)


def sort_keys(gang: lockstep.Gang, batches: Iterator[Keys]) -> Iterator[Keys]:
    keys = np.sort(np.concatenate(list(batches)))
    samples = np.sort(gang.allgather(np.quantile(keys, np.linspace(0, 1, SAMPLES_PER_RANK))), axis=None)
    bounds = np.searchsorted(keys, samples[SAMPLES_PER_RANK::SAMPLES_PER_RANK])
    send_counts = np.diff(bounds, prepend=0, append=len(keys))
    yield np.sort(gang.all_to_all_v(keys, send_counts, gang.all_to_all(send_counts)))


if __name__ == "__main__":
    with lockstep.connect() as client:
        batches = client.parallelize(range(RANK_COUNT), RANK_COUNT).map(generate_keys)
        partitions = batches.map_gang(sort_keys, RANK_COUNT).collect()
    expected = np.sort([generate_keys(seed) for seed in range(RANK_COUNT)], axis=None)
    np.testing.assert_array_equal(np.concatenate(partitions), expected)
    print("keys per rank:", [len(partition) for partition in partitions])
