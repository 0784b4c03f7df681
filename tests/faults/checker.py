"""Checks the history of one job against the promises P1 to P5 of docs/guarantees.md.

Each check yields a message for each violation.
"""

import re
from collections import Counter, defaultdict
from itertools import pairwise

from faults import oracle
from faults.fault_kinds import CONTROL_SCOPES

QUARANTINE_DELAY_SECONDS = 60  # For the tests of a suspected worker.
ABORT_LIMIT_SECONDS = 10
# Ranks and coordinators on separate machines use separate clocks.
CLOCK_TOLERANCE_SECONDS = 0.25
# A new leader fences an attempt whose start it cannot confirm. Every other attempt outlives a failover.
LAUNCH_ABORT_REASON = "the leading coordinator changed during the launch"
MISSING_PROCESSES_REASON = "reconnected without the attempt's processes"
START_REPORT_SECONDS = 2  # For the report of an attempt's start to reach a leader that is recovering.


def check_history(history):
    """Return the violations, each prefixed with its promise."""
    checks = {
        "liveness": (check_completion,),
        "P1": (check_start_fences, check_complete_starts, check_single_active_attempt),
        "P2": (check_collective_results,),
        "P3": (check_attempt_sequence, check_committed_ranks, check_abort_times, check_launch_aborts),
        "P4": (check_restore_points, check_restored_states, check_gang_output, check_stream),
        "P5": (check_task_results,),
    }
    return [
        f"{promise}: {message}"
        for promise, functions in checks.items()
        for check in functions
        for message in check(history)
    ]


def check_completion(history):
    (end,) = history.select_events("ended")
    job = end["job"]
    if job and job["state"] == "cancelled" and history.select_events("fault", kind="cancel_job"):
        return
    if end["exit_status"] != 0 or job["state"] != "succeeded":
        state = job and f"{job['state']} ({job['wait_reason'] or job['error_message']})"
        yield f"the client exited with {end['exit_status']} ({end['error']}), and the job is {state}"
    elif history.get_parameters()["keeps_output"] and not history.select_events("read", dataset="gang"):
        yield "the output was never read"


def check_start_fences(history):
    """All ranks of an attempt must exist before the first enters user code, also if the attempt aborts."""
    rank_count = history.get_parameters()["rank_count"]
    for number in {start["attempt"] for start in history.select_events("rank_started")}:
        start = history.select_events("rank_started", attempt=number)[0]
        forks = history.select_events("rank_forked", attempt=number)
        fork_count = sum(fork["time"] <= start["time"] + CLOCK_TOLERANCE_SECONDS for fork in forks)
        if fork_count != rank_count:
            yield f"{describe_rank(start)} started when {fork_count} of {rank_count} ranks existed"


def check_complete_starts(history):
    rank_count = history.get_parameters()["rank_count"]
    starts = history.select_events("rank_started")
    for (attempt_number, rank), count in Counter(
        (start["attempt"], start["index"]) for start in starts
    ).items():
        if count > 1:
            yield f"rank {rank} started {count} times in attempt {attempt_number}"
    for start in starts:
        if start["rank_count"] != rank_count:
            yield f"attempt {start['attempt']} has {start['rank_count']} ranks, expected {rank_count}"
    # An abort can kill a rank between the start fence and its first event, but then no rank gets a result.
    complete_numbers = {event["attempt"] for event in history.select_events("result")}
    for attempt in history.get_attempts():
        attempt_starts = history.select_events("rank_started", attempt=attempt["attempt_number"])
        if attempt_starts and attempt["end_time"] - attempt_starts[0]["time"] > ABORT_LIMIT_SECONDS:
            complete_numbers.add(attempt["attempt_number"])
    for attempt_number in complete_numbers:
        ranks = {start["index"] for start in starts if start["attempt"] == attempt_number}
        if ranks != set(range(rank_count)):
            yield f"attempt {attempt_number} ran with ranks {sorted(ranks)} of {rank_count}"


def check_single_active_attempt(history):
    for earlier, later in pairwise(history.get_attempts()):
        if not 0 < earlier["end_time"] <= later["allocation_time"] + CLOCK_TOLERANCE_SECONDS:
            yield f"attempt {later['attempt_number']} was allocated before its predecessor ended"


def check_collective_results(history):
    rank_count = history.get_parameters()["rank_count"]
    nonces = defaultdict(dict)
    for start in history.select_events("rank_started"):
        nonces[start["attempt"]][start["index"]] = start["nonce"]
    for event in history.select_events("result"):
        try:
            expected = oracle.compute_result(
                event["collective"], event["round"], event["index"], rank_count, nonces[event["attempt"]]
            )
        except KeyError as error:
            expected = f"no result, because rank {error} never started"
        if event["values"] != expected:
            yield (
                f"{event['collective']} of round {event['round']} gave {describe_rank(event)} "
                f"{event['values']}, expected {expected}"
            )


