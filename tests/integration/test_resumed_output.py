"""A resumed gang has the output of a run without failures."""

import itertools
import os
import signal

import lockstep
import pytest

from support.cluster import get_gang_stage
from support.job_program import SubmittedJob
from support.python_client import connect_test_module

RANK_COUNT = 2
ROUNDS = [1, 2, 3, 4, 5, 6]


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


def broadcast_round(gang):
    return int(gang.allreduce(gang.restore_checkpoint().round_number if gang.rank == 0 else 0))


def write_value(gang, value):
    gang.write_output([value])


def yield_header_before_broadcast(gang, _):
    yield "header"
    yield from yield_rounds(gang, broadcast_round(gang))


def yield_headers_after_restore(gang, _):
    restored_round = gang.restore_checkpoint().round_number
    for name in ("a", "b"):
        yield name
    yield from ["c"]
    write_value(gang, "d")
    yield from yield_rounds(gang, restored_round)
    yield "a"


def yield_conditional_header(gang, _):
    restored_round = broadcast_round(gang)
    if restored_round == 0:
        yield "header"
    yield from yield_rounds(gang, restored_round)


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


def yield_epochs(gang, _, epoch_length=5):
    restored_round = gang.restore_checkpoint().round_number
    for epoch in range(restored_round // epoch_length, 2):
        for index in range(max(restored_round, epoch * epoch_length), (epoch + 1) * epoch_length):
            save_round(gang, index + 1)
        yield epoch


def save_once(gang, _):
    if gang.restore_checkpoint().round_number == 0:
        gang.save_checkpoint(2)
        inject_failure(gang, 2)
        yield "result"
    else:
        yield "result"


def ignore_checkpoints(gang, _):
    yield "header"
    for index in (-1, 0):
        save_round(gang, 2 * gang.attempt_number + index + (gang.attempt_number == 3))
        yield index


def yield_after_save(gang, _):
    for round_number in range(gang.restore_checkpoint().round_number + 1, 7):
        save_round(gang, round_number)
        yield round_number


def finish_interrupted_epoch(gang, _):
    def run_epoch(previous_round):
        for round_number in range(previous_round + 1, previous_round // 3 * 3 + 4):
            yield "equal"
            save_round(gang, round_number)

    restored_round = gang.restore_checkpoint().round_number
    if restored_round % 3:
        yield from run_epoch(restored_round)
    for epoch in range((restored_round + 2) // 3, 2):
        yield from run_epoch(3 * epoch)


def yield_header_by_rank(gang, _):
    restored_round = gang.restore_checkpoint().round_number
    if gang.rank < 2:
        yield "header"
    yield from yield_rounds(gang, restored_round)


def yield_header_with_attempt_number(gang, _):
    restored_round = gang.restore_checkpoint().round_number
    yield -gang.attempt_number
    yield from yield_rounds(gang, restored_round)


def yield_first_round_before_loop(gang, _):
    first_round = gang.restore_checkpoint().round_number + 1
    if first_round > 6:
        return
    yield "equal"
    save_round(gang, first_round)
    for round_number in ROUNDS[first_round:]:
        yield "equal"
        save_round(gang, round_number)


def yield_restored_round_again(gang, _):
    restored_round = gang.restore_checkpoint().round_number
    yield restored_round
    for round_number in ROUNDS[restored_round:]:
        save_round(gang, round_number)
        yield round_number


def yield_marker_of_each_pair(gang, _):
    restored_round = gang.restore_checkpoint().round_number
    if restored_round % 2 == 0:
        yield "pair"
    for round_number in ROUNDS[restored_round:]:
        yield round_number
        if round_number % 2 == 0:
            save_round(gang, round_number)
            yield "pair"


def save_with_relative_counter(gang, _):
    restored_round = gang.restore_checkpoint().round_number
    for index, text in enumerate("123456"[restored_round:]):
        if index > 0:
            save_round(gang, restored_round + index)
        yield int(text)


def write_in_last_rank_after_sparse_saves(gang, _):
    round_number = broadcast_round(gang)
    while round_number < 6:
        round_number += 1
        if round_number != 3:
            save_round(gang, round_number)
        if gang.rank == 1:
            write_value(gang, round_number)


def yield_after_last_save(gang, _):
    for round_number in range(gang.restore_checkpoint().round_number + 1, 3):
        save_round(gang, round_number)
        yield round_number
    yield "result"


def yield_after_first_save(gang, _):
    for round_number in range(gang.restore_checkpoint().round_number + 1, 11):
        if round_number % 2 == 0:
            save_round(gang, round_number)
        yield round_number


def yield_separator_before_restore(gang, _):
    yield "-"
    for round_number in ROUNDS[gang.restore_checkpoint().round_number:]:
        yield "-" if round_number == 3 else round_number
        save_round(gang, round_number)


def yield_first_value_before_loop(gang, _):
    values = [0, 3, 0, 4, 2, 1, 5]
    round_number = gang.restore_checkpoint().round_number + 1
    first_value = values[round_number - 1]
    yield first_value
    while round_number < 7:
        save_round(gang, round_number)
        round_number += 1
        yield values[round_number - 1]


def yield_header_from_list_of_the_loop(gang, _):
    yield ROUNDS[-1] + 1
    for round_number in range(broadcast_round(gang) + 1, 7):
        yield ROUNDS[round_number - 1]
        save_round(gang, round_number)


def yield_header_from_constants_of_the_loop(gang, _, columns=("round",)):
    restored_round = gang.restore_checkpoint().round_number
    yield os.sep.join(columns)
    for round_number in ROUNDS[restored_round:]:
        yield round_number * len(columns) * len(os.sep)
        save_round(gang, round_number)


class HitCounter:
    def compute_round(self):
        self.round_number += 1
        return [0, 3, 0, 4, 2, 1, 5][self.round_number - 1]

    def yield_first_count_before_loop(self, gang, _):
        self.round_number = gang.restore_checkpoint().round_number
        yield self.compute_round()
        while self.round_number < 7:
            save_round(gang, self.round_number)
            yield self.compute_round()


def save_at_row_markers(gang, _):
    row_count = gang.restore_checkpoint().round_number
    for character in "".join(["a|", "b|", "|", "c|", "d|", "e|", "f|"][row_count:]):
        if character == "|":
            row_count += 1
            save_round(gang, row_count)
        else:
            yield character


def restore_root_only_in_retries(gang, _):
    yield "header"
    yield from yield_rounds(gang, broadcast_round(gang) if gang.attempt_number > 1 else 0)


def skip_restored_steps_in_nested_loop(gang, _):
    restored_round = gang.restore_checkpoint().round_number
    for epoch in range(4):
        for batch in range(2):
            step = 2 * epoch + batch
            if step < restored_round:
                continue
            if step > restored_round:
                save_round(gang, step)
            yield step


def write_parameters_from_locals(gang, _):
    def write_rounds(rate):
        parameters = locals()
        for round_number in ROUNDS[gang.restore_checkpoint().round_number:]:
            gang.write_output([(parameters.get("rate"), "round_number" in parameters)])
            save_round(gang, round_number)

    write_rounds(2)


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


def mark_ambiguous(*values):
    reason = "a correct program makes the same calls: journal/bugs/python/resumed-gang-records.md"
    return pytest.param(*values, marks=pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError))


@pytest.mark.parametrize(
    "function, expected",
    [
        (yield_header_before_broadcast, ["header", *ROUNDS]),
        mark_ambiguous(yield_header_with_attempt_number, [-1, *ROUNDS]),
        (yield_first_round_before_loop, ["equal"] * 6),
        (yield_restored_round_again, [0, *ROUNDS]),
        (yield_marker_of_each_pair, ["pair", 1, 2, "pair", 3, 4, "pair", 5, 6, "pair"]),
        (save_with_relative_counter, ROUNDS),
        (yield_conditional_header, ["header", *ROUNDS]),
        (finish_interrupted_epoch, ["equal"] * 6),
        (save_before_next_round, ROUNDS),
        (save_at_start_of_while_loop, ROUNDS),
        (call_rounds_through_map, ["equal"] * 6),
        (write_rounds_through_map, ["equal"] * 6),
        (yield_epochs, [0, 1]),
        (save_once, ["result"]),
        (ignore_checkpoints, ["header", -1, 0]),
        (yield_separator_before_restore, ["-", 1, 2, "-", 4, 5, 6]),
        (yield_first_value_before_loop, [0, 3, 0, 4, 2, 1, 5]),
        (HitCounter().yield_first_count_before_loop, [0, 3, 0, 4, 2, 1, 5]),
        (yield_header_from_list_of_the_loop, [7, *ROUNDS]),
        (save_at_row_markers, list("abcdef")),
        (skip_restored_steps_in_nested_loop, list(range(8))),
        (write_parameters_from_locals, [(2, False)] * 6),
    ],
)
def test_each_record_appears_once(run_gang, function, expected):
    assert run_gang(function) == expected * RANK_COUNT


@pytest.mark.parametrize(
    "function",
    [yield_after_save, write_in_last_rank_after_sparse_saves, yield_after_last_save, yield_after_first_save],
)
def test_retry_that_skips_records_fails_with_the_remedy(run_gang, function):
    with pytest.raises(lockstep.JobFailedError, match="records before its save_checkpoint"):
        run_gang(function)


@pytest.mark.parametrize(
    "function", [yield_headers_after_restore, yield_header_by_rank, yield_header_from_constants_of_the_loop]
)
def test_retry_that_repeats_a_header_fails_with_the_remedy(run_gang, function):
    with pytest.raises(lockstep.JobFailedError, match="repeats a record that precedes the rounds"):
        run_gang(function)


@pytest.mark.parametrize("mode", ["early_header", *map(mark_ambiguous, ["late_header", "trailing_record"])])
def test_each_record_of_cpp_gang_appears_once(shared_cluster, mode):
    job = SubmittedJob(shared_cluster, "write_header_and_rounds", mode, RANK_COUNT)
    assert job.read_rows() == [(value,) for value in range(10)] * RANK_COUNT


@pytest.mark.parametrize(
    "mode, values",
    [("periodic_marker", [0, 1, 2, 3, 4, 0, 5, 6, 7, 8, 0, 9]), ("previous_round", [0, 1, 2, 3, 5, 6, 7, 9])],
)
def test_cpp_gang_with_the_calls_of_an_ambiguous_one_keeps_its_output(shared_cluster, mode, values):
    """These correct programs make the calls of late_header and trailing_record, and need another output."""
    job = SubmittedJob(shared_cluster, "write_header_and_rounds", mode, RANK_COUNT)
    assert job.read_rows() == [(value,) for value in values] * RANK_COUNT


def test_header_in_a_combiner_of_a_cpp_gang_appears_once(shared_cluster):
    [values] = SubmittedJob(shared_cluster, "write_input_as_header", "combined_header", 3).read_rows()
    assert sorted(values) == list(range(1000))


def test_header_of_a_cpp_gang_appears_once_with_another_rank_count(start_cluster):
    cluster = start_cluster(worker_count=4, slot_count=1)
    worker_pid = cluster.get_status()["workers"][-1]["pid"]
    job = SubmittedJob(cluster, "write_input_as_header", worker_pid, process_count=4)
    assert sorted(job.read_rows()) == [(value,) for value in range(1000)]
    assert len(job.get_attempts()[-1]["ranks"]) == 3


def test_cpp_gang_that_restores_only_in_a_retry_fails_with_the_remedy(shared_cluster):
    job = SubmittedJob(shared_cluster, "write_input_as_header", "retry_only", 3)
    assert "call restored_round in every rank and attempt" in job.read_error()


def test_python_gang_that_restores_only_in_a_retry_fails_with_the_remedy(run_gang):
    with pytest.raises(lockstep.JobFailedError, match="in every rank and attempt .* restore_checkpoint"):
        run_gang(restore_root_only_in_retries)


def test_python_header_appears_once_with_another_rank_count(start_cluster):
    cluster = start_cluster(worker_count=4, slot_count=1)
    worker_pid = cluster.get_status()["workers"][-1]["pid"]

    def yield_share_of_header(gang, _):
        yield from range(gang.rank, 12, gang.rank_count)
        for round_number in ROUNDS[broadcast_round(gang):]:
            gang.save_checkpoint(round_number)
            gang.wait_for_checkpoint()
            if gang.rank == 0 and gang.attempt_number == 1:
                os.kill(worker_pid, signal.SIGKILL)

    with connect_test_module(cluster, __name__) as client:
        dataset = client.parallelize([0]).map_gang(yield_share_of_header, 4, minimum_rank_count=3)
        job = dataset.submit()
        assert sorted(job.collect()) == list(range(12))
    assert len(get_gang_stage(cluster.get_job(job.job_id))["attempts"][-1]["ranks"]) == 3


def test_restored_state_keeps_the_closure_of_each_rank(run_gang):
    def yield_rank_through_state(gang, _):
        rank = gang.rank

        class Model:
            def get_rank(self):
                return rank

        restored_round, model, _ = gang.restore_checkpoint(Model())
        if restored_round == 0:
            gang.save_checkpoint(2, model)
            inject_failure(gang, 2)
        yield model.get_rank()

    assert run_gang(yield_rank_through_state) == [0, 1]
