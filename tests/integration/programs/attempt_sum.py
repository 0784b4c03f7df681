"""Usage: attempt_sum.py mpi4py|torch DIRECTORY. Checks sums until 50 rounds after `resumed` exists there."""

import os
import sys
import time
from pathlib import Path

LIBRARY, DIRECTORY = sys.argv[1], Path(sys.argv[2])
ATTEMPT_NUMBER = int(os.environ["LOCKSTEP_ATTEMPT_NUMBER"])

if LIBRARY == "mpi4py":
    from mpi4py import MPI

    compute_sum = MPI.COMM_WORLD.allreduce
else:
    import torch

    torch.distributed.init_process_group("gloo")

    def compute_sum(value):
        torch.distributed.all_reduce(total := torch.tensor(value))
        return int(total)


remaining_round_count = 50
while remaining_round_count > 0:
    assert compute_sum(ATTEMPT_NUMBER) == ATTEMPT_NUMBER * int(os.environ["WORLD_SIZE"])
    (DIRECTORY / f"running-{ATTEMPT_NUMBER}").touch()
    remaining_round_count -= compute_sum(int((DIRECTORY / "resumed").exists())) > 0
    time.sleep(0.02)
