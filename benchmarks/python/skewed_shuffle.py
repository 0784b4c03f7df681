#!/usr/bin/python3
"""Times a count by Zipf-distributed key in Lockstep, PySpark and Dask, alternately and on the same cores.

Each run is a new process that starts its engine, warms it up with a small job, and times one job.
"""
import argparse
import operator
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import repeat
from typing import Any

import numpy as np
from numpy.typing import NDArray

Part = tuple[int, int]  # A seed and a record count.
CountFunction = Callable[[list[Part]], Any]

CORE_COUNT = len(os.sched_getaffinity(0))


def generate_keys(part: Part) -> NDArray[np.int64]:
    return np.random.default_rng(part[0]).zipf(1.2, part[1]) % 10**9


def generate_pairs(part: Part) -> Iterator[tuple[int, int]]:
    return zip(generate_keys(part).tolist(), repeat(1))


def hash_count(pair: tuple[int, int]) -> int:
    return (pair[0] + 1) * pair[1] ** 2 % 1_000_003


@contextmanager
def start_lockstep() -> Iterator[CountFunction]:
    import lockstep

    with lockstep.connect() as client:
        yield lambda parts: (
            client.parallelize(parts, len(parts))
            .flat_map(generate_pairs)
            .reduce_by_key(operator.add)
            .map(hash_count)
            .reduce(operator.add)
        )


@contextmanager
def start_pyspark() -> Iterator[CountFunction]:
    import pyspark

    configuration = pyspark.SparkConf().set("spark.driver.memory", "8g").set("spark.ui.enabled", "false")
    with pyspark.SparkContext(f"local[{CORE_COUNT}]", "shuffle", conf=configuration) as context:
        yield lambda parts: (
            context.parallelize(parts, len(parts))
            .flatMap(generate_pairs)
            .reduceByKey(operator.add)
            .map(hash_count)
            .sum()
        )


@contextmanager
def start_dask() -> Iterator[CountFunction]:
    import dask.bag
    import distributed

    def add_count(total: int, pair: tuple[int, int]) -> int:
        return total + pair[1]

    with distributed.Client(n_workers=CORE_COUNT, threads_per_worker=1, dashboard_address=None):
        yield lambda parts: (
            dask.bag.from_sequence(parts, partition_size=1)
            .map(generate_pairs)
            .flatten()
            .foldby(operator.itemgetter(0), add_count, 0, operator.add, 0)
            .map(hash_count)
            .sum()
            .compute()
        )


ENGINES = {"lockstep": start_lockstep, "pyspark": start_pyspark, "dask": start_dask}


def measure_engine(engine: str, record_count: int) -> float:
    parts = [(seed, record_count // CORE_COUNT) for seed in range(CORE_COUNT)]
    with ENGINES[engine]() as count_keys:
        count_keys([(seed, 1000) for seed in range(CORE_COUNT)])
        start_time = time.perf_counter()
        checksum = count_keys(parts)
        seconds = time.perf_counter() - start_time
    keys, counts = np.unique(np.concatenate(list(map(generate_keys, parts))), return_counts=True)
    assert checksum == sum(map(hash_count, zip(keys.tolist(), counts.tolist())))
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=40_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--peer-python", default=sys.executable, help="an interpreter with PySpark and Dask")
    parser.add_argument("--engine", choices=ENGINES, help="time one run of this engine")
    arguments = parser.parse_args()
    if arguments.engine:
        print(measure_engine(arguments.engine, arguments.records))
        return
    samples: dict[str, list[float]] = {engine: [] for engine in ENGINES}
    for engine in list(ENGINES) * arguments.repeats:
        interpreter = sys.executable if engine == "lockstep" else arguments.peer_python
        command = [interpreter, __file__, f"--engine={engine}", f"--records={arguments.records}"]
        output = subprocess.check_output(command, env={**os.environ, "PYSPARK_PYTHON": interpreter})
        samples[engine].append(float(output))
    for engine, seconds in samples.items():
        print(f"{engine}: median {statistics.median(seconds):.2f} s, maximum {max(seconds):.2f} s")


if __name__ == "__main__":
    main()
