"""An mpi4py program that estimates pi, and resumes from its checkpoint when the gang is retried.

lockstep run --ranks 10 -- /usr/bin/python3 examples/mpi4py_resume.py --crash-round 25
"""
import argparse
import os
import signal
from types import SimpleNamespace

import numpy as np
from mpi4py import MPI

import lockstep

ROUND_COUNT, SAMPLES_PER_ROUND = 40, 10_000


def estimate_pi(gang: lockstep.Gang, crash_round: int | None) -> None:
    world = MPI.COMM_WORLD
    shared = SimpleNamespace(hit_count=0)
    random = np.random.default_rng(world.rank)
    restored_round = ROUND_COUNT
    for round_number in gang.iterate_rounds(ROUND_COUNT, shared, rank_state={"random": random}):
        restored_round = min(restored_round, round_number - 1)
        is_inside = np.hypot(*random.random((2, SAMPLES_PER_ROUND))) < 1
        shared.hit_count += world.allreduce(int(is_inside.sum()))
        if (gang.attempt_number, world.rank, round_number) == (1, 1, crash_round):
            gang.wait_for_checkpoint()
            os.kill(os.getpid(), signal.SIGKILL)
    if world.rank == 0:
        pi = 4 * shared.hit_count / (world.size * ROUND_COUNT * SAMPLES_PER_ROUND)
        print(f"ranks={world.size} restored_round={restored_round} result={pi}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--crash-round", type=int, help="kill rank 1 of the first attempt in this round")
    lockstep.run_gang_function(lambda gang: estimate_pi(gang, parser.parse_args().crash_round))
