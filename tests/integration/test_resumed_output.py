"""A resumed gang has the output of a run without failures, or fails with an error that names the remedy."""

import dataclasses
import functools
import itertools

import numpy as np
import pytest

import lockstep
from support.cluster import get_gang_stage
from support.job_program import SubmittedJob
from support.python_client import connect_test_module

RANK_COUNT = 2
ROUNDS = [1, 2, 3, 4, 5, 6]
TRAILING_REMEDY = "write a round's records before its save_checkpoint"


def inject_failure(gang, round_number):
    """Attempts 1 to 3 fail after the checkpoints of rounds 2, 4 and 6."""
    if gang.rank == 0 and round_number == 2 * gang.attempt_number <= 6:
        gang.wait_for_checkpoint()
        raise RuntimeError("injected failure")


def save_round(gang, round_number):
    gang.save_checkpoint(round_number)
    inject_failure(gang, round_number)


def yield_rounds(gang, restored_round):
    for round_number in ROUNDS[restored_round:]:
        yield round_number
        save_round(gang, round_number)


def broadcast_round(gang, root=0):
    return int(gang.allreduce(gang.restore_checkpoint().round_number if gang.rank == root else 0))


def write_value(gang, value):
    gang.write_output([value])


def yield_header_before_broadcast(gang, _, root=0):
    yield "header"
    yield from yield_rounds(gang, broadcast_round(gang, root))


def yield_headers_after_restore(gang, _):
    restored_round = gang.restore_checkpoint().round_number
    for name in ("a", "b"):
        yield name
    yield from ["c"]
    write_value(gang, "d")
    yield from yield_rounds(gang, restored_round)
    yield "a"


def yield_equal_records(gang, _):
    round_number = broadcast_round(gang)
    yield "equal"
    while round_number < 6:
        round_number += 1
        try:
            yield from ["equal"] * (round_number % 3)
            yield {1: "equal"}[round_number]
        except KeyError:
            yield "equal"
        save_round(gang, round_number)


def yield_conditional_header(gang, _):
    restored_round = broadcast_round(gang)
    if restored_round == 0:
        yield "header"
    yield from yield_rounds(gang, restored_round)


def write_header_in_idle_ranks(gang, _):
    restored_round = gang.restore_checkpoint().round_number
    write_value(gang, "header")
    for round_number in ROUNDS[restored_round:]:
        write_value(gang, round_number)
        gang.run_on_first_ranks(1, lambda: save_round(gang, round_number))


def save_before_next_round(gang, _):
    restored_round = gang.restore_checkpoint().round_number
    for index in range(restored_round, 6):
        if index > restored_round and index % 2 == 0:
            save_round(gang, index)
        yield index + 1


def save_at_start_of_while_loop(gang, _):
    index = restored_round = gang.restore_checkpoint().round_number
    while index < 6:
        if index > restored_round:
            save_round(gang, index)
        write_value(gang, index + 1)
        index += 1


def call_rounds_through_map(gang, _):
    def run_round(round_number):
        yield "equal"
        save_round(gang, round_number)

    restored_round = gang.restore_checkpoint().round_number
    return itertools.chain.from_iterable(map(run_round, ROUNDS[restored_round:]))


def write_rounds_through_map(gang, _):
    def run_round(round_number):
        write_value(gang, "equal")
        save_round(gang, round_number)

    restored_round = gang.restore_checkpoint().round_number
    list(map(run_round, ROUNDS[restored_round:]))


