"""Reconstructs a series of small scans with a PyTorch solver, and prints the time outside the solver.

    /usr/bin/python3 benchmarks/launch/warm_solver_series.py build/release/bin/lockstep
"""
import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

EXAMPLE_DIRECTORY = Path(__file__).resolve().parents[2] / "examples"
SIMULATION_OPTIONS = (
    "--frames 400 --detector-height 64 --detector-width 64 --probe-size 64 --object-size 200 "
    "--write-scan scan.cxi --write-probe probe.npy"
).split()
TIMED_SOLVER = """
import sys, time
sys.path.append({example_directory!r})
import torch_solver

def solve_scan(gang, scan):
    start_time = time.time()
    solution = torch_solver.solve_scan(gang, scan)
    if gang.rank == 0:
        open({time_file!r}, "w").write(f"{{start_time}} {{time.time()}}")
    return solution
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lockstep", type=lambda text: Path(text).resolve())
    parser.add_argument("--scans", type=int, default=8)
    parser.add_argument("--workers", type=int, default=2)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)

        def run_lockstep(*arguments: object) -> str:
            command = [str(options.lockstep), *map(str, arguments)]
            return subprocess.run(command, cwd=directory, check=True, capture_output=True, text=True).stdout

        time_file = directory / "times"
        source = TIMED_SOLVER.format(example_directory=str(EXAMPLE_DIRECTORY), time_file=str(time_file))
        (directory / "solver.py").write_text(source)
        run_lockstep("simulate", *SIMULATION_OPTIONS)
        run_lockstep("cluster", "start", "--directory", "cluster", "--workers", options.workers, "--slots", 2)
        try:
            for index in range(options.scans):
                start_time = time.time()
                report = json.loads(run_lockstep(
                    "reconstruct", "scan.cxi", "--cluster", "cluster/client.toml", "--probe", "probe.npy",
                    "--crop", 64, "--rounds", 20, "--ranks", 2 * options.workers, "--json",
                    "--solver", "solver.py:solve_scan", "--output", f"result-{index}.h5",
                ))
                end_time = time.time()
                solver_start_time, solver_end_time = map(float, time_file.read_text().split())
                job = run_lockstep("job", "show", report["job_id"], "--cluster=cluster", "--json")
                (gang,) = (stage for stage in json.loads(job)["stages"] if stage["kind"] == "gang")
                attempt = gang["attempts"][-1]
                print(
                    f"scan {index + 1}: {solver_start_time - start_time:.2f} s before the solver, "
                    f"{solver_start_time - attempt['allocation_time']:.2f} s of them after the allocation, "
                    f"{solver_end_time - solver_start_time:.2f} s in it, "
                    f"{end_time - solver_end_time:.2f} s after it; error {report['error']:.6f}",
                    flush=True,
                )
        finally:
            run_lockstep("cluster", "stop", "--directory", "cluster")


if __name__ == "__main__":
    main()
