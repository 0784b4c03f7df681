"""Records what Python clients send and receive during faults, and checks the record against the promises.

In the tests directory, with the lockstep package in PYTHONPATH:

    python3 -m audit.campaign local --directory NEW_DIRECTORY
    python3 -m audit.campaign external --directory DIRECTORY --cluster client.toml
    python3 -m audit.campaign check --directory DIRECTORY

`local` injects faults into a cluster in network namespaces. `external` needs DIRECTORY/audit on each machine.
Afterwards, copy those below one directory, and add a faults.jsonl with the fields of fault_loop.py.
"""

import argparse
import os
import subprocess
import sys
import time
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path

from audit import checker, clients, fault_loop
from faults.history import read_history
from faults.image_trial import ImageTrials
from faults.job_runner import RESULTS_FILE_NAME, JobRunner
from faults.namespace_cluster import NamespaceCluster
from faults.network import make_isolated_command
from faults.report import format_counts
from support.cluster import ClusterClient


def run_clients(runner, options, wait_for_faults):
    (runner.directory / "audit").mkdir(exist_ok=True)
    images = ImageTrials(runner)

    def reconstruct_image(generator):
        images.run_reconstruction(generator.choice(["file", "stored_scan"]))

    with (
        runner.repeat_in_background(partial(clients.run_gang_job, runner, options.ranks), options.jobs),
        runner.repeat_in_background(partial(clients.run_stream, runner), 2),
        runner.repeat_in_background(reconstruct_image, 1),
    ):
        wait_for_faults()
    clients.read_streams_again(runner)


def check_directory(directory):
    """Print a summary, and return the number of violations."""
    faults = read_history(*directory.rglob(fault_loop.FAULTS_FILE_NAME)).events
    images = read_history(*directory.rglob(RESULTS_FILE_NAME)).select_events("image")
    violations = [f"{image['name']}: {text}" for image in images for text in image["violations"]]
    paths_by_name = defaultdict(list)
    for path in directory.rglob("audit/*.jsonl"):
        paths_by_name[path.stem].append(path)
    counts, abort_seconds = Counter(images=len(images)), defaultdict(float)
    for name, paths in paths_by_name.items():
        history = read_history(*paths)
        violations += [f"{name}: {text}" for text in checker.check_history(history, faults)[:5]]
        counts.update(event["event"] for event in history.events)
        counts["collective_results"] += sum(event["call_count"] for event in history.select_events("round"))
        counts["restored_states"] += sum(event["round"] > 0 for event in history.select_events("restored"))
        for event in history.select_events("stream_read")[:1]:
            counts["stream_records"] += len(event["digests"])
        for attempt in history.get_attempts() if history.select_events("ended") else []:
            counts[f"{attempt['state']}_attempts"] += 1
            for fault in faults if attempt["state"] == "fenced" else []:
                if seconds := checker.measure_abort_seconds(history, attempt, fault):
                    abort_seconds[fault["kind"]] = max(abort_seconds[fault["kind"]], round(seconds, 2))
    print(f"{len(faults)} faults:", format_counts(Counter(fault["kind"] for fault in faults)))
    print("record:", format_counts(counts))
    print("longest aborts in seconds:", format_counts(abort_seconds))
    print(*violations, f"{len(violations)} violations", sep="\n")
    return len(violations)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("command", choices=["local", "external", "check"])
    parser.add_argument("--directory", type=lambda text: Path(text).resolve(), required=True)
    parser.add_argument("--cluster", type=Path, default="client.toml")
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=2, help="gang jobs that run at a time")
    parser.add_argument("--ranks", type=int, default=12, help="the maximum rank count of a gang")
    parser.add_argument("--scopes", nargs="+", choices=sorted({kind.scope for kind in fault_loop.KINDS}))
    return parser.parse_args()


def main():
    options = parse_options()
    if options.command == "external":
        runner = JobRunner(ClusterClient(options.cluster), options.directory, options.seed)
        return run_clients(runner, options, partial(time.sleep, options.seconds))
    if options.command == "local":
        if not os.environ.get("LOCKSTEP_AUDIT_IS_ISOLATED"):
            command = make_isolated_command(sys.executable, "-m", "audit.campaign", *sys.argv[1:])
            return subprocess.call(command, env=dict(os.environ, LOCKSTEP_AUDIT_IS_ISOLATED="1"))
        runner = JobRunner(NamespaceCluster(options.directory), options.directory, options.seed)
        inject_faults = partial(fault_loop.inject_faults, runner, options.seconds, options.scopes)
        run_clients(runner, options, inject_faults)
    return int(check_directory(options.directory) > 0)


if __name__ == "__main__":
    sys.exit(main())
