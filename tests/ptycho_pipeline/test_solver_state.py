"""What a Python solver or filter imports, restores and leaves in the result."""

import sys

import h5py
import numpy as np
import pytest

from lockstep import _ptycho_scan

SOLVERS = """
import numpy as np
from lockstep.ptycho import Solution

def change_dtype(gang, scan):
    image = np.ones(scan.region_shape, complex)
    restored_round, _ = scan.restore_checkpoint(None, image)
    if restored_round == 0:
        scan.save_checkpoint(1, None, np.full(scan.region_shape, 0.125, np.complex64))
        gang.wait_for_checkpoint()
        raise RuntimeError("injected failure")
    assert (image == 0.125).all()
    return Solution(image, scan.probe, 0)

def omit_first_tile(gang, scan):
    image = np.full(scan.region_shape, 0.5)
    if scan.restore_checkpoint(None, image)[0] == 0:
        scan._region.covered_tiles[0, 0] = False  # As if no rank of this attempt had had that tile.
        scan.save_checkpoint(1, None, np.ones(scan.region_shape))
        gang.wait_for_checkpoint()
        raise RuntimeError("injected failure")
    assert (image[0, 0], image[-1, -1]) == (0.5, 1)
    return Solution(image, scan.probe, 0)

def restore_local_class(gang, scan):
    attempt_number = gang.attempt_number

    class Model:
        def get_attempt_number(self):
            return attempt_number

    image = np.ones(scan.region_shape)
    restored_round, model = scan.restore_checkpoint(Model(), image)
    if restored_round == 0:
        scan.save_checkpoint(1, model, image)
        gang.wait_for_checkpoint()
        raise RuntimeError("injected failure")
    assert model.get_attempt_number() == attempt_number
    return Solution(image, scan.probe, 0)

def keep_positions(gang, scan):
    return Solution(np.ones(scan.region_shape), scan.probe, 0)

def offset_positions(gang, scan):
    scan.positions += 1
    return keep_positions(gang, scan)
"""


@pytest.fixture
def reconstruct(shared_cluster, small_scan, tmp_path):
    (tmp_path / "solvers.py").write_text(SOLVERS)

    def run(name, **options):
        solver, output = f"{tmp_path}/solvers.py:{name}", tmp_path / f"{name}.h5"
        arguments = small_scan.get_arguments(
            python=sys.executable, solver=solver, ranks=1, output=output, **options
        )
        return shared_cluster.run_json("reconstruct", small_scan.scan_path, *arguments)

    return run


@pytest.mark.parametrize("name", ["change_dtype", "omit_first_tile", "restore_local_class"])
def test_solver_accepts_its_restored_values(reconstruct, tmp_path, name):
    reconstruct(name)
    assert (tmp_path / f"{name}.h5").exists()


@pytest.mark.parametrize("saved, dtype", [(1j, float), (300, np.int8), (1e300, np.float32), (0.5, int)])
def test_restore_refuses_values_that_do_not_fit(saved, dtype):
    with pytest.raises(TypeError, match="array 1 of the checkpoint has dtype"):
        _ptycho_scan.convert_restored_array(1, np.array([saved]), np.zeros(1, dtype))


def test_offset_of_the_positions_does_not_reach_the_result(reconstruct, tmp_path):
    def read_positions(name):
        reconstruct(name)
        with h5py.File(tmp_path / f"{name}.h5") as result:
            return result["entry_1/frames/position"][()]

    np.testing.assert_array_equal(read_positions("offset_positions"), read_positions("keep_positions"))


def test_filter_imports_from_its_own_directory(reconstruct, tmp_path):
    (tmp_path / "filter").mkdir()
    (tmp_path / "settings.py").write_text("first_index = 0")
    (tmp_path / "filter/settings.py").write_text("first_index = 10")
    path = tmp_path / "filter/select_frames.py"
    path.write_text("import settings\ndef is_kept(frame): return frame.index >= settings.first_index")
    assert reconstruct("keep_positions", filter=f"{path}:is_kept")["frame_counts"]["used"] == 90
