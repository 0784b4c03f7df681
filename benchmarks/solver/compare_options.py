#!/usr/bin/python3
"""Reconstructs one scan with each solver option, and prints the errors and times as a Markdown table.

lockstep must be in PATH. The time is that of the solver's set-up, rounds and checkpoints on 8 ranks.
"""

import argparse
import json
import subprocess
import tempfile

SOLVER_PHASES = ("setup", "compute", "collectives", "checkpoint")
VARIANTS = (
    "--probe PROBE",
    "",
    "--probe PROBE --update-mode synchronous",
    "--probe PROBE --update-mode synchronous --probe-interval 1",
    "--probe PROBE --object-delay 2",
    "--probe PROBE --rounds 100",
    "--probe PROBE --position-mode subpixel",
    "--probe PROBE --position-mode refined",
    "--probe PROBE --probe-modes 3 --position-mode whole",
    "--probe PROBE --probe-modes 3",
)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scan")
    parser.add_argument("probe")
    arguments = parser.parse_args()
    print("| Options | Error | Time (s) |\n|---|---|---|")
    for variant in VARIANTS:
        options = [arguments.probe if word == "PROBE" else word for word in variant.split()]
        with tempfile.TemporaryDirectory() as directory:
            options += ["--ranks", "8", "--json", "--output", f"{directory}/result.h5"]
            output = subprocess.check_output(["lockstep", "reconstruct", arguments.scan, *options])
        result = json.loads(output)
        seconds = sum(result["phase_seconds"][phase] for phase in SOLVER_PHASES)
        print(f"| {variant or 'none'} | {result['error']:.5f} | {seconds:.1f} |", flush=True)


if __name__ == "__main__":
    main()
