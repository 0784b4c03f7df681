"""A job's progress on standard error."""
import shutil
import sys
import time

from . import _native

INITIAL_DELAY_SECONDS = 2
LOG_INTERVAL_SECONDS = 5


def describe_stage(stage: _native.StageInfo) -> str:
    if stage.kind == "task":
        return f"{stage.name} {stage.succeeded_task_count}/{stage.process_count} tasks"
    description = f"{stage.name} attempt {len(stage.attempts)}"
    if stage.progress.total_count:
        return f"{description}, {stage.progress.completed_count}/{stage.progress.total_count}"
    return f"{description}, round {stage.acknowledged_round}" if stage.acknowledged_round else description


class ProgressDisplay:
    """Rewrites one line on a terminal, and elsewhere prints changes at intervals. Short jobs show nothing."""

    def __init__(self) -> None:
        self._next_time = time.monotonic() + INITIAL_DELAY_SECONDS
        self._line = ""

    def show_job(self, job: _native.JobInfo) -> None:
        running = [describe_stage(stage) for stage in job.stages if stage.state == "running"]
        line = f"job {job.job_id}: {'; '.join(running) or job.wait_reason or job.state}"
        if time.monotonic() < self._next_time or line == self._line:
            return
        self._line = line
        if sys.stderr.isatty():
            width = shutil.get_terminal_size().columns - 1
            print(f"\r\033[K{line[:width]}", end="", file=sys.stderr, flush=True)
        else:
            print(line, file=sys.stderr)
            self._next_time = time.monotonic() + LOG_INTERVAL_SECONDS

    def clear_line(self) -> None:
        if self._line and sys.stderr.isatty():
            print("\r\033[K", end="", file=sys.stderr, flush=True)
            self._line = ""
