"""The audit's checker accepts a correct history, and names the promise that each change to it violates."""

import pytest

from audit.checker import check_history
from faults.history import History

TAGS = [[[0, [0, "first"]]], [[1, [0, "first"]]]]  # By rank.


def generate_events():
    """Attempt 1 acknowledges round 1 and is fenced during a partition. Attempt 2 restores it and commits."""
    yield "started", dict(parameters=dict(rank_count=2, record_count=2, round_count=2))
    yield "fault", dict(time=20, end_time=40, kind="partition", scope="link", pid=None, cut_links=[[1, 2]])
    attempts = []
    for number, state in ((1, "fenced"), (2, "committed")):
        for rank in range(2):
            source = dict(attempt=number, rank=rank)
            yield "rank_started", dict(source, nonce=10 * number + rank)
            yield "heartbeat", dict(source, time=21 * number)
            yield "input", dict(source, tags=TAGS[rank])
            yield "restored", dict(source, round=number - 1, digests=[number - 1, rank])
            yield "fence", dict(source, nonces=[10 * number, 10 * number + 1])
            yield "round", dict(source, wrong_calls=[])
            yield "saved", dict(source, round=number, digests=[number, rank])
            yield "acknowledged", dict(source, round=number)
            yield "rank_finished", source
        ranks = [dict(rank=rank, worker_id=rank + 1, pid=100 + rank) for rank in range(2)]
        times = dict(allocation_time=41 * (number - 1), end_time=23 * number)
        attempts.append(dict(times, attempt_number=number, state=state, ranks=ranks, abort_reason=""))
    yield "ended", dict(job=dict(stages=[dict(kind="gang", attempts=attempts)]))
    yield "listed", dict(job_count=1)
    yield "output", dict(gang=[[20, TAGS[0]], [21, TAGS[1]]], tasks=TAGS[0] + TAGS[1])
    origins = [(0, 1), (1, 1), (2, 2)]
    yield "round_output", dict(records=[[rank, *origin] for rank in range(2) for origin in origins])
    yield "daemon_heartbeat", dict(attempt=1, time=24)
    yield "created", dict(digests=["a", "b", "c"])
    yield "appended", dict(acknowledged_count=2)
    yield "stream_read", dict(digests=["a", "b"])


def list_violated_promises(event_type, changes):
    """Apply `changes` to the first event of `event_type`."""
    history = History([dict(event=name, time=0) | fields for name, fields in generate_events()])
    history.select_events(event_type)[0].update(changes)
    return {text.partition(":")[0] for text in check_history(history, history.select_events("fault"))}


def test_accepts_a_correct_history():
    assert list_violated_promises("started", {}) == set()


@pytest.mark.parametrize(
    "promise, event_type, changes",
    [
        ("P1", "rank_started", dict(rank=1)),
        ("P2", "fence", dict(nonces=[10, 21])),
        ("P2", "round", dict(wrong_calls=["allreduce"])),
        ("P3", "heartbeat", dict(time=31)),
        ("P3", "fault", dict(time=12)),
        ("P3", "daemon_heartbeat", dict(time=34)),
        ("P4", "round_output", dict(records=[[0, 0, 2], [0, 2, 2], [1, 0, 2], [1, 2, 2]])),
        ("P4", "acknowledged", dict(round=2)),
        ("P4", "saved", dict(digests=[])),
        ("P4", "saved", dict(attempt=0)),
        ("P4", "output", dict(gang=[[10, TAGS[0]], [21, TAGS[1]]])),
        ("P5", "output", dict(tasks=TAGS[0])),
        ("P5", "input", dict(tags=[[0, [0, "second"]]])),
        ("false abort", "fault", dict(scope="coordinator")),
        ("false abort", "fault", dict(scope="harmless")),
        ("failover", "listed", dict(job_count=2)),
        ("streams", "stream_read", dict(digests=["a"])),
        ("streams", "stream_read", dict(digests=["b", "a"])),
        ("streams", "stream_read", dict(digests=["a", "b", "b"])),
    ],
)
def test_names_the_violated_promise(promise, event_type, changes):
    assert list_violated_promises(event_type, changes) == {promise}
