"""Runs the examples, and scripts as users write them."""

import re
import signal
import sys

import pytest

from support.cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, make_environment, run_program, wait_until

EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "examples"
PACKAGE_DIRECTORY = BUILD_DIRECTORY / "python"


def make_python_environment(client_file=None):
    return make_environment(client_file) | {"PYTHONPATH": str(PACKAGE_DIRECTORY)}


@pytest.mark.parametrize(
    "name, expected",
    [
        ("kmeans", "centers:"),
        ("sample_sort", "keys per rank:"),
        ("streaming_ptychography", "phase error:"),
        ("tomography_volume", "volume error:"),
    ],
)
def test_example_passes_its_own_check(shared_cluster, name, expected):
    environment = make_python_environment(shared_cluster.client_file)
    assert expected in run_program(sys.executable, EXAMPLE_DIRECTORY / f"{name}.py", env=environment).stdout


@pytest.mark.parametrize("name", ["mpi4py_resume", "torch_resume"])
def test_example_resumes_after_kill(start_cluster, name):
    cluster = start_cluster(worker_count=2, slot_count=2)
    command = ["run", "--ranks", 3, "--env", f"PYTHONPATH={PACKAGE_DIRECTORY}", "--", sys.executable]
    command.append(EXAMPLE_DIRECTORY / f"{name}.py")
    (expected,) = re.findall(r"ranks=3 restored_round=0 (result=\S+)", cluster.run(*command).stdout)
    assert f"ranks=3 restored_round=20 {expected}" in cluster.run(*command, "--crash-round", 25).stdout


def test_word_count_example_prints_frequencies(shared_cluster):
    program = BUILD_DIRECTORY / "bin/word_count"
    result = run_program(program, client_file=shared_cluster.client_file, input="a b a\nc a\n")
    assert sorted(result.stdout.splitlines()) == ["a 3/5", "b 1/5", "c 1/5"]


def test_script_without_cluster_ships_its_modules(tmp_path):
    (tmp_path / "filters.py").write_text("def square(number):\n    print('squaring')\n    return number**2\n")
    (tmp_path / "script.py").write_text(
        "import os, filters, lockstep\n"
        "with lockstep.connect(options=lockstep.JobOptions(environment=dict(os.environ))) as client:\n"
        "    print(client.parallelize([2, 3], 1).map(filters.square).collect())\n"
    )
    result = run_program(sys.executable, tmp_path / "script.py", env=make_python_environment())
    assert result.stdout.splitlines() == ["squaring", "squaring", "[4, 9]"]


def test_interrupt_cancels_job(cluster):
    script = (
        "import lockstep, signal\n"
        "signal.signal(signal.SIGINT, signal.default_int_handler)\n"
        "lockstep.connect().parallelize([0]).map(lambda _: print('started') or signal.pause()).collect()\n"
    )
    environment = make_python_environment(cluster.client_file)
    process = cluster.start_command("-c", script, program=sys.executable, env=environment)
    assert process.stdout.readline() == "started\n"
    process.send_signal(signal.SIGINT)
    assert "KeyboardInterrupt" in process.communicate(timeout=60)[1]
    wait_until(lambda: cluster.list_jobs()[0]["state"] == "cancelled")
