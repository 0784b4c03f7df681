"""Checks the audit's histories against docs/guarantees.md. It shares no check with the fault suite."""

from collections import defaultdict

ABORT_LIMIT_SECONDS = 10
# A read or write that began during a fault can fail its attempt this long after the fault.
FAULT_EFFECT_SECONDS = 12


def check_history(history, faults):
    """Return the violations in the history of one job or stream, each prefixed with its promise."""
    violations = [f"liveness: {event['message']}" for event in history.select_events("error")]
    if history.select_events("created"):
        violations += check_stream(history)
    if history.select_events("ended"):
        for check in (check_starts, check_collectives, check_checkpoints, check_outputs, check_versions):
            violations += check(history)
        violations += check_round_records(history)
        violations += check_aborts(history, faults)
        violations += check_descendants(history, faults)
    return violations


def check_stream(history):
    sent = history.select_events("created")[0]["digests"]
    reads = [event["digests"] for event in history.select_events("stream_read")]
    for digests in reads:
        if digests != sent[: len(digests)] or digests != reads[0]:
            yield "streams: a read is not a prefix of the appended records, or differs from the first read"
        if any(len(digests) < event["acknowledged_count"] for event in history.select_events("appended")):
            yield f"streams: acknowledged records from index {len(digests)} on are lost"


def list_nonces(history, attempt_number):
    starts = history.select_events("rank_started", attempt=attempt_number)
    return [start["nonce"] for start in sorted(starts, key=lambda start: start["rank"])]


def check_starts(history):
    for number in {event["attempt"] for event in history.select_events("fence")}:
        ranks = sorted(event["rank"] for event in history.select_events("rank_started", attempt=number))
        if ranks != list(range(history.get_parameters()["rank_count"])):
            yield f"P1: attempt {number} ran with the ranks {ranks}"
    for event in history.select_events("listed"):
        if event["job_count"] != 1:
            yield f"failover: one submission created {event['job_count']} jobs"


def check_collectives(history):
    for event in history.select_events("fence"):
        if event["nonces"] != list_nonces(history, event["attempt"]):
            yield f"P2: a fence returned the nonces of other processes: {event}"
    for event in history.select_events("round"):
        if event["wrong_calls"]:
            yield f"P2: wrong collective results: {event}"


def check_checkpoints(history):
    origins_by_attempt = defaultdict(set)
    for event in history.select_events("restored"):
        for earlier in history.select_events("acknowledged") + history.select_events("restored"):
            if earlier["attempt"] < event["attempt"] and earlier["round"] > event["round"]:
                yield f"P4: attempt {event['attempt']} restored round {event['round']} after {earlier}"
        saves = history.select_events("saved", **{key: event[key] for key in ("rank", "round", "digests")})
        if event["round"] > 0 and not saves:
            yield f"P4: no rank saved this state: {event}"
        origins_by_attempt[event["attempt"]].add((event["round"], saves[0]["attempt"] if saves else None))
    for number, origins in origins_by_attempt.items():
        if len(origins) > 1:
            yield f"P4: attempt {number} restored from several (round, attempt): {origins}"


def check_outputs(history):
    last_attempt = history.get_attempts()[-1:]
    for output in history.select_events("output"):
        number = last_attempt[0]["attempt_number"]
        inputs = sorted(history.select_events("input", attempt=number), key=lambda event: event["rank"])
        expected = [[nonce, event["tags"]] for nonce, event in zip(list_nonces(history, number), inputs)]
        finished_count = len(history.select_events("rank_finished", attempt=number))
        if output["gang"] != expected or finished_count != history.get_parameters()["rank_count"]:
            yield f"P4: the output is not the complete output of attempt {number}"


def check_round_records(history):
    """A round's record is that of the last attempt that ran it. Round 0 precedes the restore."""
    parameters, restores = history.get_parameters(), history.select_events("restored")
    for output in history.select_events("round_output"):
        expected = [
            [rank, number, max(event["attempt"] for event in restores if event["round"] < max(number, 1))]
            for rank in range(parameters["rank_count"])
            for number in range(parameters["round_count"] + 1)
        ]
        if output["records"] != expected:
            yield f"P4: the (rank, round, attempt) of the output's records are {output['records']}"


def check_versions(history):
    """The outputs, and the input of each attempt that committed anything, are of one execution of a task."""
    committing_attempts = {event["attempt"] for event in history.select_events("acknowledged")}
    inputs = [event for event in history.select_events("input") if event["attempt"] in committing_attempts]
    origins = {tuple(origin) for event in inputs for _, origin in event["tags"]}
    for output in history.select_events("output"):
        for tags in (output["tasks"], [tag for _, rank_tags in output["gang"] for tag in rank_tags]):
            origins.update(tuple(origin) for _, origin in tags)
            if sorted(index for index, _ in tags) != list(range(history.get_parameters()["record_count"])):
                yield "P5: an output lacks or repeats records"
    if len(origins) != len(dict(origins)):
        yield f"P5: committed results mix executions of a task: {sorted(origins)}"


def measure_abort_seconds(history, attempt, fault):
    """Return how long ranks ran together with `fault`, or None if it did not separate the attempt's ranks."""
    workers = {rank["rank"]: rank["worker_id"] for rank in attempt["ranks"]}
    is_affected = fault["pid"] in {rank["pid"] for rank in attempt["ranks"] if rank["pid"]} or any(
        set(link) <= set(workers.values()) for link in fault["cut_links"]
    )
    start_time = max(fault["time"], attempt["allocation_time"])
    if not is_affected or not start_time < min(attempt["end_time"], fault["end_time"]):
        return None
    heartbeats = history.select_events("heartbeat", attempt=attempt["attempt_number"])
    times = [event["time"] for event in heartbeats if event["time"] < fault["end_time"]]
    return max([min(attempt["end_time"], fault["end_time"]), *times]) - start_time


def check_aborts(history, faults):
    attempts = history.get_attempts()
    if [attempt["attempt_number"] for attempt in attempts] != list(range(1, len(attempts) + 1)):
        yield "P3: the attempt numbers are not consecutive"
    for attempt in attempts:
        number = attempt["attempt_number"]
        for fault in faults:
            if (measure_abort_seconds(history, attempt, fault) or 0) > ABORT_LIMIT_SECONDS:
                yield f"P3: attempt {number} ran for more than {ABORT_LIMIT_SECONDS} s during {fault}"
        if attempt["state"] == "fenced" and not any(may_abort(history, attempt, fault) for fault in faults):
            yield f"false abort: no fault explains the end of attempt {number}: {attempt['abort_reason']}"


def check_descendants(history, faults):
    """A paused worker can kill its processes only when the fault ends."""
    for attempt in history.get_attempts():
        number, end_time = attempt["attempt_number"], attempt["end_time"]
        pauses = [fault for fault in faults if "pause" in fault["kind"] and fault["time"] <= end_time + 1]
        deadline = max([end_time, *(fault["end_time"] for fault in pauses)]) + ABORT_LIMIT_SECONDS
        heartbeats = history.select_events("daemon_heartbeat", attempt=number)
        if any(event["time"] > deadline for event in heartbeats):
            yield f"P3: a descendant of a rank outlived attempt {number}"


def may_abort(history, attempt, fault):
    if not fault["time"] - 1 <= attempt["end_time"] <= fault["end_time"] + FAULT_EFFECT_SECONDS:
        return False
    if fault["scope"] in ("coordinator", "etcd", "head"):  # A new leader fences attempts that are launching.
        return not history.select_events("acknowledged", attempt=attempt["attempt_number"])
    return fault["scope"] != "harmless"
