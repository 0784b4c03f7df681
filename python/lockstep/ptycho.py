"""Ptychography: users' solvers and filters, stored scans and pipelines (docs/own-solver.md)."""
import json
import os
import subprocess
import time
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from . import _ptycho
from .__main__ import make_command_environment
from ._ptycho_frames import FrameList
from ._ptycho_progress import ScanProgress, read_scan_progress
from ._ptycho_results import Result, load_result, load_results
from ._ptycho_scan import Frame, Geometry, Scan, Solution
from ._ptycho_stages import open_scan
from .client import LOCKSTEP_PROGRAM, Client, PathLike
from .collectives import Array
from .errors import DeadlineExceededError, InvalidArgumentError, LockstepError, NotFoundError

__all__ = [
    "DetectorGeometry",
    "Frame",
    "FrameList",
    "Geometry",
    "Pipeline",
    "Result",
    "Scan",
    "ScanProgress",
    "Solution",
    "StoredScan",
    "load_result",
    "load_results",
    "open_scan",
    "start_pipeline",
]

POLL_INTERVAL_SECONDS = 0.25
FINAL_SCAN_STATES = ("succeeded", "failed", "stored")


class DetectorGeometry(NamedTuple):
    """Lengths are in metres. A value is None if neither the detector nor the pipeline has stated it."""

    detector_shape: tuple[int, int]
    wavelength: float | None
    detector_distance: float | None
    detector_pixel_height: float | None
    detector_pixel_width: float | None
    beam_center: tuple[float, float] | None  # The row and the column.


class StoredScan:
    """The raw frames of a scan in the cluster.

    `translations` has the (x, y) of each frame in metres, and `metadata` the detector's user data.
    `mask` has the detector's shape, and is True for a pixel that the detector has marked as defective.
    """

    def __init__(self, client: Client, name: str) -> None:
        self._client = client
        self.name = name
        description = _ptycho.describe_stored_scan(client._connection, name)
        self._stream_name: str = description["stream_name"]
        self.translations: Array = description["translations"]
        self.metadata: dict[str, Any] = json.loads(description["metadata"] or "{}")
        self.geometry = DetectorGeometry(**description["geometry"])
        self.mask = np.zeros(self.geometry.detector_shape, bool)
        self.mask.flat[description["masked_pixels"]] = True

    def read_frames(self) -> Iterator[tuple[int, Array]]:
        """Yield the index and the pixels of each frame once, in the order of storage.

        If any frame is corrupt, raise InvalidArgumentError after the last intact one.
        """
        seen_indices = set()
        causes = []
        for record in self._client._connection.open_dataset(self._stream_name):
            try:
                frame_index, pixels = _ptycho.decode_stored_frame(record)
            except InvalidArgumentError as error:
                causes.append(str(error))
                continue
            if frame_index not in seen_indices:
                seen_indices.add(frame_index)
                yield frame_index, pixels
        if causes:
            raise InvalidArgumentError(f"{len(causes)} frames of {self.name} are corrupt: {causes[0]}")

    def export_frames(self, path: PathLike) -> dict[str, Any]:
        """Write the raw scan as NeXus, and return the JSON document of `lockstep pipeline export`."""
        options = ["--frames", "--output", os.fspath(path)]
        return _run_pipeline_command(self._client, "export", self.name, *options)


