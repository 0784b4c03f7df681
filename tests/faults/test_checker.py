"""The checker accepts a correct history, and rejects each change that breaks a promise."""

from unittest.mock import Mock

import pytest

from faults import oracle
from faults.checker import LAUNCH_ABORT_REASON, MISSING_PROCESSES_REASON, check_causes, check_history
from faults.history import History, append_event
from faults.scenarios import check_aborts_and_quarantines
from faults.workload_job import DEFAULT_PARAMETERS

RANK_COUNT = 3
PARAMETERS = dict(DEFAULT_PARAMETERS, rank_count=RANK_COUNT, round_count=2, record_count=4, partition_count=2)
INPUT_SUM = oracle.compute_input_sum(PARAMETERS)
INPUT_VERSION = 77


def make_rank_events(attempt_number, rank):
    """Attempt N restores round N - 1, and then runs and checkpoints round N."""
    nonces = [1000 * attempt_number + 10 * peer for peer in range(RANK_COUNT)]
    yield dict(event="rank_forked")
    yield dict(
        event="rank_started", nonce=nonces[rank], rank_count=RANK_COUNT, restored_round=attempt_number - 1
    )
    yield dict(event="input", sum=INPUT_SUM, origins=[INPUT_VERSION])
    for collective in ("wire_up", "dense", "region", "all_to_all"):
        values = oracle.compute_result(collective, attempt_number, rank, RANK_COUNT, nonces)
        yield dict(event="result", collective=collective, round=attempt_number, values=values)
    yield dict(event="phase", phase="checkpoint", round=attempt_number)
    yield dict(event="acknowledgement", round=attempt_number)
    if attempt_number == 1:
        yield dict(event="rank_exited", time=103)
    else:
        state = oracle.compute_states(PARAMETERS, 1)[rank]
        yield dict(
            event="restored",
            shared_state=[1, 1, oracle.mix_bits(1)],
            rank_state=[1, 1, state],
            array=state + 1,
        )
        yield dict(event="rank_finished")


def make_attempt(number, state):
    return dict(
        attempt_number=number,
        state=state,
        restored_round=number - 1,
        abort_reason="rank 0 was killed" if state == "fenced" else "",
        allocation_time=100 * number,
        end_time=100 * number + 3,
        ranks=[{"worker_id": rank + 1} for rank in range(RANK_COUNT)],
    )


@pytest.fixture
def history():
    gang = dict(kind="gang", attempts=[make_attempt(1, "fenced"), make_attempt(2, "committed")])
    job = dict(state="succeeded", wait_reason="", error_message="", stages=[gang])
    states = oracle.compute_states(PARAMETERS, 2)
    reads = {name: [[rank, 2, state] for rank, state in enumerate(states)] for name in ("gang", "copy")}
    reads["stream"] = [
        [index, 0, value] for index, value in enumerate(oracle.compute_stream_values(PARAMETERS))
    ]
    reads["sum"] = [[0, INPUT_VERSION, INPUT_SUM - 5], [1, INPUT_VERSION, 5]]
    events = [
        dict(event="started", time=0, parameters=PARAMETERS),
        dict(event="fault", time=102, kind="kill_process", worker_id=1),
        dict(event="acknowledgement", time=102, stage="client", round=1),
        dict(event="acknowledgement", time=202, stage="client", round=2),
        *(dict(event="read", time=204, dataset=name, records=records) for name, records in reads.items()),
        dict(event="ended", time=205, exit_status=0, error="", job=job),
    ]
    for number in (1, 2):
        for rank in range(RANK_COUNT):
            process = dict(
                stage="gang", attempt=number, index=rank, worker_id=rank + 1, time=100 * number + 1
            )
            events += [process | event for event in make_rank_events(number, rank)]
    return History(events)


def get_violated_promises(history):
    return {message.partition(":")[0] for message in check_history(History(history.events))}


def test_accepts_a_correct_history(history):
    assert check_history(history) == []


