#!/usr/bin/python3
"""Models a dense 64 MB allreduce between machines (docs/performance/machines.md).

Each file is an output of measure_limits. Its memcpy and plain TCP samples are the model's inputs, and its
allreduce samples are what the model is fitted to or compared with.
"""

import argparse
import json
import math
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass, replace
from pathlib import Path

IMAGE_SIZE_BYTES = 64e6
ROUND_COUNT = 300
PROJECTED_MACHINE_COUNT = 400
PROJECTED_STEP_SECONDS = 200e-6
TCP_PAYLOAD_FRACTION = 1448 / 1538  # Of Ethernet with an MTU of 1,500.

# These follow select_radix and select_segment_size in src/collectives.
MAXIMUM_RADIX = 32
MINIMUM_SEGMENT_SIZE_BYTES = 512 * 1024
SEGMENT_SIZE_BYTES_PER_PEER = 48 * 1024
CONCURRENT_SEGMENT_COUNT = 16


@dataclass(frozen=True)
class Hardware:
    """The limits of the slowest machine or pair while all are busy. Rates are in bytes per second."""

    machine_count: int
    link_rate: float
    pair_rate: float
    step_seconds: float
    copy_seconds: float


@dataclass(frozen=True)
class Measurement:
    name: str
    hardware: Hardware
    allreduce_seconds: float


@dataclass(frozen=True)
class Schedule:
    """One machine's part in a circulant reduce-scatter and allgather."""

    sent_bytes: float
    busiest_pair_bytes: float
    serial_step_count: int


def read_measurement(path: Path) -> Measurement:
    samples = defaultdict(list)
    for sample in map(json.loads, path.read_text().splitlines()):
        samples[sample["name"]].append(sample)

    def get_seconds(name: str) -> float:
        return float(statistics.median(sample["seconds"]["maximum"] for sample in samples[name]))

    hardware = Hardware(
        machine_count=samples["copy"][0]["node_count"],
        link_rate=samples["exchange"][0]["size_bytes"] / get_seconds("exchange"),
        pair_rate=samples["pair"][0]["size_bytes"] / get_seconds("pair"),
        # One pause of one machine multiplies so short a sample; link_rate already includes such pauses.
        step_seconds=min(sample["seconds"]["maximum"] for sample in samples["latency"]),
        copy_seconds=get_seconds("copy"),
    )
    return Measurement(path.stem, hardware, get_seconds("allreduce"))


def list_strides(machine_count: int, radix: int) -> list[int]:
    return [radix**step for step in range(machine_count.bit_length()) if radix**step < machine_count]


def plan_schedule(machine_count: int) -> Schedule:
    step_count = len(list_strides(machine_count, MAXIMUM_RADIX))
    radixes = range(2, MAXIMUM_RADIX + 1)
    radix = next(radix for radix in radixes if len(list_strides(machine_count, radix)) == step_count)
    block_counts: Counter[int] = Counter()  # By the distance to the receiver.
    for stride in list_strides(machine_count, radix):
        for distance in range(stride, min(stride * radix, machine_count), stride):
            for direction in (distance, machine_count - distance):
                block_counts[direction] += min(stride, machine_count - distance)
    block_size_bytes = IMAGE_SIZE_BYTES / machine_count
    segment_size_bytes = max(MINIMUM_SEGMENT_SIZE_BYTES, SEGMENT_SIZE_BYTES_PER_PEER * radix)
    batch_count = math.ceil(IMAGE_SIZE_BYTES / segment_size_bytes / CONCURRENT_SEGMENT_COUNT)
    return Schedule(
        sent_bytes=block_counts.total() * block_size_bytes,
        busiest_pair_bytes=max(block_counts.values()) * block_size_bytes,
        serial_step_count=batch_count * 2 * step_count,
    )


def compute_terms(hardware: Hardware) -> tuple[float, float]:
    """Return the seconds of the transfers, and those of latency and the reduction within a machine."""
    schedule = plan_schedule(hardware.machine_count)
    link_seconds = schedule.sent_bytes / hardware.link_rate
    pair_seconds = schedule.busiest_pair_bytes / hardware.pair_rate
    # The reduction reads the ranks' buffers, whereas the copy also writes as many bytes.
    other_seconds = schedule.serial_step_count * hardware.step_seconds + hardware.copy_seconds / 2
    return max(link_seconds, pair_seconds), other_seconds


def fit_transfer_factor(measurements: list[Measurement]) -> float:
    """Return the only free parameter: the time of the allreduce's transfers relative to plain TCP."""
    factors = []
    for measurement in measurements:
        transfer_seconds, other_seconds = compute_terms(measurement.hardware)
        factors.append((measurement.allreduce_seconds - other_seconds) / transfer_seconds)
    return statistics.geometric_mean(factors)


def predict_seconds(hardware: Hardware, transfer_factor: float) -> float:
    transfer_seconds, other_seconds = compute_terms(hardware)
    return transfer_factor * transfer_seconds + other_seconds


def print_comparison(role: str, measurement: Measurement, transfer_factor: float) -> None:
    predicted = predict_seconds(measurement.hardware, transfer_factor)
    measured = measurement.allreduce_seconds
    error = predicted / measured - 1
    print(f"{role} {measurement.name}: model {predicted:.2f} s, measured {measured:.2f} s ({error:+.0%})")


def print_projections(hardware: Hardware, transfer_factor: float, other_seconds: float) -> None:
    hardware = replace(hardware, machine_count=PROJECTED_MACHINE_COUNT, step_seconds=PROJECTED_STEP_SECONDS)
    for gigabits in (10, 25):
        rate = TCP_PAYLOAD_FRACTION * gigabits * 1e9 / 8
        # The allreduce can be faster than a probe, but not than the line rate.
        seconds = predict_seconds(replace(hardware, link_rate=rate, pair_rate=rate), max(transfer_factor, 1))
        scan_seconds = other_seconds + ROUND_COUNT * seconds
        print(f"projection, nonblocking {gigabits} Gb/s: round {seconds:.3f} s, scan {scan_seconds:.0f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fit", type=Path, nargs="+", required=True, metavar="FILE")
    parser.add_argument("--predict", type=Path, nargs="+", default=[], metavar="FILE")
    parser.add_argument("--other-seconds", type=float, required=True, help="a scan without this allreduce")
    options = parser.parse_args()

    fitted = [read_measurement(path) for path in options.fit]
    predicted = [read_measurement(path) for path in options.predict]
    transfer_factor = fit_transfer_factor(fitted)
    print(f"transfer factor: {transfer_factor:.2f}")
    for measurement in fitted + predicted:
        print_comparison("fit" if measurement in fitted else "prediction", measurement, transfer_factor)
    print_projections((fitted + predicted)[-1].hardware, transfer_factor, options.other_seconds)


if __name__ == "__main__":
    main()
