#!/usr/bin/python3
"""Times examples/numpy_solver.py on a live scan and on mpi4py, alternately, and prints a Markdown table.

lockstep must be in PATH and PYTHONPATH, and LOCKSTEP_CLUSTER must name a cluster. SCAN, PROBE and this source
tree must have the same paths on all workers; mpi4py_solver.py describes the two files.
"""

import argparse
import json
import math
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any

import lockstep

DIRECTORY = Path(__file__).resolve().parent
SOLVER = f"{DIRECTORY.parents[1]}/examples/numpy_solver.py:solve_scan"
# Values of Open MPI's coll_tuned_allreduce_algorithm.
ALLREDUCE_ALGORITHMS = {"default": 0, "Rabenseifner": 6}


def run_lockstep(*arguments: str) -> str:
    return subprocess.check_output(["lockstep", *arguments], stdin=subprocess.DEVNULL, text=True)


def reconstruct_live_scan(options: argparse.Namespace, gang_options: list[str]) -> Any:
    with tempfile.TemporaryDirectory() as directory:
        replay = ["simulate", "--replay", options.scan]
        run_lockstep(*replay, "--write-positions", f"{directory}/positions.csv")
        sender_command = ["lockstep", *replay, "--bind", options.bind, "--frame-rate", options.frame_rate]
        with subprocess.Popen(sender_command, stdout=subprocess.DEVNULL) as sender:
            try:
                return json.loads(run_lockstep(
                    "reconstruct", options.bind, "--positions", f"{directory}/positions.csv",
                    "--probe", options.probe, "--solver", SOLVER, "--rounds", options.rounds,
                    "--output", f"{directory}/result.h5", "--json", *gang_options,
                ))
            finally:
                sender.terminate()


def run_on_mpi4py(options: argparse.Namespace, gang_options: list[str], algorithm: int) -> Any:
    output = run_lockstep(
        "run", *gang_options, "--max-attempts", "1", "--", "env", "OMPI_MCA_pml=ob1",
        "OMPI_MCA_coll_tuned_use_dynamic_rules=1", f"OMPI_MCA_coll_tuned_allreduce_algorithm={algorithm}",
        f"PYTHONPATH={Path(lockstep.__file__).parents[1]}", sys.executable,
        f"{DIRECTORY}/mpi4py_solver.py", options.scan, options.probe, "--rounds", options.rounds,
    )
    return json.loads(output[output.index("{") :])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options, as --ranks, size the gang.")
    parser.add_argument("scan")
    parser.add_argument("probe")
    parser.add_argument("--bind", default="tcp://127.0.0.1:9901", help="the simulated detector's address")
    parser.add_argument("--frame-rate", default="1000")
    parser.add_argument("--rounds", default="20")
    parser.add_argument("--repeats", type=int, default=3)
    options, gang_options = parser.parse_known_args()
    samples: dict[str, list[float]] = defaultdict(list)
    for _ in range(options.repeats):
        report = reconstruct_live_scan(options, gang_options)
        solver_seconds = report["phase_seconds"]["compute"]
        samples["Lockstep, solver"].append(solver_seconds)
        samples["Lockstep, outside the solver"].append(report["scan_to_result_seconds"] - solver_seconds)
        for name, algorithm in ALLREDUCE_ALGORITHMS.items():
            result = run_on_mpi4py(options, gang_options, algorithm)
            if not math.isclose(result["error"], report["error"], rel_tol=1e-3):
                sys.exit(f"the error is {result['error']} on mpi4py, but {report['error']} on Lockstep")
            samples[f"mpi4py, {name}"].append(result["solver_seconds"])
    print("| Variant | Seconds of each run |\n|---|---|")
    for variant, seconds in samples.items():
        print(f"| {variant} | {', '.join(f'{value:.2f}' for value in seconds)} |")


if __name__ == "__main__":
    main()
