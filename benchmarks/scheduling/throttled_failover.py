#!/usr/bin/python3
"""Kills the leader of a busy local cluster whose coordinators get only a share of one core.

Fails if a further election follows, or a worker is lost (journal/decisions/overload-collapse.md).
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

DEFAULT_PROGRAM = Path(__file__).resolve().parents[2] / "build/release/bin/lockstep"
POLL_INTERVAL_SECONDS = 0.002
PERIOD_SECONDS = 0.1
KILL_DELAY_SECONDS = 10


def read_cpu_seconds(pid: int) -> float:
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


def throttle_process(pid: int, core_share: float, end_time: float) -> None:
    """Stops the process whenever its main thread has used more than `core_share`, like a cgroup's quota."""
    with contextlib.suppress(ProcessLookupError, FileNotFoundError):
        balance_seconds, last_time, last_cpu_seconds = 0.0, time.monotonic(), read_cpu_seconds(pid)
        while last_time < end_time:
            time.sleep(POLL_INTERVAL_SECONDS)
            now, cpu_seconds = time.monotonic(), read_cpu_seconds(pid)
            was_stopped = balance_seconds < 0
            balance_seconds += (now - last_time) * core_share - (cpu_seconds - last_cpu_seconds)
            balance_seconds = min(balance_seconds, PERIOD_SECONDS * core_share)
            last_time, last_cpu_seconds = now, cpu_seconds
            if (balance_seconds < 0) != was_stopped:
                os.kill(pid, signal.SIGCONT if was_stopped else signal.SIGSTOP)
        os.kill(pid, signal.SIGCONT)


def run_trial(options: argparse.Namespace, directory: Path) -> None:
    command = [str(options.program), "--cluster", str(directory / "client.toml")]
    coordinators = json.loads(subprocess.check_output([*command, "--json", "status"]))["coordinators"]
    end_time = time.monotonic() + options.seconds
    threads = [
        threading.Thread(target=throttle_process, args=(coordinator["pid"], options.core_share, end_time))
        for coordinator in coordinators
    ]
    load_command = [*command, "bench", "schedule", "--seconds", str(options.seconds)]
    with subprocess.Popen(load_command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as load:
        for thread in threads:
            thread.start()
        time.sleep(KILL_DELAY_SECONDS)
        os.kill(next(each["pid"] for each in coordinators if each["is_leader"]), signal.SIGKILL)
        for thread in threads:
            thread.join()
        load.kill()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--workers", type=int, default=140)
    parser.add_argument("--core-share", type=float, default=0.03)
    parser.add_argument("--seconds", type=float, default=60)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        sizes = ["--workers", str(options.workers), "--slots", "4", "--coordinators", "3"]
        try:
            subprocess.run([options.program, "cluster", "start", "--directory", name, *sizes], check=True)
            run_trial(options, Path(name))
            logs = [path.read_text() for path in Path(name).glob("logs/coordinator-*.log")]
        finally:
            subprocess.run([options.program, "cluster", "stop", "--directory", name], check=True)
    lines = sorted(line for log in logs for line in log.splitlines())
    print(*(line for line in lines if '"leadership' in line or '"recovery finished"' in line), sep="\n")
    election_count, recovery_count, loss_count = (
        sum(f'"{event}"' in line for line in lines)
        for event in ("leadership acquired", "recovery finished", "worker lost")
    )
    print(f"further elections: {election_count - 2}; lost workers: {loss_count}")
    return 0 if (election_count, recovery_count, loss_count) == (2, 2, 0) else 1


if __name__ == "__main__":
    sys.exit(main())
