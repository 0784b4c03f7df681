"""Scans whose archive file cannot be written (journal/bugs/pipeline/scans-that-are-never-archived.md)."""

import numpy as np
import pytest

from support.cluster import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the archive job fails in every attempt")
@pytest.mark.parametrize("case", ["last_positions_at_origin", "frames_of_another_shape"])
def test_finished_scan_is_archived(start_detector, start_pipeline, small_scan, tmp_path, case):
    translations = small_scan.read_translations()
    if case == "last_positions_at_origin":
        translations[-2:] = 0
    np.savetxt(tmp_path / "xy.csv", translations, delimiter=",", header="x,y", comments="")
    (tmp_path / "archive").mkdir()
    detector = start_detector()
    pipeline = start_pipeline(
        detector=detector.address, positions="xy.csv", archive_directory="archive", solver="none"
    )
    detector.send_start(1, **({"image_size_x": 100} if case == "frames_of_another_shape" else {}))
    detector.send_frames(1, range(100))
    detector.send_end(1)

    def find_scan_after_archive_job():
        scans = pipeline.get_status()["scans"]
        return next((scan for scan in scans if scan["archive_file"] or "archived" in scan["warning"]), None)

    scan = wait_until(find_scan_after_archive_job)
    assert scan["archive_file"], scan["warning"]
