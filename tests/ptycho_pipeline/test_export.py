"""`lockstep pipeline export`, and the short names of stored scans."""

import struct

import cbor2
import h5py
import numpy as np

from support.scans import SMALL_FRAME_COUNT, read_image


def encode_as_lz4(frame):
    """In HDF5's LZ4 format, a block of the original size is uncompressed."""
    header = struct.pack(">QII", frame.nbytes, frame.nbytes, frame.nbytes)
    return cbor2.CBORTag(56500, ["lz4", 0, header + frame.tobytes()])


def test_exported_frames_give_the_same_result(
    shared_cluster, small_scan, start_detector, start_pipeline, result_path, tmp_path
):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address, distance=2.0)
    sent_indices = [index for index in range(SMALL_FRAME_COUNT) if index not in (40, 99)]
    detector.send_start(1, detector_translation=[0.0, 0.0, 0.0], user_data={"angle": 30.0})
    detector.send_frames(1, [*reversed(sent_indices), 3])
    detector.send_frames(1, [4], encode_as_lz4)
    detector.send_end(1)
    (scan,) = pipeline.wait_for_scans(1)
    export_path = tmp_path / "raw.nxs"
    export_arguments = ["pipeline", "export", f"{pipeline.name}/1", "--frames", "--output", export_path]
    report = shared_cluster.run_json(*export_arguments)
    assert (report["frame_count"], report["missing_frame_count"], len(report["warnings"])) == (98, 2, 1)
    assert "already exists" in shared_cluster.run(*export_arguments, check=False).stderr
    with h5py.File(export_path) as export:
        group = export["entry_1/instrument_1/detector_1"]
        assert (group.attrs["NX_class"], list(group["missing_frames"])) == ("NXdetector", [40, 99])
        np.testing.assert_array_equal(group["data"][sent_indices], detector.frames[sent_indices])

    options = [option for option in small_scan.get_arguments() if not option.startswith("--positions")]
    for command in (["reconstruct", export_path, *options], ["pipeline", "export", f"{pipeline.name}/1"]):
        shared_cluster.run(*command, "--output", result_path)
        assert read_image(result_path) == read_image(scan["result_file"])
        with h5py.File(result_path) as result:
            assert list(result["entry_1/frames/missing"]) == [40, 99]
            assert "2 of 100 frames are missing" in result["entry_1/process_1/warnings"].asstr()[0]
            assert result["entry_1/metadata/angle"][()] == 30
            assert result["entry_1/process_1/configuration/crop"][()] == b"64"


def test_series_number_names_a_scan_unless_it_repeats(
    shared_cluster, small_scan, start_detector, start_pipeline, result_path, expected_image
):
    detector = start_detector()
    pipeline = start_pipeline(detector=detector.address)
    for series_number, detector.unique_id in [(1, "a"), (10, "b"), (10, "c")]:
        detector.send_series(series_number)
    pipeline.wait_for_scans(3)
    shared_cluster.run("reconstruct", f"{pipeline.name}/1", *small_scan.get_arguments(output=result_path))
    assert read_image(result_path) == expected_image
    refusal = shared_cluster.run("pipeline", "delete", f"{pipeline.name}/10", check=False)
    names = [f"{pipeline.name}/10-b", f"{pipeline.name}/10-c"]
    assert ", ".join(names) in refusal.stderr
    shared_cluster.run("pipeline", "delete", f"{pipeline.name}/1")
    assert [scan["name"] for scan in pipeline.get_status()["scans"]] == names
