"""The history of one job: a file of JSON lines that its client, tasks, ranks and the fault injector share."""

import contextlib
import json
import time
from collections import defaultdict

from support.cluster import get_gang_stage


def append_event(path, event, **fields):
    with open(path, "ab", buffering=0) as file:
        file.write(b"\n" + json.dumps({"event": event, "time": time.time(), **fields}).encode())


def read_history(*paths):
    """Merge the files of one job. There is one file for each machine with a file system of its own."""
    events = []
    for path in paths:
        for line in path.read_bytes().splitlines():
            with contextlib.suppress(ValueError):  # SIGKILL can truncate a write.
                events.append(json.loads(line))
    return History(events)


class History:
    def __init__(self, events):
        self.events = sorted(events, key=lambda event: event["time"])
        self._events_by_type = defaultdict(list)
        for event in self.events:
            self._events_by_type[event["event"]].append(event)

    def select_events(self, event_type, **fields):
        """Return the events of `event_type` that have the values of `fields`, oldest first."""
        return [event for event in self._events_by_type[event_type] if fields.items() <= event.items()]

    def get_parameters(self):
        return self.select_events("started")[0]["parameters"]

    def find_job_id(self):
        return next((event["job_id"] for event in self.select_events("submitted")), None)

    def get_job(self):
        """Return the result of `job show` after the client's exit, or None if no job was created."""
        return self.select_events("ended")[0]["job"]

    def get_attempts(self):
        job = self.get_job()
        return get_gang_stage(job)["attempts"] if job else []

    def get_duration_seconds(self):
        return self.select_events("ended")[0]["time"] - self.select_events("started")[0]["time"]
