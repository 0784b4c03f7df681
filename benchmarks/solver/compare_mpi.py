#!/usr/bin/python3
"""Times the 300 rounds of the `small` scan on Lockstep and on Open MPI, and prints a Markdown table.

lockstep and solver_mpi_benchmark must be in PATH. Both check their image against the ground truth. The
variants alternate. Use taskset to select the cores.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import tempfile
from collections import defaultdict

SCAN_COMMAND = "lockstep bench scan --preset small --background-load 0 --json".split()
# Values of Open MPI's coll_tuned_allreduce_algorithm.
ALLREDUCE_ALGORITHMS = {"default": 0, "ring": 4, "Rabenseifner": 6}


def run_command(command: list[str]) -> str:
    return subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True,
                          check=True).stdout


def make_commands(directory: str) -> dict[str, list[str]]:
    commands = {f"Lockstep, {mode}": [*SCAN_COMMAND, "--allreduce", mode] for mode in ("region", "dense")}
    core_count = len(os.sched_getaffinity(0))
    launchers = {
        "4 nodes of 4 ranks": [
            "lockstep", "run", "--cluster", f"{directory}/client.toml", "--ranks", "16", "--",
            "env", f"OMPI_MCA_mpi_yield_when_idle={int(core_count < 16)}",
        ],
        f"1 node of {core_count} ranks": [
            "mpirun.openmpi", "--allow-run-as-root", "--bind-to", "none", "-n", str(core_count), "env",
        ],
    }
    for placement, launcher in launchers.items():
        for name, algorithm in ALLREDUCE_ALGORITHMS.items():
            commands[f"Open MPI, {placement}, {name}"] = [
                *launcher, "OMPI_MCA_pml=ob1", "OMPI_MCA_coll_tuned_use_dynamic_rules=1",
                f"OMPI_MCA_coll_tuned_allreduce_algorithm={algorithm}", "solver_mpi_benchmark",
            ]
    return commands


def measure_round_seconds(command: list[str]) -> float:
    output = run_command(command)
    if match := re.search(r"rounds ([0-9.]+) s", output):
        return float(match[1])
    phases = json.loads(output)["phase_seconds"]
    return float(phases["compute"] + phases["collectives"] + phases["checkpoint"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    repeat_count = parser.parse_args().repeats
    samples: dict[str, list[float]] = defaultdict(list)
    with tempfile.TemporaryDirectory() as directory:
        run_command(["lockstep", "cluster", "start", "--directory", directory, "--workers=4", "--slots=4"])
        try:
            for variant, command in list(make_commands(directory).items()) * repeat_count:
                samples[variant].append(measure_round_seconds(command))
        finally:
            run_command(["lockstep", "cluster", "stop", "--directory", directory])
    print("| Variant | Median (s) | Maximum (s) |\n|---|---|---|")
    for variant, seconds in samples.items():
        print(f"| {variant} | {statistics.median(seconds):.2f} | {max(seconds):.2f} |")


if __name__ == "__main__":
    main()
