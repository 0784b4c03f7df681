"""Like time_mpi.c, for the backend of torch.distributed in the first argument.

The operation "training_step" is one of DistributedDataParallel, on a model whose parameters have BYTES.
"""
import sys
import time
from collections.abc import Callable

import torch
import torch.distributed as distributed

import lockstep.torch  # noqa: F401

LAYER_COUNT = 4


def create_operation(name: str, element_count: int) -> Callable[[], object]:
    if name == "allreduce":
        values = torch.zeros(element_count)
        return lambda: distributed.all_reduce(values)
    width = max(1, int((element_count / LAYER_COUNT) ** 0.5))
    layers = torch.nn.Sequential(*(torch.nn.Linear(width, width) for _ in range(LAYER_COUNT)))
    model, features = torch.nn.parallel.DistributedDataParallel(layers), torch.ones(8, width)
    return lambda: model(features).sum().backward()


def time_calls(operation: Callable[[], object], call_count: int) -> float:
    distributed.barrier()
    start_time = time.perf_counter()
    for _ in range(call_count):
        operation()
    seconds = torch.tensor((time.perf_counter() - start_time) / call_count)
    distributed.all_reduce(seconds, distributed.ReduceOp.MAX)
    return float(seconds)


if __name__ == "__main__":
    distributed.init_process_group(sys.argv[1])
    for name, size_bytes in zip(sys.argv[2::2], sys.argv[3::2]):
        operation = create_operation(name, int(size_bytes) // 4)
        time_calls(operation, 2)
        seconds = time_calls(operation, 3 + int(0.05 / time_calls(operation, 1)))
        if distributed.get_rank() == 0:
            print(name, size_bytes, seconds)
    # Without an orderly end, Gloo sometimes aborts while the interpreter exits.
    distributed.barrier()
    del operation
    distributed.destroy_process_group()
