"""Tensors in collectives and checkpoints, and the backend "lockstep" of torch.distributed."""

import os
import runpy
import signal
import sys
from pathlib import Path

import pytest

from support.python_client import connect_test_module

BACKEND_PROGRAM = str(Path(__file__).parent / "programs/torch_backend.py")


@pytest.fixture
def source(start_cluster):
    with connect_test_module(start_cluster(worker_count=2, slot_count=2), __name__) as client:
        yield client.parallelize([0])


def test_backend_works_in_a_program_and_in_a_gang_function(source):
    assert source.map_program([sys.executable, BACKEND_PROGRAM], 3).collect() == [3, 3, 3]
    function_dataset = source.map_gang(lambda *_: runpy.run_path(BACKEND_PROGRAM)["check_backend"](), 3)
    assert function_dataset.collect() == [3, 3, 3]


def describe_error(function):
    try:
        function()
    except (TypeError, ValueError) as error:
        return str(error)


def use_tensors(gang, _):
    import torch

    parameter = torch.nn.Parameter(torch.ones(2, 2))
    halves, flags = torch.zeros(2, dtype=torch.bfloat16), torch.tensor([gang.rank == 1])
    state = {"parameter": parameter, "halves": halves, "flags": flags, "replaced": torch.zeros(1)}
    for round_number in gang.iterate_rounds(2, state, checkpoint_interval=1):
        if (gang.attempt_number, gang.rank, round_number) == (1, 0, 2):
            gang.wait_for_checkpoint()
            os.kill(os.getpid(), signal.SIGKILL)
        assert gang.allreduce(parameter, out=parameter) is parameter
        halves += gang.rank
        gang.broadcast(halves, root=1)
        gang.start.broadcast(flags, root=1).wait()
        state["replaced"] = state["replaced"] + 1
    yield parameter.tolist(), halves.tolist(), flags.tolist(), state["replaced"].tolist()
    numbers = torch.tensor([1j, 2j])
    yield gang.allreduce(numbers.conj()).tolist(), gang.allgather(parameter.T[0] * gang.rank).tolist()
    yield [describe_error(lambda: gang.broadcast(out)) for out in (numbers.conj(), parameter[:, 0], [1])]


def test_tensors_are_changed_in_place_and_restored(source):
    state, results, errors = source.map_gang(use_tensors, 2).collect()[:3]
    assert state == ([[4, 4], [4, 4]], [2, 2], [True], [2])
    assert results == ([-2j, -4j], [[0, 0], [4, 4]])
    assert errors == [
        "the output is a conjugated or negated view of a tensor",
        "the array must be C-contiguous",
        "the output is a list, expected an array or a DLPack object",
    ]
