"""Summarizes campaigns. Usage: python3 -m faults.report DIRECTORY..."""

import statistics
import sys
from collections import Counter, defaultdict
from pathlib import Path

from faults.history import read_history
from faults.job_runner import RESULTS_FILE_NAME


def format_counts(counts):
    return ", ".join(f"{name} {count}" for name, count in sorted(counts.items()))


def format_durations(durations):
    if not durations:
        return f"{0:5} {'':7} {'':7}"
    return f"{len(durations):5} {statistics.median(durations):7.3f} {max(durations):7.3f}"


def print_timing_table(jobs):
    """Added time requires the fault-free jobs of the timing scenario."""
    baselines = [job["duration_seconds"] for job in jobs if job["name"].startswith("baseline")]
    abort_durations, added_durations = defaultdict(list), defaultdict(list)
    for job in jobs:
        for fault in job["faults"]:
            kind = fault["kind"] if len(job["faults"]) == 1 else "(two faults)"
            if fault["abort_seconds"] is not None:
                abort_durations[kind].append(fault["abort_seconds"])
            if baselines:
                added_durations[kind].append(job["duration_seconds"] - statistics.median(baselines))
    print(f"{'seconds':32} abort: n, median, max   added: n, median, max")
    for kind in sorted(abort_durations.keys() | added_durations.keys()):
        print(
            f"{kind:32} {format_durations(abort_durations[kind])}   {format_durations(added_durations[kind])}"
        )


def print_report(directories):
    """Return the number of violations."""
    results = [
        result | {"directory": path.parent}
        for directory in directories
        for path in sorted(directory.rglob(RESULTS_FILE_NAME))
        for result in read_history(path).events
    ]
    jobs = [result for result in results if result["event"] == "job"]
    faults = [fault for result in results for fault in result.get("faults", [])]
    images = [result for result in results if "frame_counts" in result]
    fenced_count = sum(len(job["abort_reasons"]) for job in jobs)
    print(f"{len(jobs)} jobs, {len(faults)} faults, {fenced_count} fenced attempts")
    incomplete_count = sum(image["frame_counts"]["missing"] > 0 for image in images)
    print(f"{len(images)} images compared, {incomplete_count} of them with missing frames")
    print(
        "final checks:",
        format_counts(Counter(result["name"] for result in results if result["event"] == "check")),
    )
    print("events:", format_counts(sum((Counter(job["event_counts"]) for job in jobs), Counter())))
    print("faults by observed phase:", format_counts(Counter(fault["phase"] for fault in faults)))
    print("faults by kind:", format_counts(Counter(fault["kind"] for fault in faults)))
    print_timing_table(jobs)
    for result in results:
        if result.get("measurements"):
            print(f"{result['name']}: {format_counts(result['measurements'])}")
        for violation in result["violations"]:
            print(f"VIOLATION {result['directory']} {result['name']} {result.get('plan', '')}: {violation}")
    violation_count = sum(len(result["violations"]) for result in results)
    print(f"{violation_count} violations")
    return violation_count


if __name__ == "__main__":
    sys.exit(int(print_report([Path(argument) for argument in sys.argv[1:]]) > 0))
