#!/usr/bin/python3
"""Times each feature through Python, C++ and the CLI, on small and large inputs, and prints a Markdown table.

It starts its own cluster. `lockstep`, `bench-storage` and the `word_count` example must be in PATH.
"""
import json
import operator
import os
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path
from typing import Any

import numpy as np

import lockstep

REPEAT_COUNT = 3
CHECKPOINT_COUNT = 9
# Returns its own measurement in seconds, or None if the whole call is to be timed.
Workload = Callable[[lockstep.Client, int], float | None]


def run_gang(client: lockstep.Client, function: Callable[[lockstep.Gang], Any], rank_count: int) -> list[Any]:
    return client.parallelize([0]).map_gang(lambda gang, _: [function(gang)], rank_count).collect()


def run_cli_benchmark(*arguments: str) -> float:
    output = subprocess.check_output(["lockstep", "bench", *arguments, "--json"], stderr=subprocess.DEVNULL)
    return float(json.loads(output)["median_seconds"])


def measure_python_allreduce(is_shared: bool, client: lockstep.Client, size_bytes: int) -> float:
    def measure_rank(gang: lockstep.Gang) -> float:
        count = size_bytes // 4
        values, total = (
            gang.allocate_array(count, "f4", is_node_shared=is_output) if is_shared else np.zeros(count, "f4")
            for is_output in (False, True)
        )
        call_count = 1 if size_bytes > 10**6 else 1000
        samples = []
        for seed in range(11):
            values[:] = gang.rank + seed
            gang.barrier()
            start_time = time.perf_counter()
            for _ in range(call_count):
                gang.allreduce(values, out=total)
            samples.append(float(gang.allreduce((time.perf_counter() - start_time) / call_count, "maximum")))
            assert np.all(total == sum(range(seed, seed + gang.rank_count)))
        return statistics.median(samples[1:])

    return float(run_gang(client, measure_rank, 8)[0])


def measure_cpp_allreduce(buffer: str, _: lockstep.Client, size_bytes: int) -> float:
    return run_cli_benchmark("allreduce", "--ranks=8", f"--bytes={size_bytes}", f"--buffer={buffer}")


def measure_python_wire_up(client: lockstep.Client, rank_count: int) -> float:
    job = client.parallelize([0]).map_gang(lambda gang, _: [gang.barrier()], rank_count).submit()
    assert len(job.collect()) == rank_count
    return job.get_info().stages[0].attempts[0].wire_up_seconds


def measure_cpp_wire_up(_: lockstep.Client, rank_count: int) -> float:
    return run_cli_benchmark("wire-up", f"--ranks={rank_count}", "--repeats=1")


def run_cli_gang(_: lockstep.Client, rank_count: int) -> None:
    subprocess.check_call(["lockstep", "run", f"--ranks={rank_count}", "--", "true"])


def map_records(client: lockstep.Client, record_count: int) -> None:
    assert sum(client.parallelize(range(record_count)).map(float).collect()) == sum(range(record_count))


@cache
def generate_text(word_count: int) -> tuple[list[str], Counter[str]]:
    words = list(map(str, np.random.default_rng(1).zipf(1.3, word_count)))
    return [" ".join(words[index : index + 20]) for index in range(0, word_count, 20)], Counter(words)


def count_words_in_python(client: lockstep.Client, word_count: int) -> None:
    lines, expected = generate_text(word_count)
    pairs = client.parallelize(lines).flat_map(str.split).map(lambda word: (word, 1))
    assert dict(pairs.reduce_by_key(operator.add).collect()) == expected


def count_words_in_cpp(_: lockstep.Client, word_count: int) -> None:
    lines, expected = generate_text(word_count)
    output = subprocess.check_output(["word_count"], input="\n".join(lines), text=True)
    assert set(output.splitlines()) == {f"{word} {count}/{word_count}" for word, count in expected.items()}


def run_storage_benchmark(command: str, size_option: str, client: lockstep.Client, size: int) -> float:
    arguments = [command, f"{size_option}={size}", f"--cluster={client.cluster_file}"]
    return float(subprocess.check_output(["bench-storage", *arguments]))


