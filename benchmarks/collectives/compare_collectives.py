#!/usr/bin/python3
"""Times collectives beside their peers on the cluster of LOCKSTEP_CLUSTER, and prints a Markdown table.

The programs of this directory must be in PATH. `lockstep run` starts the peers, so all variants have the
same placement and links. The variants alternate, and a cell is the median over the passes in microseconds.
A library's cell is that of its fastest configuration.
"""

import argparse
import json
import shutil
import statistics
import subprocess
import sys
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

OPERATIONS = (
    "barrier allreduce reduce reduce_scatter broadcast allgather gather scatter all_to_all skewed_all_to_all"
).split()
SIZES_BYTES = [8, 1_000, 64_000, 1_000_000, 16_000_000, 64_000_000]
BUFFER_KINDS = ["shared", "heap"]


@dataclass(frozen=True)
class Variant:
    library: str
    operations: list[str] = field(default_factory=lambda: OPERATIONS)
    environment: list[str] = field(default_factory=list)


def make_open_mpi_variant(operations: list[str], **parameters: int) -> Variant:
    settings: dict[str, object] = {"pml": "ob1", **parameters}
    return Variant("openmpi", operations, [f"OMPI_MCA_{name}={value}" for name, value in settings.items()])


VARIANTS = [
    *(Variant(kind) for kind in BUFFER_KINDS),
    make_open_mpi_variant(OPERATIONS),
    # Ring, segmented ring and Rabenseifner.
    *(
        make_open_mpi_variant(
            ["allreduce"],
            coll_tuned_use_dynamic_rules=1,
            coll_tuned_allreduce_algorithm=algorithm,
            coll_tuned_allreduce_algorithm_segmentsize=1 << 19,
        )
        for algorithm in (4, 5, 6)
    ),
    Variant("openmpi5", environment=["OMPI_MCA_pml=ob1", "OMPI_MCA_btl=self,sm,tcp"]),
    Variant("mpich"),
    Variant("gloo", ["barrier", "allreduce"]),
]


def make_command(variant: Variant, operations: list[str], arguments: argparse.Namespace) -> list[str]:
    ranks = f"--ranks={arguments.ranks}"
    if variant.library in BUFFER_KINDS:
        options = [ranks, f"--buffer={variant.library}", f"--repeats={arguments.repeats}", "--json"]
        cases = ["--operations", *operations, "--bytes", *map(str, arguments.bytes)]
        return ["lockstep", "bench", "collectives", *options, *cases]
    plan = [str(arguments.repeats)]
    for operation in operations:
        plan += [f"{operation} {size}" for size in ([0] if operation == "barrier" else arguments.bytes)]
    name = variant.library.removesuffix("5") + "_collectives"
    options = [ranks, "--max-attempts=1", *(f"--env={setting}" for setting in variant.environment)]
    if variant.library == "openmpi5":
        options.append(f"--env=LD_LIBRARY_PATH={arguments.openmpi5_prefix}/lib")
    if variant.library == "mpich" and arguments.loopback:
        # UCX would otherwise use shared memory between the workers of one host.
        options += ["--env=UCX_TLS=tcp,self", "--env=UCX_NET_DEVICES=lo"]
    return ["lockstep", "run", *options, "--", shutil.which(name) or name, " ".join(plan)]


def measure_variant(variant: Variant, arguments: argparse.Namespace) -> list[dict[str, Any]]:
    operations = [operation for operation in arguments.operations if operation in variant.operations]
    if not operations or variant.library not in arguments.libraries:
        return []
    # SIGINT makes the command cancel its job.
    command = ["timeout", "--foreground", "--signal=INT", arguments.timeout]
    command += make_command(variant, operations, arguments)
    process = subprocess.run(command, capture_output=True, text=True)
    if process.returncode != 0:
        print(f"{variant.library} exited with {process.returncode}: {process.stderr[-300:]}", file=sys.stderr)
    if variant.library in BUFFER_KINDS:
        results = json.loads(process.stdout)["results"] if process.returncode == 0 else []
    else:
        results = [json.loads(line) for line in process.stdout.splitlines() if line.startswith("{")]
    identity = {"library": variant.library, "configuration": " ".join(variant.environment)}
    return [result | identity for result in results]


def select_fastest_medians(results: list[dict[str, Any]]) -> dict[tuple[str, int], dict[str, float]]:
    """Return each library's seconds, by operation and size."""
    samples = defaultdict(list)
    for result in results:
        key = (result["operation"], result["size_bytes"], result["library"], result["configuration"])
        samples[key].append(result["median_seconds"])
    rows: dict[tuple[str, int], dict[str, float]] = defaultdict(dict)
    for (operation, size_bytes, library, _), seconds in samples.items():
        row = rows[operation, size_bytes]
        row[library] = min(statistics.median(seconds), row.get(library, float("inf")))
    return rows


def print_table(results: list[dict[str, Any]], libraries: list[str]) -> None:
    columns = ["Operation", "Bytes", *libraries, *(f"Best peer / {kind}" for kind in BUFFER_KINDS)]
    print("|", " | ".join(columns), "|\n" + "|---" * len(columns) + "|")
    for (operation, size_bytes), row in select_fastest_medians(results).items():
        peer_seconds = min((row[library] for library in row if library not in BUFFER_KINDS), default=0)
        cells = [f"{1e6 * row[library]:,.1f}" if library in row else "" for library in libraries]
        for kind in BUFFER_KINDS:
            cells.append(f"{peer_seconds / row[kind]:.2f}" if peer_seconds and kind in row else "")
        print(f"| {operation} | {size_bytes:,} |", " | ".join(cells), "|")


def main() -> None:
    libraries = list(dict.fromkeys(variant.library for variant in VARIANTS))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--operations", nargs="+", choices=OPERATIONS, default=OPERATIONS)
    parser.add_argument("--libraries", nargs="+", choices=libraries, default=libraries)
    parser.add_argument("--bytes", type=int, nargs="+", default=SIZES_BYTES)
    parser.add_argument("--repeats", type=int, default=5, help="samples of each case in one pass")
    parser.add_argument("--passes", type=int, default=3)
    parser.add_argument("--timeout", default="120", help="seconds for one variant in one pass")
    parser.add_argument("--openmpi5-prefix", help="an installation of Open MPI 5; otherwise it is omitted")
    parser.add_argument("--loopback", action="store_true", help="for workers of one slot on one host")
    parser.add_argument("--output", type=Path, help="a JSON file for all results")
    arguments = parser.parse_args()
    if not arguments.openmpi5_prefix:
        arguments.libraries = [library for library in arguments.libraries if library != "openmpi5"]
    results = []
    for variant in VARIANTS * arguments.passes:
        results += measure_variant(variant, arguments)
    if arguments.output:
        arguments.output.write_text(json.dumps(results))
    print_table(results, arguments.libraries)


if __name__ == "__main__":
    main()
