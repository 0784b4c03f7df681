"""The state of a scan's reconstruction while it runs (docs/steering.md)."""
from dataclasses import dataclass
from typing import Any

import numpy as np

from .client import Client
from .collectives import Array
from .errors import NotFoundError


@dataclass
class ScanProgress:
    """The images are previews of at most 65,536 values from 0 to 255, and None until the first exists."""

    scan_name: str
    state: str  # As in `lockstep pipeline status`.
    phase: Array | None
    amplitude: Array | None
    probe: Array | None
    error: float | None  # Of the latest round.
    completed_round_count: int
    total_round_count: int
    frame_counts: dict[str, int]  # "expected", "received", and the solver's "used" and "rejected" so far.


def read_scan_progress(client: Client, scan: dict[str, Any]) -> ScanProgress:
    """`scan` is an entry of `lockstep pipeline status`."""
    counts = {"expected": scan["frame_counts"]["expected"], "received": scan["frame_count"]}
    progress = ScanProgress(scan["name"], scan["state"], None, None, None, None, 0, 0, counts)
    metrics = {}
    if scan["job_id"]:
        stages = client.get_job(scan["job_id"]).stages
        reported = stages[-1].progress
        metrics = reported.metrics
        progress.completed_round_count = reported.completed_count
        progress.total_round_count = reported.total_count
        progress.phase, progress.amplitude, progress.probe = (
            _read_preview(client, scan["job_id"], len(stages) - 1, name)
            for name in ("phase", "amplitude", "probe")
        )
    progress.error = metrics.get("error")
    for name in ("used", "rejected"):
        counts[name] = int(metrics.get(f"{name}_frame_count", 0))
    return progress


def _read_preview(client: Client, job_id: int, stage_index: int, name: str) -> Array | None:
    try:
        preview = client._connection.read_preview(job_id, stage_index, name)
    except NotFoundError:
        return None
    return np.frombuffer(preview.pixels, np.uint8).reshape(preview.height, preview.width)
