"""Submission of jobs, and waiting for their results."""
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from datetime import timedelta
from pathlib import Path
from typing import Any

from . import _native
from ._executor import build_environment, build_program
from ._job_code import list_script_classes
from ._plan import Operator, Plan, PlannedStage
from ._progress import ProgressDisplay
from ._serialization import deserialize_records
from .errors import CancelledError, DeadlineExceededError, JobFailedError, LockstepError

POLL_INTERVAL = timedelta(milliseconds=100)
FINAL_LOG_TIMEOUT = timedelta(seconds=1)
MAXIMUM_STAGE_NAME_LENGTH = 60


@dataclass(frozen=True)
class JobOptions:
    """None selects the default in include/lockstep/job.h."""

    name: str | None = None
    priority: int = 0
    required_labels: Sequence[str] = ()
    queue_timeout_seconds: float | None = None
    collective_timeout_seconds: float | None = None
    max_user_failures: int | None = None
    environment: dict[str, str] = field(default_factory=dict)
    interpreter: str = sys.executable
    shows_progress: bool = True

    def __post_init__(self) -> None:
        if isinstance(self.required_labels, str):
            raise TypeError(f"required_labels must be a list of labels, not {self.required_labels!r}")


@dataclass(frozen=True)
class Output:
    """The result of Dataset.to_output."""

    operator: Operator
    saved_name: str


def _build_stage(planned: PlannedStage, python: _native.Program, options: JobOptions) -> _native.Stage:
    last_operator = planned.operators[-1]
    stage = _native.Stage()
    stage.name = "+".join(operator.name for operator in planned.operators)[-MAXIMUM_STAGE_NAME_LENGTH:]
    stage.kind = _native.StageKind.GANG if last_operator.rank_count else _native.StageKind.TASK
    stage.program = python
    if last_operator.command:
        stage.program.arguments = list(last_operator.command)
        if Path(last_operator.command[0]).is_absolute():
            stage.program.environment = build_environment(last_operator.command[0], options.environment)
        stage.program.files = {}
        stage.program.uses_runtime = False
    else:
        stage.function = "python"
    stage.inputs = planned.inputs
    stage.process_count = last_operator.rank_count
    stage.output_partition_count = last_operator.output_partition_count
    stage.reserves_slots = last_operator.reserves_slots
    stage.minimum_rank_count = last_operator.minimum_rank_count
    stage.replaces_stragglers = last_operator.replaces_stragglers
    stage.defers_slots = last_operator.defers_slots
    stage.producer_slot_count = last_operator.producer_slot_count
    if last_operator.rank_resources:
        stage.rank_resources = last_operator.rank_resources
    if options.max_user_failures is not None:
        stage.max_user_failures = options.max_user_failures
    if options.collective_timeout_seconds is not None:
        stage.collective_timeout = timedelta(seconds=options.collective_timeout_seconds)
    return stage


def _list_input_classes(plan: Plan) -> list[type]:
    """Return the script's classes that the job's input may use, whether or not its functions name them."""
    class_lists = [source.record_classes for source in plan.list_sources() if not source.is_raw]
    classes = [value for record_classes in class_lists for value in record_classes or ()]
    if None in class_lists or any(stage.operators[-1].command for stage in plan.stages):
        classes += list_script_classes()
    return list(dict.fromkeys(classes))


def _build_job(plan: Plan, outputs: Sequence[Output], options: JobOptions) -> _native.Job:
    job = _native.Job()
    job.name = options.name or Path(sys.argv[0]).name or "python"
    job.priority = options.priority
    job.required_labels = list(options.required_labels)
    if options.queue_timeout_seconds is not None:
        job.queue_timeout = timedelta(seconds=options.queue_timeout_seconds)
    saved_names = {index: output.saved_name for index, output in zip(plan.output_stage_indices, outputs)}
    if len(saved_names) != len(outputs):
        raise ValueError("a dataset appears more than once among the outputs")
    stage_codes = [stage.code for stage in plan.stages]
    python = build_program(stage_codes, _list_input_classes(plan), options.interpreter, options.environment)
    for stage_index, planned in enumerate(plan.stages):
        stage = _build_stage(planned, python, options)
        stage.parameters = str(stage_index)
        stage.is_output = stage_index in saved_names
        stage.saved_name = saved_names.get(stage_index, "")
        job.add_stage(stage)
    return job


