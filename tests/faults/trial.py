"""Runs one workload job and injects the faults of a plan when the job reaches the plan's phase."""

import contextlib
import os
import select
import socket
import threading
import time

from faults.fault_kinds import FAULT_KINDS, Target
from faults.namespace_cluster import HEAD_NUMBERS
from faults.workload_job import JOB_TIMEOUT_SECONDS
from support.cluster import wait_until


class Trial:
    def __init__(self, job, plan, generator):
        self._job = job
        self._cluster = job.cluster
        self._plan = plan
        self._generator = generator
        self._leader_number = self._cluster.find_leader_number()
        etcd_leader_number = wait_until(self._cluster.etcd.find_leader_number)
        self._etcd_member = f"etcd-{generator.choice([etcd_leader_number, generator.choice(HEAD_NUMBERS)])}"

    def run(self):
        """Return when the job and the faults have ended."""
        connection = self._start_job()
        if connection is None:
            self._job.wait_for_client()
            return
        history = self._job.read_history()
        targets = self._select_targets(history)
        exit_recorder = start_exit_recorder(self._job, history.select_events("rank_started"))
        with contextlib.ExitStack() as faults:
            if self._plan.delay_seconds is not None:
                connection.close()
                time.sleep(self._plan.delay_seconds)
            for index, name in enumerate(self._plan.kinds):
                if index > 0:
                    time.sleep(self._plan.interval_seconds)
                self._inject_fault(faults, FAULT_KINDS[name], targets[index])
                connection.close()
            if self._plan.duration_seconds is not None:
                time.sleep(self._plan.duration_seconds)
                faults.close()
            self._job.wait_for_client()
        exit_recorder.join(JOB_TIMEOUT_SECONDS)
        assert not exit_recorder.is_alive(), f"a rank of {self._job.name} outlives its job"

    def _start_job(self):
        """Return the connection of the process that has reached the trigger, or None if none reaches it."""
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(str(self._job.socket_file))
            listener.listen()
            self._job.start_client()
            readable = select.select([listener, self._job.client.stderr], [], [], JOB_TIMEOUT_SECONDS)[0]
            self._job.socket_file.unlink()
            return listener.accept()[0] if listener in readable else None

    def _select_targets(self, history):
        """Return two targets with different workers, preferring the workers that the job is using."""
        trigger = history.select_events("phase", is_trigger=True)[0]
        if trigger["stage"] == "client":
            used_machines = self._cluster.network.list_connected_machines(trigger["pid"])
        else:
            peers = history.select_events("phase", stage=trigger["stage"])
            used_machines = {f"worker-{event['worker_id']}" for event in peers}
        workers = self._generator.sample(self._cluster.workers, len(self._cluster.workers))
        if not self._plan.targets_any_worker:
            workers.sort(
                key=lambda name: (name != f"worker-{trigger['worker_id']}", name not in used_machines)
            )
        return [
            Target(
                cluster=self._cluster,
                job_id=history.find_job_id(),
                pid=trigger["pid"],
                worker=workers[index],
                peer_worker=workers[index + 1],
                leader_number=self._leader_number,
                etcd_member=self._etcd_member,
            )
            for index in range(2)
        ]

    def _inject_fault(self, faults, kind, target):
        start_time = time.time()
        faults.enter_context(kind.inject(target))
        worker_id = int(target.worker.removeprefix("worker-"))
        if kind.scope == "process":
            worker_id = self._job.read_history().select_events("phase", pid=target.pid)[0]["worker_id"]
        self._job.record_event(
            "fault",
            time=start_time,
            kind=kind.name,
            worker_id=worker_id if kind.scope in ("process", "worker", "link") else None,
            failed_workers=[worker_id] if kind.scope == "worker" else [],
            target={name: value for name, value in vars(target).items() if name != "cluster"},
        )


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
