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
from typing import NamedTuple

NATIVE_VARIANT = "Lockstep, whole command"
WIRE_UP_COLUMN = "Lockstep wire-up"
# These skip the probes for InfiniBand and Omni-Path, under both launchers.
OPEN_MPI_ENVIRONMENT = ["OMPI_MCA_pml=ob1", "OMPI_MCA_btl=self,vader,tcp", "OMPI_MCA_btl_tcp_if_include=lo"]


class MpiLibrary(NamedTuple):
    name: str
    compiler: str
    launcher: list[str]


def list_libraries(open_mpi_5_prefix: Path | None) -> list[MpiLibrary]:
    options = ["--allow-run-as-root", "--oversubscribe", "--mca", "btl", "self,vader"]
    libraries = [
        MpiLibrary("MPICH", "mpicc.mpich", ["mpirun.mpich"]),
        MpiLibrary("Open MPI 4", "mpicc.openmpi", ["mpirun.openmpi", *options]),
    ]
    if open_mpi_5_prefix:
        directory = open_mpi_5_prefix / "bin"
        libraries.append(MpiLibrary("Open MPI 5", f"{directory}/mpicc", [f"{directory}/mpirun", *options]))
    return libraries


def build_program(library: MpiLibrary, program_directory: Path) -> None:
    source_file = Path(__file__).with_name("mpi_barrier.c")
    output_file = program_directory / library.name
    subprocess.run(["env", "OMPI_CC=cc", library.compiler, "-O2", source_file, "-o", output_file], check=True)


def make_commands(libraries: list[MpiLibrary], program_directory: Path, ranks: str) -> dict[str, list[str]]:
    commands = {NATIVE_VARIANT: ["lockstep", "bench", "wire-up", "--ranks", ranks, "--repeats=1", "--json"]}
    lockstep_run = ["lockstep", "run", "--ranks", ranks, "--max-attempts", "1"]
    lockstep_run += [f"--env={entry}" for entry in OPEN_MPI_ENVIRONMENT]
    for name, _, launcher in libraries:
        program = [str(program_directory / name), ranks]
        commands[f"{name}, lockstep run"] = [*lockstep_run, "--", *program]
        commands[f"{name}, mpirun"] = ["env", *OPEN_MPI_ENVIRONMENT, *launcher, "-n", ranks, *program]
    return commands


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
    parser.add_argument("--open-mpi-5", type=Path, help="the installation prefix of Open MPI 5")
    arguments = parser.parse_args()
    libraries = list_libraries(arguments.open_mpi_5)
    columns = [WIRE_UP_COLUMN, *make_commands(libraries, Path(), "0")]
    print("| Ranks |", " | ".join(columns), "|")
    print("|---" * (len(columns) + 1) + "|")
    failed_variants: set[str] = set()
    with tempfile.TemporaryDirectory() as directory:
        for library in libraries:
            build_program(library, Path(directory))
        for rank_count in arguments.ranks:
            commands = make_commands(libraries, Path(directory), str(rank_count))
            samples = measure_commands(commands, arguments.repeats, arguments.timeout, failed_variants)
            cells = [format_cell(samples[column]) for column in columns]
            print(f"| {rank_count} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