def check_attempt_sequence(history):
    attempts = history.get_attempts()
    numbers = [attempt["attempt_number"] for attempt in attempts]
    if numbers != list(range(1, len(attempts) + 1)):
        yield f"the attempt numbers are {numbers}"
    for attempt in attempts[:-1]:
        if attempt["state"] != "fenced" or not attempt["abort_reason"]:
            yield f"attempt {attempt['attempt_number']} has a successor, but is not fenced with a reason"
    for start in history.select_events("rank_started"):
        if start["attempt"] not in numbers:
            yield f"{describe_rank(start)} ran, but the job has no record of that attempt"


def check_committed_ranks(history):
    number = find_committed_attempt_number(history)
    for rank in range(history.get_parameters()["rank_count"]):
        if number and not history.select_events("rank_finished", attempt=number, index=rank):
            yield f"rank {rank} of attempt {number} did not finish, but the attempt committed"


def check_abort_times(history):
    for fault in history.select_events("fault"):
        seconds = measure_abort_seconds(history, fault)
        if seconds is not None and seconds > ABORT_LIMIT_SECONDS:
            yield f"the abort after {fault['kind']} took {seconds:.1f} s"


def check_launch_aborts(history):
    for attempt in history.get_attempts():
        results = history.select_events("result", attempt=attempt["attempt_number"])
        seconds = attempt["end_time"] - results[0]["time"] if results else 0
        if LAUNCH_ABORT_REASON in attempt["abort_reason"] and seconds > START_REPORT_SECONDS:
            yield f"a failover aborted attempt {attempt['attempt_number']}, which had run for {seconds:.1f} s"


def measure_abort_seconds(history, fault):
    """Return the time from `fault` until its attempt is fenced and has no rank outside paused machines.

    An attempt that is allocated during the fault counts from its allocation. Returns None without an abort.
    """
    paused_workers = {
        event["worker_id"] for event in history.select_events("fault", kind="pause_worker_machine")
    }
    durations = []
    for attempt in history.get_attempts():
        is_affected = fault["worker_id"] in {rank["worker_id"] for rank in attempt["ranks"]}
        if is_affected and attempt["state"] == "fenced" and attempt["end_time"] >= fault["time"]:
            exits = history.select_events("rank_exited", attempt=attempt["attempt_number"])
            exit_times = [event["time"] for event in exits if event["worker_id"] not in paused_workers]
            start_time = max(fault["time"], attempt["allocation_time"])
            durations.append(max([attempt["end_time"], *exit_times]) - start_time)
    return max(durations, default=None)


def check_restore_points(history):
    restored_rounds = {
        attempt["attempt_number"]: attempt["restored_round"] for attempt in history.get_attempts()
    }
    for start in history.select_events("rank_started"):
        if start["restored_round"] != restored_rounds.get(start["attempt"]):
            yield f"{describe_rank(start)} restored round {start['restored_round']}, unlike its attempt"
    for event in history.select_events("result", collective="dense"):
        if event["round"] <= restored_rounds.get(event["attempt"], 0):
            yield f"{describe_rank(event)} repeated the acknowledged round {event['round']}"
    for attempt in history.get_attempts():
        rounds = [
            event["round"] for event in history.select_events("acknowledgement") if precedes(event, attempt)
        ]
        if attempt["restored_round"] < max(rounds, default=0):
            yield (
                f"attempt {attempt['attempt_number']} restored round {attempt['restored_round']}, "
                f"but round {max(rounds)} was acknowledged"
            )
    for earlier, later in pairwise(history.select_events("acknowledgement", stage="client")):
        if later["round"] < earlier["round"]:
            yield f"acknowledged_round decreased from {earlier['round']} to {later['round']}"


def precedes(acknowledgement, attempt):
    if acknowledgement["stage"] == "gang":
        return acknowledgement["attempt"] < attempt["attempt_number"]
    return acknowledgement["time"] + CLOCK_TOLERANCE_SECONDS < attempt["allocation_time"]


def check_restored_states(history):
    for start in history.select_events("rank_started"):
        rank = dict(attempt=start["attempt"], index=start["index"])
        has_resumed = start["restored_round"] > 0 and history.select_events(
            "result", collective="dense", **rank
        )
        if has_resumed and not history.select_events("restored", **rank):
            yield f"{describe_rank(start)} resumed without restoring its state"
    writers = {}
    for event in history.select_events("restored"):
        start = history.select_events("rank_started", attempt=event["attempt"])[0]
        round_number = start["restored_round"]
        writer = writers.setdefault(round_number, event["shared_state"][1])
        state = oracle.compute_states(history.get_parameters(), round_number)[event["index"]]
        expected = {
            "shared_state": [round_number, writer, oracle.mix_bits(round_number)],
            "rank_state": [round_number, writer, state],
            "array": state + writer & oracle.MASK,
        }
        is_saved = history.select_events("phase", phase="checkpoint", round=round_number, attempt=writer)
        if writer >= event["attempt"] or not is_saved:
            yield f"{describe_rank(event)} restored round {round_number}, not saved by attempt {writer}"
        if not expected.items() <= event.items():
            yield f"{describe_rank(event)} restored {event}, expected {expected}"


