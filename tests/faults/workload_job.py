"""Runs the client of one job of lockstep-fault-workload and completes its history."""

import json
import subprocess
import time

from faults.history import append_event, read_history
from support.cluster import BUILD_DIRECTORY, run_program

WORKLOAD = BUILD_DIRECTORY / "bin/lockstep-fault-workload"
JOB_TIMEOUT_SECONDS = 90
DEFAULT_PARAMETERS = dict(
    seed=1,
    record_count=100,
    partition_count=4,
    rank_count=10,
    round_count=12,
    checkpoint_interval=3,
    element_count=65536,
    round_delay_milliseconds=0,
    uses_shared_buffers=True,
    uploads_program=False,
    keeps_output=True,
    keeps_task_output=False,
    trigger="",
)


def draw_parameters(generator, **overrides):
    parameters = dict(
        DEFAULT_PARAMETERS,
        seed=generator.getrandbits(48),
        record_count=generator.randint(40, 160),
        partition_count=generator.randint(1, 9),
        rank_count=generator.randint(5, 13),
        round_count=generator.randint(6, 12),
        checkpoint_interval=generator.randint(1, 3),
        element_count=generator.choice([1, 500, 20_000, 300_000]),
        round_delay_milliseconds=generator.choice([0, 0, 200]),
        uses_shared_buffers=generator.random() < 0.5,
        uploads_program=generator.random() < 0.1,
        keeps_task_output=generator.random() < 0.5,
    )
    return parameters | overrides


class WorkloadJob:
    """`history_directory` must exist under the same path on every worker."""

    def __init__(self, cluster, history_directory, name, parameters):
        self.cluster = cluster
        self.name = name
        self.parameters = dict(parameters, name=name, history_directory=str(history_directory))
        self.history_file = history_directory / f"{name}.jsonl"
        self.socket_file = history_directory / f"{name}.socket"
        self._environment = dict(cluster.environment, WORKLOAD_PARAMETERS=json.dumps(self.parameters))

    def start_client(self):
        self.record_event("started", parameters=self.parameters)
        self.client = subprocess.Popen([WORKLOAD], env=self._environment, stderr=subprocess.PIPE, text=True)

    def wait_for_client(self):
        """Return the complete history. A client that exceeds JOB_TIMEOUT_SECONDS is killed."""
        try:
            error = self.client.communicate(timeout=JOB_TIMEOUT_SECONDS)[1].strip()
        except subprocess.TimeoutExpired:
            self.client.kill()
            self.client.communicate()
            error = f"timeout after {JOB_TIMEOUT_SECONDS} s"
        end_time = time.time()
        job_id = self.read_history().find_job_id()
        job = job_id and self.cluster.get_job(job_id)
        self.record_event("ended", time=end_time, exit_status=self.client.returncode, error=error, job=job)
        if job and job["state"] in ("queued", "running"):
            self.cluster.run("job", "cancel", job_id, check=False)
        return self.read_history()

    def run_client(self):
        self.start_client()
        return self.wait_for_client()

    def repeat_reads(self):
        """Read the job's results again, and return the extended history."""
        run_program(WORKLOAD, self.read_history().find_job_id(), env=self._environment)
        return self.read_history()

    def delete_stream(self):
        self.cluster.run("data", "delete", self.name, check=False)

    def record_event(self, event, **fields):
        append_event(self.history_file, event, **fields)

    def read_history(self):
        return read_history(self.history_file)
