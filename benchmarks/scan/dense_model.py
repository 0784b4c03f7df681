#!/usr/bin/python3
"""Fits and projects the time of a dense allreduce between machines (docs/performance/scan.md).

Each of n machines sends 2 B (n - 1) / n bytes. A byte takes 1 / link_rate on its own link, plus
n / fabric_rate in a network that all machines share.
"""

import argparse
import math

import numpy as np

IMAGE_SIZE_BYTES = 64e6
ROUND_COUNT = 300
PROJECTED_MACHINE_COUNT = 400


def compute_sent_bytes(machine_count: float) -> float:
    return 2 * IMAGE_SIZE_BYTES * (machine_count - 1) / machine_count


def predict_seconds(machine_count: float, link_rate: float, fabric_rate: float = math.inf) -> float:
    return compute_sent_bytes(machine_count) * (1 / link_rate + machine_count / fabric_rate)


def fit_rates(measurements: list[list[float]]) -> tuple[float, float]:
    """Return link_rate and fabric_rate in bytes per second, from pairs of machine count and seconds."""
    seconds_per_byte = [seconds / compute_sent_bytes(count) for count, seconds in measurements]
    slope, intercept = np.polyfit([count for count, _ in measurements], seconds_per_byte, 1)
    return 1 / intercept, 1 / slope


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--measured", nargs=2, type=float, action="append", required=True, metavar=("MACHINES", "SECONDS")
    )
    parser.add_argument("--other-seconds", type=float, required=True, help="a scan without its collectives")
    parser.add_argument("--link-efficiency", type=float, default=0.8, help="assumed for the projection")
    options = parser.parse_args()

    link_rate, fabric_rate = fit_rates(options.measured)
    print(f"fit: link {link_rate / 1e6:.0f} MB/s, shared network {fabric_rate / 1e9:.1f} GB/s")
    for count in (50, PROJECTED_MACHINE_COUNT):
        print(f"prediction for {count} machines: {predict_seconds(count, link_rate, fabric_rate):.2f} s")
    for gigabits in (10, 25):
        round_seconds = predict_seconds(PROJECTED_MACHINE_COUNT, options.link_efficiency * gigabits * 1e9 / 8)
        scan_seconds = options.other_seconds + ROUND_COUNT * round_seconds
        print(f"projection, nonblocking {gigabits} Gb/s: {round_seconds:.3f} s, scan {scan_seconds:.0f} s")


if __name__ == "__main__":
    main()