@pytest.mark.parametrize(
    "promise, event_type, selection, change",
    [
        ("liveness", "ended", {}, dict(exit_status=-9)),
        ("liveness", "read", dict(dataset="gang"), dict(event="deleted")),
        ("P1", "rank_started", dict(index=2), dict(event="deleted")),
        ("P1", "rank_started", dict(index=2), dict(index=1)),
        ("P1", "rank_forked", dict(index=2), dict(event="deleted")),
        ("P1", "rank_forked", dict(index=2), dict(time=102)),
        ("P1", "rank_started", {}, dict(rank_count=2)),
        ("P2", "result", dict(collective="dense"), dict(values=[0])),
        ("P2", "result", dict(collective="wire_up"), dict(attempt=2)),
        ("P2", "result", dict(collective="dense"), dict(attempt=2)),
        ("P2", "result", dict(collective="region"), dict(attempt=2)),
        ("P2", "result", dict(collective="all_to_all"), dict(attempt=2)),
        ("P3", "rank_exited", {}, dict(time=112.1)),
        ("P3", "rank_finished", {}, dict(event="deleted")),
        ("P3", "rank_started", {}, dict(attempt=3)),
        ("P4", "acknowledgement", dict(stage="gang", attempt=1), dict(round=2)),
        ("P4", "acknowledgement", dict(stage="client", round=2), dict(time=150)),
        ("P4", "acknowledgement", dict(stage="client", round=2), dict(round=0)),
        ("P4", "rank_started", dict(attempt=2, index=1), dict(restored_round=0)),
        ("P4", "result", dict(collective="dense", attempt=2), dict(round=1)),
        ("P4", "restored", {}, dict(array=0)),
        ("P4", "restored", {}, dict(event="deleted")),
        ("P4", "restored", {}, dict(shared_state=[1, 2, oracle.mix_bits(1)])),
        ("P4", "restored", {}, dict(rank_state=[1, 2, oracle.compute_states(PARAMETERS, 1)[0]])),
        ("P5", "input", {}, dict(sum=INPUT_SUM + 1)),
        ("P5", "input", dict(attempt=2), dict(origins=[INPUT_VERSION + 1])),
    ],
    ids=str,
)
def test_rejects_a_changed_event(history, promise, event_type, selection, change):
    history.select_events(event_type, **selection)[0].update(change)
    assert promise in get_violated_promises(history)


def drop_record(records):
    records.pop()


def duplicate_record(records):
    records.append(records[-1])


def reverse_records(records):
    records.reverse()


def change_attempt(records):
    records[0][1] += 1


def change_value(records):
    records[0][2] ^= 1


@pytest.mark.parametrize(
    "change", [drop_record, duplicate_record, reverse_records, change_attempt, change_value]
)
@pytest.mark.parametrize(
    "promise, dataset", [("P4", "gang"), ("P4", "copy"), ("P4", "stream"), ("P5", "sum")]
)
def test_rejects_a_changed_read(history, promise, dataset, change):
    change(history.select_events("read", dataset=dataset)[0]["records"])
    assert get_violated_promises(history) == {promise}


@pytest.mark.parametrize(
    "promise, attempt_index, change",
    [
        ("P1", 1, dict(allocation_time=102)),
        ("P3", 0, dict(end_time=112.1)),
        ("P3", 0, dict(state="committed")),
        ("P3", 1, dict(attempt_number=1)),
        ("P4", 1, dict(restored_round=0)),
    ],
    ids=str,
)
def test_rejects_a_changed_attempt(history, promise, attempt_index, change):
    history.get_attempts()[attempt_index].update(change)
    assert promise in get_violated_promises(history)


@pytest.mark.parametrize(
    "change, expected_count",
    [
        ({}, 0),
        (dict(scope="slowdown"), 1),
        (dict(scope="client"), 1),
        (dict(scope="process", job_id=2), 1),
        (dict(end_time=104), 1),
        (dict(workers=["worker-4"]), 1),
        (dict(time=116), 2),
    ],
    ids=str,
)
def test_requires_a_cause_for_each_abort_and_quarantine(change, expected_count):
    fault = dict(scope="worker", job_id=1, workers=["worker-3"], time=100, end_time=110) | change
    abort, quarantine = dict(time=115, job_id=1, reason=""), dict(time=115, worker_id=3, reason="")
    assert len(list(check_causes([fault], [abort], [quarantine]))) == expected_count


