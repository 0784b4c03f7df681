"""Runs workload jobs on a cluster, checks each history, and appends a summary of it to results.jsonl."""

import concurrent.futures
import contextlib
import itertools
import random
import threading
from collections import Counter

from faults.checker import check_history, measure_abort_seconds
from faults.fault_plan import draw_trigger
from faults.history import append_event
from faults.trial import find_observed_phase, run_job_with_faults
from faults.workload_job import WorkloadJob

RESULTS_FILE_NAME = "results.jsonl"
MAXIMUM_REPORTED_VIOLATION_COUNT = 5


def summarize_history(history):
    faults = [
        dict(
            kind=fault["kind"],
            phase=find_observed_phase(history, fault),
            abort_seconds=measure_abort_seconds(history, fault),
        )
        for fault in history.select_events("fault")
    ]
    return dict(
        name=history.get_parameters()["name"],
        job_id=history.find_job_id(),
        faults=faults,
        duration_seconds=history.get_duration_seconds(),
        abort_reasons=[
            attempt["abort_reason"] for attempt in history.get_attempts() if attempt["abort_reason"]
        ],
        event_counts=Counter(event["event"] for event in history.events),
        violations=check_history(history)[:MAXIMUM_REPORTED_VIOLATION_COUNT],
    )


class JobRunner:
    def __init__(self, cluster, directory, seed):
        self.cluster = cluster
        self.directory = directory
        self.generator = random.Random(seed)
        self._job_numbers = itertools.count(1)

    def generate_name(self, prefix):
        return f"{prefix}-{next(self._job_numbers)}"

    def create_job(self, name_prefix, parameters):
        return WorkloadJob(
            self.cluster, self.directory / "history", self.generate_name(name_prefix), parameters
        )

    def run_job(self, name_prefix, parameters):
        job = self.create_job(name_prefix, parameters)
        self.record_result("job", **summarize_history(job.run_client()))
        return job

    def run_trial(self, plan, parameters):
        job = self.create_job(
            "trial", dict(parameters, trigger=draw_trigger(self.generator, plan.phase, parameters))
        )
        run_job_with_faults(job, plan, self.generator)
        self.record_result("job", plan=vars(plan), **summarize_history(job.read_history()))
        self.cluster.wait_until_healthy()
        return job

    @contextlib.contextmanager
    def repeat_in_background(self, function, thread_count):
        """Call `function(generator)` repeatedly in each of `thread_count` threads, until exit."""
        is_stopping = threading.Event()

        def repeat_function(generator):
            while not is_stopping.is_set():
                function(generator)

        with concurrent.futures.ThreadPoolExecutor(max(thread_count, 1)) as pool:
            generators = [random.Random(self.generator.random()) for _ in range(thread_count)]
            futures = [pool.submit(repeat_function, generator) for generator in generators]
            try:
                yield
            finally:
                is_stopping.set()
        for future in futures:
            future.result()

    def record_result(self, event, **fields):
        append_event(self.directory / RESULTS_FILE_NAME, event, **fields)

    def record_check(self, name, violations, **measurements):
        self.record_result("check", name=name, violations=violations, measurements=measurements)
