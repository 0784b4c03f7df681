"""Controls one job of lockstep-stream-workload, whose gang copies an open stream to its output."""

import subprocess

from support.cluster import BUILD_DIRECTORY, DEFAULT_TIMEOUT_SECONDS, get_gang_stage, wait_until

WORKLOAD = BUILD_DIRECTORY / "bin/lockstep-stream-workload"


class StreamJob:
    """`state` is that of its attempts while the stream is open. `source` is "direct" or "shuffle"."""

    def __init__(self, cluster, name, rank_count, state, source, priority=0):
        self.cluster = cluster
        self.state = state
        command = [WORKLOAD, name, str(rank_count), state, source, str(priority)]
        self._client = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=cluster.environment
        )
        self.job_id = int(self._client.stdout.readline())
        self._record_count = 0

    def append_segments(self, segment_count, record_count=10):
        """Return when the records are acknowledged."""
        print(segment_count, record_count, file=self._client.stdin, flush=True)
        self._record_count = int(self._client.stdout.readline())

    def get_stage(self):
        job = self.cluster.get_job(self.job_id)
        assert job["state"] != "failed", job
        return get_gang_stage(job)

    def wait_for_attempt(self):
        """Return the last attempt once it has started, and a checkpoint includes every record."""

        def find_attempt():
            stage = self.get_stage()
            for attempt in stage["attempts"][-1:]:
                has_started = attempt["state"] == self.state and all(rank["pid"] for rank in attempt["ranks"])
                is_current = stage["acknowledged_round"] == self._record_count
                if has_started and is_current:
                    return attempt

        return wait_until(find_attempt, description=f"job {self.job_id} has read its stream")

    def check_output(self):
        """Seal the stream, require each record exactly once in the output, and return the gang's attempts."""
        output = self._client.communicate(timeout=DEFAULT_TIMEOUT_SECONDS)[0]
        assert self._client.returncode == 0, self.get_stage()
        assert sorted(map(int, output.split())) == list(range(self._record_count))
        return self.get_stage()["attempts"]
