"""Builds each package, unpacks it outside the checkout, and runs the main job and a Python job from it."""

import json
import sys

import pytest

from support.cluster import REPOSITORY_DIRECTORY, run_program

PACKAGE_DIRECTORY = REPOSITORY_DIRECTORY / "build/packages"
EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "examples"

INSTALL_COMMANDS = {
    "*.deb": "dpkg --extract {} .; export PATH=$PWD/usr/bin:$PATH PYTHONPATH=usr/lib/python3/dist-packages",
    "*.tar.gz": "tar xf {}; source lockstep/activate",
    "*.whl": f"{sys.executable} -m venv --without-pip --system-site-packages .; source bin/activate;"
    "python3 -m pip install --quiet --no-index {}",
}


def run_with_package(pattern, directory, script):
    package_file = next(PACKAGE_DIRECTORY.glob(pattern), None)
    if package_file is None:
        pytest.skip("scripts/package has not run")
    command = f"{INSTALL_COMMANDS[pattern].format(package_file)}\n{script}"
    return run_program("bash", "-ec", command, cwd=directory, env={"PATH": "/usr/bin"}, timeout_seconds=300)


@pytest.mark.parametrize("pattern", INSTALL_COMMANDS)
def test_package_runs_reconstruction_and_python_job(pattern, tmp_path):
    script = f"""
        lockstep simulate --frames 100 --object-size 300 --write-scan scan.cxi
        lockstep reconstruct scan.cxi --crop 128 --rounds 20 --ranks 2 --output image.h5 --json >result.json
        python3 {EXAMPLE_DIRECTORY}/kmeans.py
    """
    assert "centers:" in run_with_package(pattern, tmp_path, script).stdout
    assert 0 < json.loads((tmp_path / "result.json").read_text())["error"] < 1


def test_external_cmake_project_uses_archive(shared_cluster, tmp_path):
    script = f"""
        cmake -G Ninja -S {EXAMPLE_DIRECTORY}/word_count -B build -DCMAKE_PREFIX_PATH=$PWD/lockstep >&2
        cmake --build build >&2
        LOCKSTEP_CLUSTER={shared_cluster.client_file} build/word_count <<<'a b a' | sort
    """
    assert run_with_package("*.tar.gz", tmp_path, script).stdout == "a 2/3\nb 1/3\n"


@pytest.mark.parametrize("pattern", INSTALL_COMMANDS)
def test_package_serves_the_collectives_of_an_mpi_solver(pattern, tmp_path):
    script = f"""
        lockstep simulate --frames 100 --object-size 300 --write-scan scan.cxi >&2
        lockstep reconstruct scan.cxi --crop 128 --rounds 3 --ranks 2 --output image.h5 --json \\
            --collectives lockstep --solver-command python3 {EXAMPLE_DIRECTORY}/mpi_solver.py
    """
    assert 0 < json.loads(run_with_package(pattern, tmp_path, script).stdout)["error"] < 1
