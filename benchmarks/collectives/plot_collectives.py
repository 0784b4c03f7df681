#!/usr/bin/python3
"""Plots the output file of compare_collectives.py as speedups over the fastest peer. Needs Matplotlib."""
import argparse
import json
from pathlib import Path

from compare_collectives import BUFFER_KINDS, OPERATIONS, select_fastest_medians
from matplotlib.figure import Figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path)
    parser.add_argument("image", type=Path)
    parser.add_argument("--limit-rate", type=float, help="allreduced bytes per second at the hardware limit")
    arguments = parser.parse_args()
    rows = select_fastest_medians(json.loads(arguments.results.read_text()))
    figure = Figure(figsize=(10, 7), layout="constrained")
    for axes, operation in zip(figure.subplots(3, 3, sharex=True, sharey=True).flat, OPERATIONS[1:]):
        peer_seconds = {
            size: min(seconds for library, seconds in row.items() if library not in BUFFER_KINDS)
            for (name, size), row in rows.items()
            if name == operation
        }
        for kind in BUFFER_KINDS:
            sizes = [size for size in peer_seconds if kind in rows[operation, size]]
            ratios = [peer_seconds[size] / rows[operation, size][kind] for size in sizes]
            axes.loglog(sizes, ratios, marker="o", label=f"{kind} buffers" if sizes else None)
        if operation == "allreduce":
            if arguments.limit_rate:
                sizes = [size for size in peer_seconds if size >= 16_000_000]  # Beyond the caches.
                limits = [peer_seconds[size] * arguments.limit_rate / size for size in sizes]
                axes.loglog(sizes, limits, "k--", label="hardware limit")
            axes.legend()
        axes.axhline(1, color="gray")
        axes.set(title=operation, ylim=(0.1, 100))
    figure.supxlabel("bytes per rank")
    figure.supylabel("time of the fastest peer / time of Lockstep")
    figure.savefig(arguments.image, dpi=80)


if __name__ == "__main__":
    main()
