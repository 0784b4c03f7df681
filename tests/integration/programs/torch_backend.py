"""Compares each operation of the backend "lockstep" with its definition, and its training with Gloo's."""
import torch
import torch.distributed as distributed
from torch.nn.parallel import DistributedDataParallel

import lockstep.torch


def check_equal(actual, expected):
    assert torch.equal(actual, torch.as_tensor(expected).to(actual.dtype)), f"{actual} != {expected}"


def check_reductions(rank, rank_count):
    ranks = torch.arange(rank_count) + 1
    results = {"SUM": ranks.sum(), "PRODUCT": ranks.prod(), "MIN": 1, "MAX": rank_count}
    for dtype in (torch.float32, torch.float16, torch.bfloat16, torch.int8, torch.int64, torch.uint8):
        for name, expected in results.items():
            values = torch.full((2, 3), rank + 1, dtype=dtype)
            distributed.all_reduce(values[:, 1], getattr(distributed.ReduceOp, name))
            check_equal(values, [[rank + 1, int(expected), rank + 1]] * 2)
    values = torch.tensor([rank + 1.0], requires_grad=True)
    distributed.all_reduce(values, distributed.ReduceOp.AVG, async_op=True).wait()
    check_equal(values, [(rank_count + 1) / 2])
    flags, numbers = torch.tensor([rank == 1, False]), torch.tensor([1j * rank])
    for tensor in (flags, numbers):
        distributed.all_reduce(tensor)
    check_equal(flags, [True, False])
    check_equal(numbers, [1j * sum(range(rank_count))])
    values = torch.tensor([rank + 1])
    distributed.reduce(values, 1)
    check_equal(values, [ranks.sum() if rank == 1 else rank + 1])
    distributed.reduce_scatter(values, list(ranks[:, None]))
    check_equal(values, [(rank + 1) * rank_count])


def check_movements(rank, rank_count):
    values, blocks = torch.tensor([rank]), torch.zeros(rank_count, 1, dtype=int)
    expected = torch.arange(rank_count)[:, None]
    distributed.all_gather(list(blocks), values)
    check_equal(blocks, expected)
    distributed.all_gather_into_tensor(blocks.zero_(), values)
    check_equal(blocks, expected)
    blocks.zero_()
    distributed.gather(values, list(blocks) if rank == 1 else None, 1)
    check_equal(blocks, expected * (rank == 1))
    distributed.scatter(values, list(10 * expected) if rank == 1 else None, 1)
    check_equal(values, [10 * rank])
    distributed.all_to_all(list(blocks), list(expected + 10 * rank))
    check_equal(blocks, 10 * expected + rank)
    rows = torch.zeros(sum(range(rank_count)), 2)
    sent_rows = torch.full((rank * rank_count, 2), 1.0 * rank)
    distributed.all_to_all_single(rows, sent_rows, list(range(rank_count)))
    check_equal(rows, [[peer, peer] for peer in range(rank_count) for _ in range(peer)])
    halves = torch.tensor([rank], dtype=torch.bfloat16)
    distributed.broadcast(halves, 2)
    check_equal(halves, [2])
    request = distributed.irecv(values, (rank - 1) % rank_count)
    distributed.send(torch.tensor([rank]), (rank + 1) % rank_count)
    request.wait()
    check_equal(values, [(rank - 1) % rank_count])
    objects = [None] * rank_count
    distributed.all_gather_object(objects, "x" * rank)
    assert objects == ["x" * peer for peer in range(rank_count)]
    distributed.barrier()


def check_subgroup(rank):
    group, values = distributed.new_group([0, 2]), torch.tensor([rank + 1])
    if rank in (0, 2):
        distributed.all_reduce(values, group=group)
        check_equal(values, [4])


def train_model(rank, group):
    torch.manual_seed(rank)
    layers = torch.nn.Sequential(torch.nn.Linear(4, 3), torch.nn.BatchNorm1d(3), torch.nn.Linear(3, 1))
    model = DistributedDataParallel(layers, process_group=group, find_unused_parameters=True)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    with model.join():
        for _ in range(5 + rank % 2):
            optimizer.zero_grad()
            (model(torch.randn(8, 4)) - rank).square().mean().backward()
            optimizer.step()
    return torch.nn.utils.parameters_to_vector(model.parameters())


def check_backend():
    distributed.init_process_group("lockstep")
    rank, rank_count = distributed.get_rank(), distributed.get_world_size()
    check_reductions(rank, rank_count)
    check_movements(rank, rank_count)
    check_subgroup(rank)
    expected = train_model(rank, distributed.new_group(backend="gloo"))
    torch.testing.assert_close(train_model(rank, None), expected)
    with lockstep.open_gang() as gang:
        gang.write_output([int(gang.allreduce(1))])
    distributed.destroy_process_group()


if __name__ == "__main__":
    check_backend()
