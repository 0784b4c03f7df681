"""A PyTorch data-parallel loop that resumes from its checkpoint when the gang is retried.

lockstep run --ranks 4 -- /usr/bin/python3 examples/torch_resume.py --crash-round 25
"""
import argparse
import os
import signal

import torch

import lockstep

ROUND_COUNT = 40


def train_model(gang: lockstep.Gang, crash_round: int | None) -> None:
    torch.distributed.init_process_group("gloo")
    torch.manual_seed(0)
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 1))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.5)
    restored_round = ROUND_COUNT
    for round_number in gang.iterate_rounds(ROUND_COUNT, {"model": model, "optimizer": optimizer}):
        restored_round = min(restored_round, round_number - 1)
        torch.manual_seed(round_number * gang.rank_count + gang.rank)
        features = torch.randn(64, 4)
        optimizer.zero_grad()
        torch.nn.functional.mse_loss(model(features), features.sum(dim=1, keepdim=True)).backward()
        optimizer.step()
        if (gang.attempt_number, gang.rank, round_number) == (1, 1, crash_round):
            gang.wait_for_checkpoint()
            os.kill(os.getpid(), signal.SIGKILL)
    if gang.rank == 0:
        weight_sum = model.module.weight.sum().item()
        world_size = torch.distributed.get_world_size()
        print(f"ranks={world_size} restored_round={restored_round} result={weight_sum}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--crash-round", type=int, help="kill rank 1 of the first attempt in this round")
    lockstep.run_gang_function(lambda gang: train_model(gang, parser.parse_args().crash_round))
