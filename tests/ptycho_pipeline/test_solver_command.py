"""Users' solvers that communicate by themselves: --solver-command, --solver-option and ptycho.open_scan."""

import json
import os
import shutil
import sys

import h5py
import numpy as np
import pytest

import lockstep
from lockstep import ptycho
from support.cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, get_gang_stage

USER_CODE = """
import os, signal, sys
import numpy as np
import mpi_solver
from lockstep import ptycho

def solve_scan(gang, scan):
    return mpi_solver.solve_scan(scan)

def solve_without_exchange(gang, scan):
    return ptycho.Solution(np.full(scan.region_shape, 1 + 0.001j * gang.rank), scan.probe, 0)

def shift_positions(gang, scan):
    fraction = np.array(scan.options["fraction"])
    solution = mpi_solver.solve_scan(scan)
    phases = np.add.outer(*(np.fft.fftfreq(64) * part for part in fraction))
    probe = np.fft.ifft2(np.fft.fft2(solution.probe) * np.exp(2j * np.pi * phases))
    return ptycho.Solution(solution.object[scan.region], probe, positions=scan.positions + fraction)

def request_unknown_frame(gang, scan):
    scan.read_frames([3, 100])

if __name__ == "__main__":
    assert sys.argv[1:] == ["--iterations", "-1", "[a,b]"]
    with ptycho.open_scan() as scan:
        assert scan.options == {"regularization": 0.05, "engine": "a=b"}
        assert scan.geometry.detector_distance == 2
        frames, mask = scan.read_frames(np.repeat(scan.frame_indices[::-1], 2))
        assert (frames[::-2] == scan.frames).all() and (mask[::-2] == scan.mask).all()

        def report_round(round_number, *_):
            if (scan.gang.attempt_number, scan.gang.rank, round_number) == (1, 1, 15):
                scan.gang.wait_for_checkpoint()
                os.kill(os.getpid(), signal.SIGKILL)

        scan.report_round = report_round
        scan.write_solution(mpi_solver.solve_scan(scan))
"""
PROGRAM_ARGUMENTS = ["--iterations", "-1", "[a,b]"]
OPTIONS = ["regularization=0.05", "engine=a=b"]


@pytest.fixture(autouse=True)
def python_path(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", os.path.relpath(BUILD_DIRECTORY / "python"))


@pytest.fixture(scope="module")
def user_file(tmp_path_factory):
    directory = tmp_path_factory.mktemp("solver")
    shutil.copy(REPOSITORY_DIRECTORY / "examples/mpi_solver.py", directory)
    (directory / "user.py").write_text(USER_CODE)
    return directory / "user.py"


@pytest.fixture(scope="module")
def reconstruct_scan(shared_cluster, small_scan):
    def run_command(*arguments, check=True, **overrides):
        options = small_scan.get_arguments(python=sys.executable, **overrides)
        return shared_cluster.run("reconstruct", small_scan.scan_path, *arguments, *options, check=check)

    return run_command


def read_arrays(result_path):
    with h5py.File(result_path) as result:
        return [result[f"entry_1/{name}"][()] for name in ("object/data", "probe/data", "frames/position")]


@pytest.fixture(scope="module")
def expected_arrays(reconstruct_scan, user_file, small_scan):
    """The result of one rank."""
    path = user_file.with_name("expected.h5")
    reconstruct_scan(solver=f"{user_file}:solve_scan", ranks=1, output=path)
    assert small_scan.compute_error(path) < 0.02
    return read_arrays(path)


def check_arrays(arrays, expected_arrays):
    for values, expected in zip(arrays, expected_arrays, strict=True):
        np.testing.assert_allclose(values, expected, atol=1e-5)


def test_function_that_sums_with_mpi_gives_the_image_of_one_rank(
    reconstruct_scan, user_file, expected_arrays, result_path
):
    reconstruct_scan(solver=f"{user_file}:solve_scan", ranks=10, output=result_path)
    check_arrays(read_arrays(result_path), expected_arrays)


def test_omitted_error_is_that_of_the_result_file(reconstruct_scan, small_scan, user_file, result_path):
    def compute_error(fraction):
        option = f"--solver-option=fraction={fraction}"
        solver = f"{user_file}:shift_positions"
        process = reconstruct_scan(option, "--json", solver=solver, output=result_path)
        return json.loads(process.stdout)["error"]

    error = compute_error([0, 0])
    assert error == pytest.approx(small_scan.compute_error(result_path), rel=0.01)
    assert compute_error([0.25, 0.75]) == pytest.approx(error, rel=1e-4)


def test_command_resumes_after_a_killed_rank(
    shared_cluster, reconstruct_scan, user_file, expected_arrays, result_path
):
    command = ["--solver-command", sys.executable, user_file, *PROGRAM_ARGUMENTS]
    options = [f"--solver-option={option}" for option in OPTIONS]
    job_id = json.loads(reconstruct_scan(*command, "--json", *options, output=result_path).stdout)["job_id"]
    assert get_gang_stage(shared_cluster.get_job(job_id))["attempts"][-1]["restored_round"] == 10
    check_arrays(read_arrays(result_path), expected_arrays)


def test_pipeline_runs_a_command_and_keeps_its_result(shared_cluster, small_scan, start_detector, user_file):
    detector = start_detector()
    settings = small_scan.get_settings(name="command", detector=detector.address, output_directory="results")
    settings |= dict(solver_command=[sys.executable, "user.py", *PROGRAM_ARGUMENTS], solver_option=OPTIONS)
    definition_path = user_file.with_name("pipeline.toml")
    definition_path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
    with lockstep.connect(shared_cluster.client_file) as client:
        pipeline = ptycho.start_pipeline(client, definition_path)
        detector.send_series(1)
        scan = next(pipeline.watch_scans(timeout_seconds=120))
        pipeline.stop()
        assert scan["error"] == ""
        results = [ptycho.load_result(client, "command/1")]
        results += ptycho.load_results(client, [scan["name"]] * 2).collect()
        stored = ptycho.StoredScan(client, scan["name"])
    assert len(results) == 3 and small_scan.compute_error(scan["result_file"]) < 0.02
    for result in results:
        check_arrays([result.object, result.probe, result.positions], read_arrays(scan["result_file"]))
        assert (result.frame_indices.tolist(), len(result.error_history)) == (list(range(100)), 20)
    assert stored.geometry[:5] == ((80, 96), pytest.approx(1.23984e-10), 2, 75e-6, 75e-6)
    assert stored.mask.shape == (80, 96) and not stored.mask.any()


@pytest.mark.parametrize(
    "arguments, expected",
    [
        (["--solver", "{}:solve_without_exchange"], "disagree where their regions overlap"),
        (["--solver", "{}:request_unknown_frame"], "frame 100 is not in Scan.list_frames()"),
        (["--solver", "{}:solve_scan", "--solver-command", "true"], "exclude each other"),
        (["--solver", "{}:solve_scan", "--solver-option", "key"], "must have the form KEY=VALUE"),
        (["--solver-option", "key=1"], "--solver-option needs"),
        (["--collectives", "lockstep"], "needs an MPI program"),
        (["--solver", "none"], "applies only to a pipeline"),
        (["--solver-command"], "expected a program"),
        (["--solver-command", "true"], "the solver's output lacks"),
    ],
)
def test_invalid_solver_is_reported(reconstruct_scan, user_file, result_path, arguments, expected):
    arguments = [argument.format(user_file) for argument in arguments]
    process = reconstruct_scan(*arguments, output=result_path, check=False)
    assert process.returncode != 0 and expected in process.stderr
    assert not result_path.exists()
