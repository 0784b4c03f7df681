"""A handle to a running `lockstep pipeline`."""

import json

import h5py

from support.cluster import kill_process, wait_until


class Pipeline:
    def __init__(self, cluster, directory, settings):
        self.cluster, self.name = cluster, directory.name
        self.definition_path = directory / "pipeline.toml"
        self.output_directory = directory / "results"
        settings = {"name": self.name, "output_directory": "results"} | settings
        self.definition_path.write_text("".join(f"{key} = {json.dumps(settings[key])}\n" for key in settings))
        self.job_id = cluster.run_json("pipeline", "start", self.definition_path)["job_id"]

    def get_status(self):
        return self.cluster.run_json("pipeline", "status", self.name)

    def wait_for_scans(self, scan_count):
        """Return the scans once there are `scan_count` and all have succeeded or failed."""

        def list_finished_scans():
            scans = self.get_status()["scans"]
            if len(scans) == scan_count and all(scan["state"] in ("succeeded", "failed") for scan in scans):
                return scans

        return wait_until(list_finished_scans)

    def wait_for_frames(self, frame_count):
        """Return once the latest scan has a job and `frame_count` durable frames."""

        def has_frames():
            scans = self.get_status()["scans"]
            return scans and scans[-1]["frame_count"] == frame_count and scans[-1]["job_id"] > 0

        wait_until(has_frames)

    def read_used_frames(self, series_number):
        with h5py.File(self.output_directory / f"{series_number}-test.h5") as result:
            return list(result["entry_1/frames/frame_index"])

    def list_position_streams(self):
        return self.cluster.run_json("data", "list", f"{self.name}/positions/")["datasets"]

    def kill_services(self):
        kill_process(self.get_status()["gateways"][0]["pid"])
        kill_process(self.cluster.get_job(self.job_id)["stages"][-1]["running_tasks"][0]["pid"])