@pytest.mark.parametrize("worker_id, expected_count", [(3, 0), (4, 1)])
def test_requires_a_fault_of_a_worker_that_the_abort_names(worker_id, expected_count):
    fault = dict(scope="worker", job_id=1, workers=["worker-3"], time=100, end_time=110)
    abort = dict(time=105, job_id=1, reason=f"worker {worker_id} is unreachable from worker 5")
    assert len(list(check_causes([fault], [abort], []))) == expected_count


def test_old_fault_explains_no_quarantine():
    fault = dict(scope="worker", job_id=1, workers=["worker-3"], time=100, end_time=110)
    assert list(check_causes([fault], [], [dict(time=200, worker_id=3, reason="")]))


@pytest.mark.parametrize("scope", ["coordinator", "etcd", "head"])
def test_failover_explains_no_abort_of_a_running_gang(scope):
    fault = dict(scope=scope, job_id=1, workers=[], time=100, end_time=110)
    for reason in ("rank 0 was killed", "worker 3 was lost"):
        assert list(check_causes([fault], [dict(time=105, job_id=1, reason=reason)], []))
    assert not list(check_causes([fault], [dict(time=105, job_id=1, reason=LAUNCH_ABORT_REASON)], []))
    for is_unlaunched in (False, True):
        abort = dict(time=105, job_id=1, reason="worker 3 reconnected", is_unlaunched=is_unlaunched)
        assert bool(list(check_causes([fault], [abort], []))) != is_unlaunched


def test_rejects_a_launch_abort_of_an_attempt_that_was_running(history):
    history.get_attempts()[0].update(abort_reason=LAUNCH_ABORT_REASON)
    assert check_history(history) == []
    history.get_attempts()[0].update(end_time=104)
    assert get_violated_promises(history) == {"P3"}


@pytest.mark.parametrize("end_time, is_violation", [(103, False), (112, True)])
def test_rejects_an_attempt_that_stays_half_started_without_a_result(history, end_time, is_violation):
    for event in history.select_events("result", attempt=1) + history.select_events("rank_started")[:1]:
        event.update(event="deleted")
    history.get_attempts()[0].update(end_time=end_time)
    assert ("P1" in get_violated_promises(history)) == is_violation


@pytest.mark.parametrize("launch_evidence", [None, "wire_up", "rank_start", "node_stop"])
def test_failover_explains_missing_processes_only_without_a_launch(tmp_path, launch_evidence):
    attempt = dict(job_id=1, stage_index=0, attempt_number=2)
    abort = dict(attempt, time=105, reason=f"worker 3 {MISSING_PROCESSES_REASON}")
    stop = dict(attempt, node="worker-3" if launch_evidence == "node_stop" else "worker-4")
    attempt["wire_up_seconds"] = 0.1 if launch_evidence == "wire_up" else 0
    history_file = tmp_path / "history/job.jsonl"
    history_file.parent.mkdir()
    append_event(history_file, "submitted", job_id=1)
    append_event(history_file, "rank_started", attempt=2 if launch_evidence == "rank_start" else 1)
    cluster = Mock(
        faults=[dict(scope="coordinator", job_id=1, workers=[], time=100, end_time=110)],
        read_coordinator_events=lambda message: iter([abort] if message == "attempt fenced" else []),
        read_log_events=lambda _nodes, _message: iter([stop]),
        get_job=lambda _job_id: dict(stages=[dict(attempts=[attempt])]),
    )
    runner = Mock(cluster=cluster, directory=tmp_path)
    check_aborts_and_quarantines(runner)
    _, violations = runner.record_check.call_args.args
    assert len(violations) == (1 if launch_evidence else 0)
