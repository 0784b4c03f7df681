"""Sums its stage input in 3 rounds with the library argv[1]. Killed in round 1, paused in round 2."""

import os
import signal
import sys

import lockstep

SIGNAL_BY_ROUND = {1: signal.SIGKILL, 2: signal.SIGSTOP}


def initialize_mpi4py():
    from mpi4py.MPI import COMM_WORLD

    return COMM_WORLD.rank, COMM_WORLD.size, COMM_WORLD.allreduce


def initialize_torch():
    import torch

    def allreduce(value):
        total = torch.tensor([value])
        torch.distributed.all_reduce(total)
        return int(total)

    torch.distributed.init_process_group("gloo")
    return torch.distributed.get_rank(), torch.distributed.get_world_size(), allreduce


def sum_input(gang):
    rank, world_size, allreduce = {"mpi4py": initialize_mpi4py, "torch": initialize_torch}[sys.argv[1]]()
    local_sum = sum(gang.read_input())
    restored_round, total, _ = gang.restore_checkpoint(0)
    for round_number in range(restored_round + 1, 4):
        total += allreduce(local_sum)
        gang.save_checkpoint(round_number, total)
        if rank == world_size - 1 and round_number in SIGNAL_BY_ROUND:
            gang.wait_for_checkpoint()
            os.kill(os.getpid(), SIGNAL_BY_ROUND[round_number])
    gang.write_output([(rank, world_size, gang.attempt_number, restored_round, total)])


lockstep.run_gang_function(sum_input)
