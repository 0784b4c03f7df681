"""Runs and checks the workload on a cluster of separate machines, whose faults are injected from outside.

    python3 -m faults.external_cluster run --cluster client.toml --directory DIRECTORY --seconds 600
    python3 -m faults.external_cluster check --directory COLLECTED

Before `run`, create DIRECTORY/history on every worker, on a file system that the faults spare. Afterwards,
copy each machine's DIRECTORY into a subdirectory of COLLECTED.
"""

import argparse
import sys
import time
from collections import defaultdict
from pathlib import Path

from faults.history import append_event, read_history
from faults.image_trial import ImageTrials
from faults.job_runner import RESULTS_FILE_NAME, JobRunner, summarize_history
from faults.report import print_report
from faults.workload_job import draw_parameters
from support.cluster import ClusterClient


def run_jobs(options):
    runner = JobRunner(ClusterClient(options.cluster), options.directory.resolve(), options.seed)
    jobs = []

    def run_job(generator):
        job = runner.create_job(
            f"seed-{options.seed}", draw_parameters(generator, round_delay_milliseconds=300)
        )
        job.run_client()
        jobs.append(job)

    images = ImageTrials(runner)
    deadline = time.monotonic() + options.seconds
    with runner.repeat_in_background(run_job, options.jobs):
        while time.monotonic() < deadline:
            images.run_reconstruction(runner.generator.choice(["file", "stored_scan"]))
    for job in jobs:
        if job.client.returncode == 0:
            job.repeat_reads()


def check_jobs(options):
    paths_by_job = defaultdict(list)
    for path in options.directory.rglob("history/*.jsonl"):
        paths_by_job[path.name].append(path)
    results_file = options.directory / RESULTS_FILE_NAME
    results_file.unlink(missing_ok=True)
    for paths in paths_by_job.values():
        append_event(results_file, "job", **summarize_history(read_history(*paths)))
    return int(print_report([options.directory]) > 0)


def main():
    commands = {"run": run_jobs, "check": check_jobs}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("command", choices=commands)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--cluster", type=Path, default="client.toml")
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--jobs", type=int, default=3, help="jobs that run at a time")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    return commands[options.command](options)


if __name__ == "__main__":
    sys.exit(main())
