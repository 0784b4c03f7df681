"""The options --solver and --filter, and the module lockstep.ptycho."""

import json
import shutil
import sys

import h5py
import numpy as np
import pytest

import lockstep
from lockstep import ptycho
from support.cluster import REPOSITORY_DIRECTORY, get_gang_stage, run_lockstep, wait_until
from support.scans import read_image, wait_for_report

EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "examples"
NUMPY_SOLVER = f"{EXAMPLE_DIRECTORY}/numpy_solver.py:solve_scan"
USER_CODE = """
import signal
import numpy as np
from lockstep.ptycho import Solution
from numpy_solver import solve_scan

def block_first_attempt(gang, scan):
    def report_round(round_number, *_):
        if gang.attempt_number == 1 and round_number == 15:
            gang.wait_for_checkpoint()
            signal.pause()
    scan.report_round = report_round
    return solve_scan(gang, scan)

def return_nan(gang, scan):
    return Solution(np.full(scan.object_shape, np.nan), scan.probe, 0)

def return_wrong_shape(gang, scan):
    return Solution(np.ones((3, 3)), scan.probe, 0)

def return_none(*arguments):
    pass

def accept_frame(frame):
    return True

def edit_frame(frame):
    frame.pixels = frame.pixels + 0.5
    frame.mask[3, 5] = True
    return frame.index % 10 != 0

def check_edited_frames(gang, scan):
    assert scan.mask[:, 3, 5].all() and not scan.frames[scan.mask].any()
    assert (scan.frames[~scan.mask] % 1 == 0.5).all()
    assert abs(scan.geometry.wavelength / 1.2398e-10 - 1) < 1e-3
    return solve_scan(gang, scan)
"""


@pytest.fixture
def user_file(tmp_path):
    shutil.copy(EXAMPLE_DIRECTORY / "numpy_solver.py", tmp_path)
    (tmp_path / "user.py").write_text(USER_CODE)
    return tmp_path / "user.py"


def make_arguments(small_scan, **overrides):
    options = small_scan.get_arguments(python=sys.executable, **overrides)
    return ["reconstruct", small_scan.scan_path, *options]


def read_object(result_path):
    with h5py.File(result_path) as result:
        return result["entry_1/object/data"][()]


@pytest.fixture(scope="module")
def single_rank_path(shared_cluster, small_scan):
    path = small_scan.scan_path.with_name("numpy.h5")
    shared_cluster.run(*make_arguments(small_scan, solver=NUMPY_SOLVER, ranks=1, output=path))
    return path


def test_numpy_solver_fits_the_frames(shared_cluster, small_scan, result_path):
    arguments = make_arguments(small_scan, solver=NUMPY_SOLVER, rounds=60, output=result_path)
    report = shared_cluster.run_json(*arguments)
    assert small_scan.compute_error(result_path) == pytest.approx(report["error"], rel=0.01)
    assert report["error"] < 2 * report["model"]["noise_floor"]
    assert report["frame_counts"]["used"] == 100 and report["warnings"] == []


@pytest.mark.parametrize("factors, expected", [((-1, 1), "axes -x,y fit"), ((0.8, 0.8), "multiplied by 1.2")])
def test_wrong_geometry_is_named(shared_cluster, small_scan, result_path, factors, expected):
    path = result_path.with_name("positions.csv")
    np.savetxt(path, small_scan.read_translations() * factors, delimiter=",", header="x,y")
    settings = dict(solver=NUMPY_SOLVER, positions=path, rounds=100, output=result_path)
    assert expected in shared_cluster.run_json(*make_arguments(small_scan, **settings))["warnings"][-1]


def test_solver_resumes_on_fewer_ranks_after_a_worker_is_killed(
    start_cluster, small_scan, user_file, single_rank_path, result_path
):
    cluster = start_cluster(slot_count=2)
    settings = dict(solver=f"{user_file}:block_first_attempt", ranks=8, minimum_ranks=6, output=result_path)
    process = cluster.start_command(*make_arguments(small_scan, **settings), "--json")
    job_id = wait_until(cluster.list_jobs)[0]["job_id"]
    wait_until(lambda: get_gang_stage(cluster.get_job(job_id))["acknowledged_round"] == 10)
    rank = get_gang_stage(cluster.get_job(job_id))["attempts"][0]["ranks"][0]
    cluster.kill_node(f"worker-{rank['worker_id']}")
    wait_for_report(process)
    attempt = get_gang_stage(cluster.get_job(job_id))["attempts"][-1]
    assert (attempt["restored_round"], len(attempt["ranks"])) == (10, 6)
    np.testing.assert_allclose(read_object(result_path), read_object(single_rank_path), atol=1e-3)


def test_torch_solver_agrees_with_the_numpy_solver(shared_cluster, small_scan, single_rank_path, result_path):
    solver = f"{EXAMPLE_DIRECTORY}/torch_solver.py:solve_scan"
    shared_cluster.run(*make_arguments(small_scan, solver=solver, output=result_path))
    np.testing.assert_allclose(read_object(result_path), read_object(single_rank_path), atol=1e-3)


def test_identity_filter_keeps_the_image(shared_cluster, small_scan, user_file, expected_image, result_path):
    shared_cluster.run(*make_arguments(small_scan, filter=f"{user_file}:accept_frame", output=result_path))
    assert read_image(result_path) == expected_image


def test_script_controls_a_pipeline_with_user_code(shared_cluster, small_scan, start_detector, user_file):
    detector = start_detector()
    settings = small_scan.get_settings(name="user-code", detector=detector.address, rounds=2)
    settings |= dict(filter="user.py:edit_frame", solver="user.py:check_edited_frames")
    settings["output_directory"] = "results"
    definition_path = user_file.with_name("pipeline.toml")
    definition_path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
    with lockstep.connect(shared_cluster.client_file) as client:
        pipeline = ptycho.start_pipeline(client, definition_path)
        user_file.unlink()
        scans = pipeline.watch_scans(timeout_seconds=120)
        for series_number in (1, 2):
            detector.send_series(series_number)
            scan = next(scans)
            assert (scan["name"], scan["error"]) == (f"user-code/{series_number}-test", "")
            with h5py.File(scan["result_file"]) as result:
                used_indices = list(result["entry_1/frames/frame_index"])
            assert used_indices == [index for index in range(100) if index % 10]
        pipeline.stop()
        assert list(scans) == []
        stored = ptycho.StoredScan(client, scan["name"])
        frames = dict(stored.read_frames())
    np.testing.assert_array_equal([frames[index] for index in range(100)], detector.frames)
    np.testing.assert_allclose(stored.translations, small_scan.read_translations())


@pytest.mark.parametrize(
    "option, function_name, expected",
    [
        ("solver", "", "must have the form FILE.py:FUNCTION"),
        ("filter", "misspelled", "has no function"),
        ("solver", "return_none", "the solver returned NoneType"),
        ("solver", "return_nan", "Solution.object has a value that is not finite"),
        ("solver", "return_wrong_shape", "the object has shape (3, 3)"),
        ("filter", "return_none", "expected True or False"),
    ],
)
def test_invalid_function_is_reported(
    shared_cluster, small_scan, user_file, result_path, option, function_name, expected
):
    arguments = make_arguments(small_scan, output=result_path, **{option: f"{user_file}:{function_name}"})
    process = run_lockstep(*arguments, client_file=shared_cluster.client_file, check=False)
    assert process.returncode == 1 and expected in process.stderr
    assert not result_path.exists()
