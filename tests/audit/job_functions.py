"""The task and gang functions of the audit. Each rank appends what it sends and receives to a history."""

import hashlib
import os
import random
import subprocess
import threading
import time
from functools import partial

import numpy as np

from audit.collective_calls import ELEMENT_COUNTS, KINDS, CollectiveCaller
from faults.history import append_event

HEARTBEAT_INTERVAL_SECONDS = 0.5
# The largest exceeds the output that a checkpoint copies from a rank's buffer.
PADDING_SIZES_BYTES = (0, 0, 0, 0, 1000, 70_000, 300_000)


def compute_digest(content):
    return hashlib.sha1(content).hexdigest()[:16]


def tag_records(indices):
    """Yield (index, origin, payload). Each execution of the task has another origin."""
    indices = list(indices)
    origin = (indices[0], os.urandom(8).hex())
    for index in indices:
        yield index, origin, os.urandom(20_000)


def make_state(seed, size_bytes):
    """All states have one size, so that their blocks overwrite the files of earlier checkpoints."""
    return np.random.default_rng(seed).bytes(size_bytes)


def record_heartbeats(record_event):
    while True:
        record_event("heartbeat")
        time.sleep(HEARTBEAT_INTERVAL_SECONDS)


def start_daemon(history_file, attempt_number):
    """Start a descendant that leaves the rank's session, environment and parent, and records heartbeats."""
    line = f'{{"event": "daemon_heartbeat", "attempt": {attempt_number}, "time": %s}}'
    script = f"""while printf '\\n{line}' $(date +%s.%N) >>{history_file}; do sleep 1; done &"""
    subprocess.run(["/bin/sh", "-c", script], env={}, start_new_session=True, check=True)


def run_round(gang, caller, generator, rank_generator):
    """Return the call count and the calls with a wrong result. `generator` is equal on all ranks."""
    calls = []
    for _ in range(4):
        call = (generator.choice(KINDS), generator.choice(ELEMENT_COUNTS), generator.random() < 0.3)
        # In a sequence of small rooted collectives, a rank can run ahead of the others.
        repeat_count = generator.choice([1, 1, 1, 40]) if call[1] <= 512 else 1
        calls += [(*call, generator.randrange(gang.rank_count))] * repeat_count
    wrong_calls = []
    for call in calls:
        if rank_generator.random() < 0.02 / gang.rank_count:
            time.sleep(10 ** rank_generator.uniform(-2.5, 0.2))
        if not caller.call_collective(*call):
            wrong_calls.append(call)
    return len(calls), wrong_calls


def run_rank(parameters, gang, records):
    record_event = partial(
        append_event, parameters["history_file"], attempt=gang.attempt_number, rank=gang.rank
    )
    nonce = int.from_bytes(os.urandom(7))
    record_event("rank_started", nonce=nonce)
    threading.Thread(target=record_heartbeats, args=[record_event], daemon=True).start()
    tags = [record[:2] for record in records]
    record_event("input", tags=tags)
    if gang.rank in (0, gang.rank_count - 1):
        start_daemon(parameters["history_file"], gang.attempt_number)
    yield gang.rank, 0, gang.attempt_number, b""
    restored_round, *states = gang.restore_checkpoint(b"", b"")
    record_event("restored", round=restored_round, digests=list(map(compute_digest, states)))

    # The padding makes a fence span several fragments, between which pings pass.
    gang.put(f"nonce-{gang.rank}", (nonce, bytes(20_000)))
    gang.fence()
    nonces = [gang.get(f"nonce-{rank}")[0] for rank in range(gang.rank_count)]
    record_event("fence", nonces=nonces)
    rank_generator = random.Random(nonce)
    caller = CollectiveCaller(gang, nonces, rank_generator)
    for round_number in range(restored_round + 1, parameters["round_count"] + 1):
        generator = random.Random(parameters["seed"] + round_number)
        call_count, wrong_calls = run_round(gang, caller, generator, rank_generator)
        record_event("round", round=round_number, call_count=call_count, wrong_calls=wrong_calls)
        seeds = (sum(nonces), nonce)  # Of the shared state and of this rank's.
        states = [make_state([seed, round_number], parameters["state_bytes"]) for seed in seeds]
        record_event("saved", round=round_number, digests=list(map(compute_digest, states)))
        yield gang.rank, round_number, gang.attempt_number, bytes(rank_generator.choice(PADDING_SIZES_BYTES))
        gang.save_checkpoint(round_number, *states)
        if generator.random() < 0.5:
            gang.wait_for_checkpoint()
            record_event("acknowledged", round=round_number)
    record_event("rank_finished")
    yield nonce, tags
