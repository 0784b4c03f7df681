"""Kills and briefly pauses the solver's ranks, and compares each image with that of one fault-free rank.

Usage, in the tests directory: python3 -m audit.solver_restores NEW_DIRECTORY SECONDS SEED
"""

import random
import signal
import sys
import time
from pathlib import Path

from faults.image_trial import read_image
from faults.namespace_cluster import pause_processes, send_signal
from support.cluster import LocalCluster, get_gang_stage, run_lockstep, wait_until

# Large enough that nodes have interior frames, which overlap the allreduce.
SCAN_ARGUMENTS = "--frames 1200 --object-size 320 --probe-size 32 --detector-height 32 --detector-width 32"
SOLVER_OPTIONS = ("", "--momentum 0.6", "--probe-modes 2 --momentum 0.5", "--position-mode subpixel")
SOLVER_OPTIONS += ("--update-mode synchronous", "--object-delay 2")
MAXIMUM_KILL_COUNT = 12


def disturb_ranks(cluster, job_id, generator):
    """Kill a rank of each attempt that has committed a checkpoint. Return the restored rounds."""
    while (job := cluster.get_job(job_id))["state"] in ("queued", "running"):
        stage = get_gang_stage(job)
        for attempt in stage["attempts"][-1:]:
            pids = [rank["pid"] for rank in attempt["ranks"]] if attempt["state"] == "running" else [None]
            for _ in range(3):
                with pause_processes([generator.choice(pids)]):
                    time.sleep(generator.uniform(0, 0.02))
            has_progressed = stage["acknowledged_round"] > attempt["restored_round"]
            if has_progressed and attempt["attempt_number"] <= MAXIMUM_KILL_COUNT:
                send_signal([generator.choice(pids)], signal.SIGKILL)
    return [attempt["restored_round"] for attempt in get_gang_stage(job)["attempts"][1:]]


def run_trials(cluster, seconds, seed):
    """Return the number of wrong images."""
    scan, probe, result = (cluster.directory / name for name in ("scan.cxi", "probe.npy", "result.h5"))
    outputs = ["--write-scan", scan, "--write-probe", probe]
    run_lockstep("simulate", *SCAN_ARGUMENTS.split(), "--seed", seed, *outputs)
    command = ["reconstruct", scan, "--probe", probe, "--rounds", 80, "--output", result]
    expected_images = {}
    for options in SOLVER_OPTIONS:
        cluster.run(*command, *options.split(), "--ranks", 1, "--checkpoint-interval", 0)
        expected_images[options] = read_image(result)
    assert len(set(map(tuple, expected_images.values()))) > 1, "the comparison cannot fail"

    generator, restored_rounds, outcomes = random.Random(seed), [], []
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        options = SOLVER_OPTIONS[len(outcomes) % len(SOLVER_OPTIONS)]
        arguments = [*options.split(), "--ranks", generator.randint(2, 12)]
        arguments += ["--checkpoint-interval", generator.choice([1, 1, 2, 3])]
        arguments += ["--allreduce", generator.choice(["region", "region", "dense"])]
        job_count = len(cluster.list_jobs())
        process = cluster.start_command(*command, *arguments)
        (job,) = wait_until(lambda: cluster.list_jobs()[job_count:])
        rounds = disturb_ranks(cluster, job["job_id"], generator)
        errors = process.communicate()[1]
        outcomes.append(process.returncode == 0 and read_image(result) == expected_images[options])
        restored_rounds += rounds
        if not outcomes[-1]:
            print(f"VIOLATION with {arguments} after restoring {rounds}: {errors.splitlines()[-1:]}")
    print(f"{len(outcomes)} images, {len(restored_rounds)} restores of {len(set(restored_rounds))} rounds")
    return outcomes.count(False)


def main():
    cluster = LocalCluster(Path(sys.argv[1]), slot_count=4)
    cluster.start()
    try:
        return int(run_trials(cluster, float(sys.argv[2]), int(sys.argv[3])) > 0)
    finally:
        cluster.close()


if __name__ == "__main__":
    sys.exit(main())
