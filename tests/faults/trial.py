"""Runs one workload job and injects the faults of a plan when the job reaches the plan's phase."""

import contextlib
import os
import select
import socket
import struct
import threading
import time

from faults.fault_injector import FaultInjector
from faults.workload_job import JOB_TIMEOUT_SECONDS


def run_job_with_faults(job, plan, generator):
    """Return when the job and the faults have ended."""
    injector = FaultInjector(job.cluster, plan, generator)
    # In the phase "restore", the workload has killed one of its own ranks.
    own_fault = job.cluster.record_fault("process", []) if plan.phase == "restore" else None
    with own_fault or contextlib.nullcontext({}) as fault:
        connection = start_job_until_trigger(job)
        fault["job_id"] = job.read_history().find_job_id()
    if connection is None:
        job.wait_for_client()
        return
    history = job.read_history()
    # Every node's template reaches a trigger in the launch phase, but only the accepted one is held there.
    trigger = history.select_events("phase", is_trigger=True, pid=get_peer_pid(connection))[0]
    if trigger["stage"] == "client":
        used_machines = job.cluster.network.list_connected_machines(trigger["pid"])
    else:
        peers = history.select_events("phase", stage=trigger["stage"])
        used_machines = {f"worker-{event['worker_id']}" for event in peers}
    targets = injector.select_targets(history.find_job_id(), trigger, used_machines)
    exit_recorder = start_exit_recorder(job, history.select_events("rank_started"))

    def record_fault(kind, target, start_time):
        connection.close()
        worker_id = trigger["worker_id"] if kind.scope == "process" else int(target.worker.split("-")[1])
        job.record_event(
            "fault",
            time=start_time,
            kind=kind.name,
            worker_id=worker_id if kind.scope in ("process", "worker", "link") else None,
            target={name: value for name, value in vars(target).items() if name != "cluster"},
        )

    if plan.delay_seconds is not None:
        connection.close()
        time.sleep(plan.delay_seconds)
    with injector.inject_faults(targets, record_fault):
        job.wait_for_client()
    exit_recorder.join(JOB_TIMEOUT_SECONDS)
    assert not exit_recorder.is_alive(), f"a rank of {job.name} outlives its job"


def start_job_until_trigger(job):
    """Return the connection of the process that has reached the trigger, or None if none reaches it."""
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(job.socket_file))
        listener.listen()
        job.start_client()
        client_descriptor = os.pidfd_open(job.client.pid)
        readable = select.select([listener, client_descriptor], [], [], JOB_TIMEOUT_SECONDS)[0]
        os.close(client_descriptor)
        job.socket_file.unlink()
        return listener.accept()[0] if listener in readable else None


def get_peer_pid(connection):
    credentials = struct.Struct("3i")
    content = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, credentials.size)
    return credentials.unpack(content)[0]


def start_exit_recorder(job, rank_starts):
    """Return a thread that records when the processes of `rank_starts` exit, independently of the engine."""
    starts_by_descriptor = {}
    for start in rank_starts:
        with contextlib.suppress(OSError):
            starts_by_descriptor[os.pidfd_open(start["pid"])] = start

    def record_exits():
        while starts_by_descriptor:
            for descriptor in select.select(starts_by_descriptor, [], [])[0]:
                start = starts_by_descriptor.pop(descriptor)
                job.record_event(
                    "rank_exited", **{key: start[key] for key in ("attempt", "index", "worker_id")}
                )
                os.close(descriptor)

    thread = threading.Thread(target=record_exits, daemon=True)
    thread.start()
    return thread


def find_observed_phase(history, fault):
    """Return the phase in which the triggering process was when `fault` occurred."""
    trigger = history.select_events("phase", is_trigger=True)[0]
    events = history.select_events("phase", stage=trigger["stage"], index=trigger["index"])
    stages = {stage["name"]: stage for stage in (history.get_job() or {"stages": []})["stages"]}
    if trigger["stage"] in stages and 0 < stages[trigger["stage"]]["end_time"] < fault["time"]:
        return "ended"
    return [event["phase"] for event in events if event["time"] <= fault["time"]][-1]
