"""Usage: hosted_program.py mpi4py|torch PHASE. In attempt 1, the last rank remains in PHASE."""

import os
import signal
import sys

LIBRARY, FAULT_PHASE = sys.argv[1:]
RANK, RANK_COUNT = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
ATTEMPT_NUMBER = int(os.environ["LOCKSTEP_ATTEMPT_NUMBER"])


def enter_phase(phase):
    if (phase, ATTEMPT_NUMBER, RANK) == (FAULT_PHASE, 1, RANK_COUNT - 1):
        print("waiting", flush=True)
        signal.pause()


if LIBRARY == "mpi4py":
    enter_phase("initialization")
    from mpi4py import MPI

    enter_phase("collective")
    total = MPI.COMM_WORLD.allreduce(ATTEMPT_NUMBER)
    enter_phase("finalization")
    MPI.Finalize()
else:
    import torch

    enter_phase("initialization")
    torch.distributed.init_process_group("gloo")
    enter_phase("collective")
    torch.distributed.all_reduce(total := torch.tensor(ATTEMPT_NUMBER))
    enter_phase("finalization")
    torch.distributed.destroy_process_group()
enter_phase("exit")
print(f"attempt {ATTEMPT_NUMBER} has the sum {int(total)}")
