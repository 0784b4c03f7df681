"""Scan.share_frames and lockstep.SharedWork, through examples/numpy_shared_solver.py."""
import shutil
import sys

import pytest

from support.cluster import REPOSITORY_DIRECTORY, get_gang_stage
from support.scans import read_image

USER_CODE = """
import os
import signal
import time

import lockstep
from numpy_shared_solver import solve_scan

def delay_one_rank_and_kill_another(gang, scan):
    iterate_items = lockstep.SharedWork.iterate_items
    item_counts = []

    def iterate_slowly(work):
        item_counts.append(0)
        for index in iterate_items(work):
            item_counts[-1] += 1
            time.sleep(0.05 if gang.rank == 1 else 0)
            yield index
        if gang.attempt_number == 1 and len(item_counts) == 15 and gang.rank == 2:
            gang.wait_for_checkpoint()
            os.kill(os.getpid(), signal.SIGKILL)

    lockstep.SharedWork.iterate_items = iterate_slowly
    solution = solve_scan(gang, scan)
    # An equal share has 12 of the 100 frames.
    assert gang.rank != 1 or min(item_counts) < 8, item_counts
    return solution
"""


def test_image_has_the_same_bits_with_a_slow_rank_and_a_restart(shared_cluster, small_scan, tmp_path):
    shutil.copy(REPOSITORY_DIRECTORY / "examples/numpy_shared_solver.py", tmp_path)
    (tmp_path / "user.py").write_text(USER_CODE)

    def reconstruct(function, rank_count):
        path = tmp_path / f"{rank_count}.h5"
        settings = dict(solver=f"{tmp_path}/user.py:{function}", ranks=rank_count, rounds=30, output=path)
        options = small_scan.get_arguments(python=sys.executable, **settings)
        return shared_cluster.run_json("reconstruct", small_scan.scan_path, *options), path

    report, expected_path = reconstruct("solve_scan", 1)
    assert small_scan.compute_error(expected_path) == pytest.approx(report["error"], rel=0.01)
    assert report["error"] < 3 * report["model"]["noise_floor"]
    report, path = reconstruct("delay_one_rank_and_kill_another", 8)
    attempts = get_gang_stage(shared_cluster.get_job(report["job_id"]))["attempts"]
    assert [attempt["restored_round"] for attempt in attempts] == [0, 10]
    assert read_image(path) == read_image(expected_path)
