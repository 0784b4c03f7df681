#!/usr/bin/python3
"""Times the start of a gang beside mpirun, on the cluster of LOCKSTEP_CLUSTER, and prints a Markdown table.

Each cell is the median and the maximum in seconds. The wire-up column runs from allocation to the first
barrier of the solver's executable. The other columns run from the command's start to its exit. mpirun
starts all ranks on this host. The variants alternate, and a variant that fails is dropped from larger sizes.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

NATIVE_VARIANT = "Lockstep, whole command"
WIRE_UP_COLUMN = "Lockstep wire-up"


def build_programs(output_directory: Path) -> None:
    source_file = Path(__file__).with_name("mpi_barrier.c")
    for library in ("openmpi", "mpich"):
        subprocess.run([f"mpicc.{library}", "-O2", source_file, "-o", output_directory / library], check=True)


def make_commands(program_directory: Path, rank_count: int) -> dict[str, list[str]]:
    ranks = str(rank_count)
    open_mpi_program = [str(program_directory / "openmpi"), ranks]
    mpich_program = [str(program_directory / "mpich"), ranks]
    lockstep_run = ["lockstep", "run", "--ranks", ranks, "--max-attempts", "1"]
    # Selecting ob1 skips the probes for InfiniBand and Omni-Path, under both launchers.
    mpirun = ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--mca", "pml", "ob1"]
    return {
        NATIVE_VARIANT: ["lockstep", "bench", "wire-up", "--ranks", ranks, "--repeats", "1", "--json"],
        "Open MPI, lockstep run": [*lockstep_run, "--env", "OMPI_MCA_pml=ob1", "--", *open_mpi_program],
        "Open MPI, mpirun": [*mpirun, "-n", ranks, *open_mpi_program],
        "MPICH, lockstep run": [*lockstep_run, "--", *mpich_program],
        "MPICH, mpirun": ["mpirun.mpich", "-n", ranks, *mpich_program],
    }


def measure_commands(
    commands: dict[str, list[str]], repeat_count: int, timeout_seconds: float, failed_variants: set[str]
) -> dict[str, list[float]]:
    samples: dict[str, list[float]] = defaultdict(list)
    for variant, command in list(commands.items()) * repeat_count:
        if variant in failed_variants:
            continue
        start_time = time.monotonic()
        # SIGINT lets each launcher end its ranks.
        timed_command = ["timeout", "--signal=INT", str(timeout_seconds), *command]
        result = subprocess.run(timed_command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        if result.returncode != 0:
            print(f"{command} exited with {result.returncode}: {result.stderr[-500:]}", file=sys.stderr)
            failed_variants.add(variant)
            samples.pop(variant, None)
            continue
        samples[variant].append(time.monotonic() - start_time)
        if variant == NATIVE_VARIANT:
            samples[WIRE_UP_COLUMN].append(json.loads(result.stdout)["median_seconds"])
    return samples


def format_cell(samples: list[float]) -> str:
    return f"{statistics.median(samples):.3f} / {max(samples):.3f}" if samples else "failed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, nargs="+", default=[8, 16, 32])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--timeout", type=float, default=60, help="seconds for one command")
    arguments = parser.parse_args()
    columns = [WIRE_UP_COLUMN, *make_commands(Path(), 0)]
    print("| Ranks |", " | ".join(columns), "|")
    print("|---" * (len(columns) + 1) + "|")
    failed_variants: set[str] = set()
    with tempfile.TemporaryDirectory() as directory:
        build_programs(Path(directory))
        for rank_count in arguments.ranks:
            commands = make_commands(Path(directory), rank_count)
            samples = measure_commands(commands, arguments.repeats, arguments.timeout, failed_variants)
            cells = [format_cell(samples[column]) for column in columns]
            print(f"| {rank_count} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
