"""k-means clustering as a gang stage that resumes from its last checkpoint after a failure."""
from collections.abc import Iterator
from types import SimpleNamespace

import numpy as np
from numpy.typing import NDArray

import lockstep

Points = NDArray[np.float64]

TRUE_CENTERS = np.array([[0.0, 0.0], [6.0, 1.0], [2.0, 7.0]])
ROUND_COUNT = 30


def generate_points(seed: int) -> Points:
    random = np.random.default_rng(seed)
    centers: Points = TRUE_CENTERS[random.integers(len(TRUE_CENTERS), size=5000)]
    return np.asarray(random.normal(centers))


def fit_centers(gang: lockstep.Gang, batches: Iterator[Points]) -> Iterator[Points]:
    points = np.concatenate(list(batches))
    state = SimpleNamespace(centers=np.array([[1.0, 1.0], [3.0, 2.0], [2.0, 3.0]]))
    for _ in gang.iterate_rounds(ROUND_COUNT, state, checkpoint_interval=5):
        distances = np.linalg.norm(points[:, np.newaxis] - state.centers, axis=2)
        membership = np.eye(len(state.centers))[distances.argmin(axis=1)].T
        point_counts = gang.allreduce(membership.sum(axis=1, keepdims=True))
        state.centers = gang.allreduce(membership @ points) / point_counts
    if gang.rank == 0:
        yield state.centers


if __name__ == "__main__":
    with lockstep.connect() as client:
        batches = client.parallelize(range(12), partition_count=12).map(generate_points)
        [centers] = batches.map_gang(fit_centers, rank_count=6).collect()
    np.testing.assert_allclose(centers, TRUE_CENTERS, atol=0.05)
    print(f"centers:\n{centers.round(2)}")