def measure_checkpoint(client: lockstep.Client, size_bytes: int) -> float:
    def measure_rank(gang: lockstep.Gang) -> float:
        state = np.random.default_rng(1).random(size_bytes // 8)
        restored = gang.restore_checkpoint()
        if restored.round_number > CHECKPOINT_COUNT:
            assert np.array_equal(restored.shared_state, state)
            return float(restored.rank_state)
        samples = []
        for round_number in range(1, CHECKPOINT_COUNT + 1):
            gang.barrier()
            start_time = time.perf_counter()
            gang.save_checkpoint(round_number, state)
            gang.wait_for_checkpoint()
            samples.append(time.perf_counter() - start_time)
        gang.save_checkpoint(CHECKPOINT_COUNT + 1, state, statistics.median(samples))
        gang.wait_for_checkpoint()
        raise RuntimeError("the next attempt verifies the checkpoint")

    return float(run_gang(client, measure_rank, 8)[0])


def measure_stream(times_export: bool, client: lockstep.Client, record_count: int) -> float:
    record = os.urandom(131_072)
    start_time = time.perf_counter()
    stream = client.create_stream("frames", is_raw=True)
    with stream.open_writer() as writer:
        for _ in range(record_count):
            writer.append(record)
    stream.seal()
    seal_time = time.perf_counter()
    with tempfile.TemporaryDirectory() as directory:
        output_file = Path(directory, "frames")
        command = ["lockstep", "data", "export", stream.name, "--format=raw", f"--output={output_file}"]
        subprocess.run(command, check=True, capture_output=True)
        export_seconds = time.perf_counter() - seal_time
        assert output_file.read_bytes() == record * record_count
    client.delete_dataset(stream.name)
    return export_seconds if times_export else seal_time - start_time


measure_cpp_checkpoint = partial(run_storage_benchmark, "checkpoint", "--record-bytes")
measure_cpp_stream = partial(run_storage_benchmark, "seal", "--records")
CASES: list[tuple[str, Workload, tuple[int, int]]] = [
    ("Allreduce, shared buffers (bytes) | C++", partial(measure_cpp_allreduce, "shared"), (8, 64_000_000)),
    ("Allreduce, shared buffers (bytes) | Python", partial(measure_python_allreduce, True), (8, 64_000_000)),
    ("Allreduce, heap buffers (bytes) | C++", partial(measure_cpp_allreduce, "heap"), (8, 64_000_000)),
    ("Allreduce, heap buffers (bytes) | Python", partial(measure_python_allreduce, False), (8, 64_000_000)),
    ("Wire-up (ranks) | C++", measure_cpp_wire_up, (8, 256)),
    ("Wire-up (ranks) | Python", measure_python_wire_up, (8, 256)),
    ("`lockstep run true` (ranks) | CLI", run_cli_gang, (8, 256)),
    ("Map and collect (records) | Python", map_records, (100, 10_000_000)),
    ("Word count (words) | C++", count_words_in_cpp, (100, 10_000_000)),
    ("Word count (words) | Python", count_words_in_python, (100, 10_000_000)),
    ("Acknowledged checkpoint (bytes) | C++", measure_cpp_checkpoint, (8, 64_000_000)),
    ("Acknowledged checkpoint (bytes) | Python", measure_checkpoint, (8, 64_000_000)),
    ("Write and seal a stream (128 KiB records) | C++", measure_cpp_stream, (1, 4000)),
    ("Write and seal a stream (128 KiB records) | Python", partial(measure_stream, False), (1, 4000)),
    ("Export a stream (128 KiB records) | CLI", partial(measure_stream, True), (1, 4000)),
]


def measure_workload(workload: Workload, client: lockstep.Client, size: int) -> float:
    start_time = time.perf_counter()
    return workload(client, size) or time.perf_counter() - start_time


def main() -> None:
    print("| Feature | Interface" + " | Size | Median / worst, ms" * 2 + " |\n" + "|---" * 6 + "|")
    with lockstep.connect(worker_count=32, options=lockstep.JobOptions(shows_progress=False)) as client:
        os.environ["LOCKSTEP_CLUSTER"] = str(client.cluster_file)
        for description, workload, sizes in CASES:
            cells = [description]
            for size in sizes:
                _, *samples = (measure_workload(workload, client, size) for _ in range(1 + REPEAT_COUNT))
                cells += [f"{size:,}", f"{1e3 * statistics.median(samples):.4g} / {1e3 * max(samples):.4g}"]
            print("|", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