def check_gang_output(history):
    parameters = history.get_parameters()
    attempt_number = find_committed_attempt_number(history)
    states = oracle.compute_states(parameters, parameters["round_count"])
    expected = [[rank, attempt_number, state] for rank, state in enumerate(states)]
    for dataset in ("gang", "copy"):
        for read in history.select_events("read", dataset=dataset):
            if read["records"] != expected:
                yield f"a read of stage {dataset} returned {read['records']}, expected {expected}"


def check_stream(history):
    values = oracle.compute_stream_values(history.get_parameters())
    expected = [[index, 0, value] for index, value in enumerate(values)]
    for read in history.select_events("read", dataset="stream"):
        if read["records"] != expected:
            yield f"the stream's {len(read['records'])} records differ from the {len(values)} acknowledged"


def check_task_results(history):
    """The tag stage is nondeterministic. Everything that is committed must derive from one version of it."""
    parameters = history.get_parameters()
    expected_sum = oracle.compute_input_sum(parameters)
    committed_attempts = {
        event["attempt"] for event in history.select_events("acknowledgement", stage="gang")
    }
    committed_attempts.add(find_committed_attempt_number(history))
    versions = defaultdict(set)
    for event in history.select_events("input"):
        if event["sum"] != expected_sum:
            yield f"the input sum of {describe_rank(event)} is {event['sum']}, expected {expected_sum}"
        reader = (
            "the committed results"
            if event["attempt"] in committed_attempts
            else f"attempt {event['attempt']}"
        )
        versions[reader].update(event["origins"])
    for read in history.select_events("read", dataset="sum"):
        records = read["records"]
        keys = [key for key, _, _ in records]
        total = sum(value for _, _, value in records) & oracle.MASK
        if keys != list(range(parameters["partition_count"])) or total != expected_sum:
            yield f"a read of stage sum returned {records}, expected a sum of {expected_sum}"
        versions["the committed results"].update(origin for _, origin, _ in records)
    for reader, origins in versions.items():
        if len(origins) > 1:
            yield f"{len(origins)} versions of the tag stage's output are mixed in {reader}"


def check_causes(faults, aborts, quarantines):
    """Require one of a cluster's injected `faults` for each of its aborts and quarantines."""
    for abort in aborts:
        if not any(can_cause_abort(fault, abort) for fault in faults):
            yield f"an attempt of job {abort['job_id']} was aborted without a failure: {abort['reason']}"
    for quarantine in quarantines:
        worker = f"worker-{quarantine['worker_id']}"
        if not any(
            worker in fault["workers"]
            and fault["time"] <= quarantine["time"] <= fault["end_time"] + QUARANTINE_DELAY_SECONDS
            for fault in faults
        ):
            yield f"{worker} was quarantined without a fault: {quarantine['reason']}"


def is_launch_undelivered(abort, node_stops, rank_starts):
    """Return whether `abort` names a worker that never received the launch, and no rank ran.

    `node_stops` are the workers' log events of aborted gangs, and `rank_starts` the job's history events.
    """
    match = re.search(rf"worker (\d+) {MISSING_PROCESSES_REASON}", abort["reason"])
    if not match or any(start["attempt"] == abort["attempt_number"] for start in rank_starts):
        return False
    fields = {key: abort[key] for key in ("job_id", "stage_index", "attempt_number")}
    fields["node"] = f"worker-{match[1]}"
    return not any(fields.items() <= stop.items() for stop in node_stops)


def can_cause_abort(fault, abort):
    is_of_another_job = fault["scope"] in ("process", "job") and fault["job_id"] != abort["job_id"]
    deadline = fault["end_time"] + ABORT_LIMIT_SECONDS
    is_recent = fault["time"] - CLOCK_TOLERANCE_SECONDS <= abort["time"] <= deadline
    if fault["scope"] in CONTROL_SCOPES:
        return is_recent and (LAUNCH_ABORT_REASON in abort["reason"] or abort.get("is_unlaunched", False))
    named_workers = {f"worker-{number}" for number in re.findall(r"\bworker (\d+)", abort["reason"])}
    is_of_other_workers = fault["workers"] and named_workers and named_workers.isdisjoint(fault["workers"])
    is_harmless = fault["scope"] in ("slowdown", "client")
    return is_recent and not is_harmless and not is_of_another_job and not is_of_other_workers


def find_committed_attempt_number(history):
    attempts = history.get_attempts()
    return next((attempt["attempt_number"] for attempt in attempts if attempt["state"] == "committed"), None)


def describe_rank(event):
    return f"rank {event['index']} of attempt {event['attempt']}"