def yield_epochs(gang, _, epoch_length=5, has_header=False):
    restored_round = gang.restore_checkpoint().round_number
    for epoch in range(restored_round // epoch_length, 2):
        if has_header:
            yield "header"
        for index in range(max(restored_round, epoch * epoch_length), (epoch + 1) * epoch_length):
            save_round(gang, index + 1)
        yield epoch


def save_once(gang, _, has_resume_branch=True):
    if gang.restore_checkpoint().round_number == 0:
        gang.save_checkpoint(2)
        inject_failure(gang, 2)
        yield "result"
    elif has_resume_branch:
        yield "result"


def ignore_checkpoints(gang, _):
    yield "header"
    for index in (-1, 0):
        save_round(gang, 2 * gang.attempt_number + index + (gang.attempt_number == 3))
        yield index


def yield_after_save(gang, _, interval=1, yielding_rounds=ROUNDS):
    for round_number in range(gang.restore_checkpoint().round_number + 1, 7):
        if round_number % interval == 0:
            save_round(gang, round_number)
        if round_number in yielding_rounds:
            yield round_number


def write_after_save(gang, _, first_round=1, last_round=6):
    for round_number in range(max(first_round, broadcast_round(gang) + 1), last_round + 1):
        save_round(gang, round_number)
        write_value(gang, round_number)


def yield_changed_header(gang, _):
    restored_round = gang.restore_checkpoint().round_number
    yield "attempt", gang.attempt_number
    yield from yield_rounds(gang, restored_round)


@pytest.fixture
def run_gang(shared_cluster):
    with connect_test_module(shared_cluster, __name__, max_user_failures=5) as client:

        def run(function):
            job = client.parallelize([0]).map_gang(function, RANK_COUNT).submit()
            records = job.collect()
            if get_gang_stage(shared_cluster.get_job(job.job_id))["attempts"][-1]["restored_round"] == 0:
                pytest.fail("the gang did not resume")
            return records

        yield run


@pytest.mark.parametrize(
    "function, expected",
    [
        (yield_header_before_broadcast, ["header", *ROUNDS]),
        (yield_headers_after_restore, [*"abcd", *ROUNDS, "a"]),
        (yield_equal_records, ["equal"] * 13),
        (yield_conditional_header, ["header", *ROUNDS]),
        (write_header_in_idle_ranks, ["header", *ROUNDS]),
        (save_before_next_round, ROUNDS),
        (save_at_start_of_while_loop, ROUNDS),
        (call_rounds_through_map, ["equal"] * 6),
        (write_rounds_through_map, ["equal"] * 6),
        (yield_epochs, [0, 1]),
        (save_once, ["result"]),
        (ignore_checkpoints, ["header", -1, 0]),
    ],
)
def test_each_record_appears_once(run_gang, function, expected):
    assert run_gang(function) == expected * RANK_COUNT


def test_header_with_arrays_and_classes_is_recognized(run_gang):
    @dataclasses.dataclass
    class Header:
        names: set
        values: np.ndarray

    def yield_header(gang, _):
        restored_round = gang.restore_checkpoint().round_number
        yield from [Header({"x", "names"}, np.ones((300, 100)).T)] * 3
        yield from yield_rounds(gang, restored_round)

    assert [type(record) for record in run_gang(yield_header)] == ([Header] * 3 + [int] * 6) * RANK_COUNT


@pytest.mark.parametrize(
    "function, arguments, remedy",
    [
        (yield_after_save, {}, TRAILING_REMEDY),
        (yield_after_save, {"interval": 2}, TRAILING_REMEDY),
        (yield_after_save, {"yielding_rounds": [2]}, TRAILING_REMEDY),
        (write_after_save, {"first_round": 2}, TRAILING_REMEDY),
        (write_after_save, {"last_round": 2}, TRAILING_REMEDY),
        (yield_epochs, {"epoch_length": 2}, TRAILING_REMEDY),
        (yield_epochs, {"has_header": True}, "only if the restored round precedes that iteration"),
        (save_once, {"has_resume_branch": False}, TRAILING_REMEDY),
        (yield_changed_header, {}, "write it before this rank calls restore_checkpoint"),
        (yield_header_before_broadcast, {"root": 1}, "call restore_checkpoint in rank 0"),
    ],
)
def test_wrong_output_is_refused(run_gang, function, arguments, remedy):
    with pytest.raises(lockstep.JobFailedError, match=remedy):
        run_gang(functools.partial(function, **arguments))


def mark_ambiguous(mode):
    reason = "a correct C++ program makes the same calls: journal/bug-58-resumed-gang-records.md"
    return pytest.param(mode, marks=pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError))


@pytest.mark.parametrize(
    "mode", ["broadcast", "send", mark_ambiguous("late_header"), mark_ambiguous("trailing_record")]
)
def test_each_record_of_cpp_gang_appears_once(shared_cluster, mode):
    job = SubmittedJob(shared_cluster, "write_header_and_rounds", mode, RANK_COUNT)
    assert job.read_rows() == [(value,) for value in range(10)] * RANK_COUNT
    assert [attempt["restored_round"] for attempt in job.get_attempts()] == [0, 4, 8]


def test_changed_header_of_cpp_gang_is_refused(shared_cluster):
    job = SubmittedJob(shared_cluster, "write_header_and_rounds", "changed_header", RANK_COUNT)
    assert "call restored_round in every rank" in job.read_error()


@pytest.mark.xfail(strict=True, reason="the outer loop has no integer counter", raises=AssertionError)
def test_record_after_inner_loop_survives_without_counter(run_gang):
    def yield_names(gang, _):
        round_number = gang.restore_checkpoint().round_number
        for name in itertools.islice("ab", round_number // 2, None):
            for _ in range(2):
                round_number += 1
                save_round(gang, round_number)
            yield name

    assert run_gang(yield_names) == ["a", "b"] * RANK_COUNT
