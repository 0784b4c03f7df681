"""Workers use the modules and files that the script used."""

import os

import numpy as np
import pytest

import lockstep
from support.python_client import connect_test_module
from support.python_script import run_script, write_script


@pytest.fixture
def client(shared_cluster):
    with connect_test_module(shared_cluster, __name__, max_user_failures=1) as client:
        yield client


def write_files(directory, contents):
    for name, content in contents.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(content)


def test_working_directory_does_not_shadow_a_module(shared_cluster, tmp_path):
    write_files(tmp_path, {"library/model.py": "gain = 2", "scan/model.py": "gain = 7"})
    script = write_script(
        tmp_path / "scripts/script.py",
        """
        import model
        check_equal(connect_client().parallelize([0]).map(lambda _: model.gain).collect(), [2])
    """,
    )
    run_script(shared_cluster, script, search_path=[tmp_path / "library"], cwd=tmp_path / "scan")


def test_local_module_finds_its_data_file(run_source, tmp_path):
    write_files(
        tmp_path, {"model.py": "import os\nhas_data = os.path.exists(__file__ + '.ini')", "model.py.ini": ""}
    )
    run_source(
        """
        import model
        check_equal(connect_client().parallelize([0]).map(lambda _: model.has_data).collect(), [True])
    """
    )


def test_edit_of_a_module_takes_effect_at_its_reload(run_source, tmp_path):
    write_files(tmp_path, {"model.py": "gain = 2"})
    run_source(
        """
        import importlib, pathlib, model
        pathlib.Path("model.py").write_text("gain = 300")
        gains = connect_client().parallelize([0]).map(lambda _: model.gain)
        check_equal(gains.collect(), [2])
        importlib.reload(model)
        check_equal(gains.collect(), [300])
    """
    )


def test_modules_travel_after_a_path_insertion_and_from_a_namespace_package(run_source, tmp_path):
    write_files(
        tmp_path,
        {
            "model.py": "gain = 2",
            "helpers/detector.py": "gain = 3",
            "steps/__init__.py": "",
            "steps/crop.py": "",
        },
    )
    run_source(
        """
        sys.path.insert(0, "library")
        import model, shutil
        from helpers import detector
        os.remove("model.py")
        shutil.rmtree("helpers")
        gains = connect_client().parallelize([0]).map(lambda _: model.gain * detector.gain)
        check_equal(gains.collect(), [6])

        import pkgutil, steps
        def list_steps(_):
            shutil.rmtree("steps")
            return [module.name for module in pkgutil.iter_modules(steps.__path__)]
        check_equal(connect_client().parallelize([0]).flat_map(list_steps).collect(), ["crop"])
    """
    )


def test_file_sources_resolve_paths_as_the_kernel_does(client, tmp_path, monkeypatch):
    write_files(tmp_path, {"Si[111]/a.txt": "own", "Si1/a.txt": "other", "runs/17/a.txt": ""})
    monkeypatch.chdir(tmp_path / "Si[111]")
    os.symlink(tmp_path / "runs/17", "latest")
    np.save(tmp_path / "runs/dark.npy", [1, 2])
    np.save("dark.npy", [70, 80])
    assert client.read_text("*.txt").collect() == ["own"]
    assert client.read_npy("latest/../dark.npy").collect() == [1, 2]


def test_rewritten_array_file_is_an_error(client, tmp_path):
    np.save(tmp_path / "rows.npy", np.arange(3))
    rows = client.read_npy(tmp_path / "rows.npy", 1)
    np.save(tmp_path / "rows.npy", np.arange(5))
    with pytest.raises(lockstep.JobFailedError, match="rows.npy has"):
        rows.collect()


def test_read_input_follows_the_partitioner(client):
    dataset = client.parallelize(range(4), 4)
    shares = dataset.map_gang(
        lambda gang, _: [list(gang.read_input())], 2, partitioner=lambda index: index % 2
    )
    assert shares.collect() == [[0, 2], [1, 3]]


def test_each_job_gets_its_uploaded_file_unmodified(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1, slot_count=1)
    write_files(tmp_path, {"settings.txt": "energy="})
    for energy in 8, 9:
        command = (
            f"cd $LOCKSTEP_PROGRAM_DIRECTORY; echo {energy} >>settings.txt; cat *; echo old >restart.dat"
        )
        result = cluster.run(
            "run", "--ranks", 1, "--file", tmp_path / "settings.txt", "--", "sh", "-c", command
        )
        assert result.stdout == f"energy={energy}\n"


def test_dangling_link_and_archive_of_arrays_are_errors(client, tmp_path):
    write_files(tmp_path, {"a.txt": "line"})
    os.symlink("absent", tmp_path / "b.txt")
    np.savez(tmp_path / "rows.npz", [1, 2])
    with pytest.raises(FileNotFoundError, match="b.txt"):
        client.read_text(tmp_path / "*.txt")
    with pytest.raises(ValueError, match="expected a .npy file"):
        client.read_npy(tmp_path / "rows.npz")