class Pipeline:
    """A handle to the pipeline `name`, which runs independently of this process."""

    def __init__(self, client: Client, name: str) -> None:
        self._client = client
        self.name = name

    def get_status(self) -> dict[str, Any]:
        """Return the JSON document of `lockstep pipeline status`."""
        return _run_pipeline_command(self._client, "status", self.name)

    def watch_scans(self, timeout_seconds: float = float("inf")) -> Iterator[dict[str, Any]]:
        """Yield the status of each scan that has finished, also of earlier ones, until the pipeline stops.

        The key "metadata" has StoredScan.metadata.
        A scan that is solved again with late input is yielded again, with a higher "version".
        So is a failed scan that succeeds when the pipeline retries it.
        Raise DeadlineExceededError if no scan finishes for `timeout_seconds`.
        """
        seen_versions = set()
        deadline = time.monotonic() + timeout_seconds
        status = _run_pipeline_command(self._client, "status", self.name, "--limit=0")
        while True:
            for scan in status["scans"]:
                version = _identify_version(scan)
                if scan["state"] in FINAL_SCAN_STATES and version not in seen_versions:
                    seen_versions.add(version)
                    yield scan | {"metadata": self._read_metadata(scan["name"])}
                    deadline = time.monotonic() + timeout_seconds
            if _has_stopped(status):
                return
            if time.monotonic() >= deadline:
                raise DeadlineExceededError(f"no scan of {self.name} finished within {timeout_seconds} s")
            time.sleep(POLL_INTERVAL_SECONDS)
            status = self._read_next_status(status["scans"])

    def watch_progress(self, timeout_seconds: float = float("inf")) -> Iterator[ScanProgress]:
        """Yield the progress of each unfinished scan whenever it changes, until the pipeline stops.

        The last progress of a scan has its final state. Scans that finished before the call are omitted.
        Raise DeadlineExceededError if nothing changes for `timeout_seconds`.
        """
        status = self.get_status()
        finished_scans = [scan for scan in status["scans"] if scan["state"] in FINAL_SCAN_STATES]
        return self._iterate_progress(status, set(map(_identify_version, finished_scans)), timeout_seconds)

    def abort_scan(self, scan_name: str | None = None) -> str:
        """Stop the reconstruction of a scan, by default the newest one, and return the scan's name.

        The scan fails, but all its frames and positions are stored, also those that have yet to arrive.
        """
        if scan_name is None:
            scans = self.get_status()["scans"]
            if not scans:
                raise NotFoundError(f"the pipeline {self.name} has no scan")
            scan_name = scans[-1]["name"]
        return str(_run_pipeline_command(self._client, "abort", scan_name)["scan"])

    def stop(self) -> None:
        """Stop receiving, and return when the received scans have finished."""
        _run_pipeline_command(self._client, "stop", self.name)

    def _iterate_progress(
        self, status: dict[str, Any], finished_versions: set[tuple[object, ...]], timeout_seconds: float
    ) -> Iterator[ScanProgress]:
        summaries: dict[str, tuple[object, ...]] = {}
        deadline = time.monotonic() + timeout_seconds
        start_time = min((scan["creation_time"] for scan in status["scans"]), default=0)
        while True:
            for scan in status["scans"]:
                if _identify_version(scan) in finished_versions or scan["creation_time"] < start_time:
                    continue
                progress = read_scan_progress(self._client, scan)
                summary = scan["job_id"], scan["state"], scan["frame_count"], progress.completed_round_count
                if summaries.get(scan["name"]) == summary:
                    continue
                summaries[scan["name"]] = summary
                if scan["state"] in FINAL_SCAN_STATES:
                    finished_versions.add(_identify_version(scan))
                    del summaries[scan["name"]]
                yield progress
                deadline = time.monotonic() + timeout_seconds
            if _has_stopped(status):
                return
            if time.monotonic() >= deadline:
                raise DeadlineExceededError(f"no scan of {self.name} progressed within {timeout_seconds} s")
            time.sleep(POLL_INTERVAL_SECONDS)
            status = self._read_next_status(status["scans"])

    def _read_next_status(self, previous_scans: list[dict[str, Any]]) -> dict[str, Any]:
        """Return a status that omits no scan that is newer than `previous_scans`, or unfinished in them."""
        status = self.get_status()
        unfinished_scans = [scan for scan in previous_scans if scan["state"] not in FINAL_SCAN_STATES]
        required_ids = set(map(_identify_scan, unfinished_scans + previous_scans[-1:]))
        is_sufficient = required_ids and required_ids <= set(map(_identify_scan, status["scans"]))
        if "omits_older_scans" in status and (status["state"] == "stopped" or not is_sufficient):
            return _run_pipeline_command(self._client, "status", self.name, "--limit=0")
        return status

    def _read_metadata(self, scan_name: str) -> dict[str, Any]:
        try:
            return StoredScan(self._client, scan_name).metadata
        except NotFoundError:  # The scan was deleted after its status had been read.
            return {}


def start_pipeline(client: Client, definition_path: PathLike) -> Pipeline:
    """Start the pipeline that a TOML file defines."""
    return Pipeline(client, _run_pipeline_command(client, "start", os.fspath(definition_path))["name"])


def _identify_scan(scan: dict[str, Any]) -> tuple[str, float]:
    """A new scan can have the name of a deleted one."""
    return scan["name"], scan["creation_time"]


def _identify_version(scan: dict[str, Any]) -> tuple[object, ...]:
    return _identify_scan(scan), scan["version"], scan["state"]


def _has_stopped(status: dict[str, Any]) -> bool:
    """Raise the error of a pipeline that has stopped with one."""
    if status["state"] == "stopped" and status["error"]:
        raise LockstepError(status["error"])
    return bool(status["state"] == "stopped")


def _run_pipeline_command(client: Client, command: str, *operands: str) -> dict[str, Any]:
    options = ["--json", "--cluster", str(client.cluster_file)]
    arguments = [str(LOCKSTEP_PROGRAM), "pipeline", command, *options, *operands]
    process = subprocess.run(arguments, capture_output=True, text=True, env=make_command_environment())
    if process.returncode != 0:
        raise LockstepError(process.stderr.strip())
    document: dict[str, Any] = json.loads(process.stdout)
    return document