class _SynchronizedIterator(Iterator[Any]):
    def __init__(self, records: Iterator[Any]) -> None:
        self._records = records
        self._lock = threading.Lock()

    def __next__(self) -> Any:
        with self._lock:
            return next(self._records)


class Job:
    """A submitted job. It belongs to the cluster, and continues if this process ends."""

    def __init__(self, client: _native.Client, outputs: Sequence[Output], options: JobOptions) -> None:
        plan = Plan([output.operator for output in outputs])
        self._client = client
        self._stage_indices = plan.output_stage_indices
        self._raw_outputs = [output.operator.is_raw for output in outputs]
        self._shows_progress = options.shows_progress
        self._log_cursor = 0
        self._uncollected_stages = {
            index for index, output in zip(self._stage_indices, outputs) if not output.saved_name
        }
        self._collected_outputs: dict[int, list[bytes]] = {}
        job_ids: list[int] = []
        try:
            # A pending KeyboardInterrupt would discard the result of a direct call before its assignment.
            job_ids.extend(map(client.submit_job, [_build_job(plan, outputs, options)]))
            self.job_id = job_ids[0]
        except KeyboardInterrupt:
            for job_id in job_ids:
                client.cancel_job(job_id)
            raise

    def get_info(self) -> _native.JobInfo:
        return self._client.get_job(self.job_id)

    def cancel(self) -> None:
        self._client.cancel_job(self.job_id)

    def wait(self, timeout_seconds: float | None = None) -> _native.JobInfo:
        """Forward the job's printed output until it succeeds. Ctrl-C cancels the job.

        Raises JobFailedError, CancelledError or, leaving the job running, DeadlineExceededError.
        """
        try:
            info = self._poll_until_end(timeout_seconds)
        except KeyboardInterrupt:
            self.cancel()
            raise
        try:
            info.raise_error()
        except LockstepError as error:
            failure_class = type(error) if isinstance(error, JobFailedError) else JobFailedError
            error_class = CancelledError if info.state == "cancelled" else failure_class
            raise error_class(f"job {self.job_id}: {error}") from None
        return info

    def read_output(self, output_index: int = 0) -> Iterator[Any]:
        """Wait for the job, and iterate over one of its outputs with bounded memory."""
        records = self._open_output(output_index)
        is_raw = self._raw_outputs[output_index]
        return _SynchronizedIterator(records if is_raw else deserialize_records(records))

    def collect(self, output_index: int = 0) -> list[Any]:
        """Return one output, and keep its serialized form in this object for later calls.

        The cluster deletes its copies once every output without a saved name has been collected.
        """
        stage_index = self._stage_indices[output_index]
        self._collected_outputs[stage_index] = list(self._open_output(output_index))
        records = list(self.read_output(output_index))
        if self._uncollected_stages == {stage_index}:
            self._client.delete_job_output(self.job_id)
        self._uncollected_stages.discard(stage_index)
        return records

    def _open_output(self, output_index: int) -> Iterator[bytes]:
        records = self._collected_outputs.get(self._stage_indices[output_index])
        if records is not None:
            return iter(records)
        self.wait()
        return self._client.open_output(self.job_id, self._stage_indices[output_index])

    def _poll_until_end(self, timeout_seconds: float | None) -> _native.JobInfo:
        start_time = time.monotonic()
        display = ProgressDisplay()
        try:
            while not (info := self._client.wait_for_job(self.job_id, POLL_INTERVAL)).has_ended:
                self._forward_logs(display, timedelta())
                if self._shows_progress:
                    display.show_job(info)
                if timeout_seconds is not None and time.monotonic() - start_time >= timeout_seconds:
                    message = f"job {self.job_id} is still {info.state} after {timeout_seconds} s"
                    raise DeadlineExceededError(message)
            while self._forward_logs(display, FINAL_LOG_TIMEOUT):
                pass
            return info
        finally:
            display.clear_line()

    def _forward_logs(self, display: ProgressDisplay, timeout: timedelta) -> bool:
        """Print one page of the log, and return whether more may follow."""
        page = self._client.read_logs(self.job_id, self._log_cursor, timeout)
        self._log_cursor = page.next_cursor
        for chunk in page.chunks:
            display.clear_line()
            print(chunk.text, end="", file=sys.stderr if chunk.is_standard_error else sys.stdout, flush=True)
        return bool(page.chunks) and not page.is_complete
