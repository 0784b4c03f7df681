"""Runs a fault scenario on clusters in network namespaces and reports every violated promise.

Usage, in the tests directory: python3 -m faults.campaign SCENARIO --directory NEW_DIRECTORY [OPTION...]
It needs the built programs, iproute2, nftables, and either root or unprivileged user namespaces.
"""

import argparse
import subprocess
import sys
import traceback
from pathlib import Path

from faults import scenarios
from faults.fault_plan import parse_plan
from faults.image_trial import SOURCES
from faults.job_runner import JobRunner
from faults.namespace_cluster import NamespaceCluster
from faults.network import make_isolated_command
from faults.report import print_report

SCENARIOS = {
    "listed": scenarios.run_listed_faults,
    "random": scenarios.run_random_faults,
    "images": scenarios.run_image_faults,
    "timing": scenarios.run_timed_faults,
    "leaks": scenarios.run_leak_test,
    "saturation": scenarios.run_saturation_test,
    "slow-links": scenarios.run_slow_link_test,
}


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name}: {function.__doc__}" for name, function in SCENARIOS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--directory", type=Path, required=True, help="receives data, logs and histories")
    parser.add_argument("--clusters", type=int, default=1, help="clusters that run side by side")
    parser.add_argument(
        "--seed", type=int, default=1, help="of the first cluster; the others count up from it"
    )
    parser.add_argument("--count", type=int, default=sys.maxsize, help="limit of each cluster's trials")
    parser.add_argument("--seconds", type=float, default=600, help="no trial starts after this time")
    parser.add_argument("--background-jobs", type=int, default=2, help="jobs that run beside each trial")
    parser.add_argument(
        "--plans", type=parse_plan, nargs="+", default=[], metavar="PHASE:KIND[+KIND][:SECONDS]"
    )
    parser.add_argument("--sources", choices=SOURCES, nargs="+", default=SOURCES, help="of the images")
    parser.add_argument("--isolated-seed", type=int, help=argparse.SUPPRESS)
    return parser.parse_args()


def run_scenario(options):
    directory = options.directory.resolve() / f"seed-{options.isolated_seed}"
    runner = JobRunner(NamespaceCluster(directory), directory, options.isolated_seed)
    try:
        SCENARIOS[options.scenario](runner, options)
        scenarios.check_aborts_and_quarantines(runner)
    except Exception:
        runner.record_check("scenario", [traceback.format_exc()])


def main():
    options = parse_options()
    if options.isolated_seed is not None:
        return run_scenario(options)
    command = [sys.executable, "-m", "faults.campaign", *sys.argv[1:]]
    processes = [
        subprocess.Popen(make_isolated_command(*command, "--isolated-seed", options.seed + index))
        for index in range(options.clusters)
    ]
    exit_statuses = [process.wait() for process in processes]
    violation_count = print_report([options.directory])
    return int(violation_count > 0 or any(exit_statuses))


if __name__ == "__main__":
    sys.exit(main())
