"""Times an MPI or PyTorch program with its library's collectives and with Lockstep's, alternately.

    PYTHONPATH=build/release/python python3 benchmarks/adapters/compare_collectives.py openmpi --workers 2
"""
import argparse
import os
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import lockstep
from lockstep.client import LOCKSTEP_PROGRAM

DIRECTORY = Path(__file__).resolve().parent


def list_variants(library: str, build_directory: str, serves_all_sizes: bool) -> list[list[str]]:
    """Return the arguments of `lockstep run` without and with Lockstep's collectives."""
    if library == "torch":
        command = [f"--env=PYTHONPATH={Path(lockstep.__file__).parents[1]}", "--", sys.executable]
        return [[*command, str(DIRECTORY / "time_torch.py"), backend] for backend in ("gloo", "lockstep")]
    program = os.path.join(build_directory, "time_mpi")
    subprocess.run([f"mpicc.{library}", "-O2", DIRECTORY / "time_mpi.c", "-o", program], check=True)
    options = ["--env=LOCKSTEP_MPI_MINIMUM_BYTES=1"] if serves_all_sizes else []
    return [["--", program], ["--collectives=lockstep", *options, "--", program]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("library", choices=["openmpi", "mpich", "torch"])
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--ranks-per-worker", type=int, default=4)
    parser.add_argument("--operations", nargs="+", default=["allreduce"])
    parser.add_argument("--bytes", type=int, nargs="+", default=[4, 1 << 10, 1 << 15, 1 << 20, 64 * 10**6])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--env", action="append", default=[], help="NAME=VALUE, to tune the library")
    parser.add_argument("--all-sizes", action="store_true", help="ignore the interposer's minimum sizes")
    options = parser.parse_args()
    cases = [(operation, str(size)) for operation in options.operations for size in options.bytes]
    microseconds: defaultdict[tuple[object, ...], list[float]] = defaultdict(list)
    with (
        tempfile.TemporaryDirectory() as directory,
        lockstep.connect(worker_count=options.workers, slot_count=options.ranks_per_worker) as client,
    ):
        run = [str(LOCKSTEP_PROGRAM), "run", f"--cluster={client.cluster_file}", "--max-attempts=1"]
        run += [f"--ranks={options.workers * options.ranks_per_worker}", *(f"--env={e}" for e in options.env)]
        variants = list_variants(options.library, directory, options.all_sizes)
        for _ in range(options.repeats):
            for index, variant in enumerate(variants):
                command = [*run, *variant, *(word for case in cases for word in case)]
                for line in subprocess.check_output(command, text=True).splitlines():
                    microseconds[(index, *line.split()[:2])].append(1e6 * float(line.split()[2]))
    print("operation bytes: median (worst) microseconds of the library, of Lockstep, and the medians' ratio")
    for case in cases:
        samples = [microseconds[(index, *case)] for index in (0, 1)]
        medians = [statistics.median(values) for values in samples]
        columns = [f"{median:10.1f} ({max(values):.1f})" for median, values in zip(medians, samples)]
        print(f"{case[0]:15}{case[1]:>9}: {columns[0]:24}{columns[1]:24}{medians[0] / medians[1]:5.2f}")


if __name__ == "__main__":
    main()
