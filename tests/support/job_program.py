"""Runs the jobs of tests/job_program, which uses the public C++ API."""

from support.cluster import BUILD_DIRECTORY, DEFAULT_TIMEOUT_SECONDS, get_gang_stage

JOB_PROGRAM = BUILD_DIRECTORY / "test-bin/job_program"


class SubmittedJob:
    def __init__(self, cluster, name, parameters=0, process_count=0):
        self._cluster = cluster
        self._process = cluster.start_command(name, parameters, process_count, program=JOB_PROGRAM)
        first_line = self._process.stdout.readline()
        assert first_line, self._process.stderr.read()
        self.job_id = int(first_line)

    def read_rows(self):
        """Wait for the job's success, and return the numbers in each output record."""
        assert self._process.wait(DEFAULT_TIMEOUT_SECONDS) == 0, self._process.stderr.read()
        return [tuple(map(int, line.split())) for line in self._process.stdout]

    def read_error(self):
        assert self._process.wait(DEFAULT_TIMEOUT_SECONDS) == 1
        return self._process.stderr.read()

    def get_attempts(self):
        return get_gang_stage(self._cluster.get_job(self.job_id))["attempts"]
