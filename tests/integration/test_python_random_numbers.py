"""Each task and rank has its own random sequence, and a task's retry repeats it."""

import copy
import subprocess
import sys

import numpy as np
import pytest

from lockstep._seed_origin import is_unseeded
from support.python_script import run_script, write_script

DRAW_NUMBERS = """
    from numpy.random import normal
    from random import uniform
    import noise

    generator, legacy_generator = np.random.default_rng(1), np.random.RandomState(1)
    draw = random.Random(1).random

    def draw_numbers(*_):
        return [normal(), uniform(0, 1), generator.random(), legacy_generator.rand(), draw(), noise.draw()]
"""


@pytest.fixture(autouse=True)
def write_module(tmp_path):
    (tmp_path / "noise.py").write_text(
        "import numpy\ndraw = numpy.random.default_rng(2).random\n"
        "def draw_unseeded(generator=numpy.random.default_rng()): return generator.random()"
    )


def test_only_ranks_with_a_fixed_seed_draw_equal_numbers(run_source):
    run_source(
        DRAW_NUMBERS,
        """
        source = connect_client().parallelize(range(3), 3)
        numbers = source.flat_map(draw_numbers).collect()
        check_equal((len(set(numbers)), numbers[2]), (18, np.random.default_rng(1).random()))
        numbers = source.map_gang(draw_numbers, 3).collect()
        check_equal([len(set(numbers[index::6])) for index in range(6)], [3, 3, 1, 1, 1, 1])

        unseeded = [np.random.default_rng(), np.random.RandomState()]
        def draw_unseeded(*_):
            return [*(generator.random() for generator in unseeded), noise.draw_unseeded()]
        for dataset in source.flat_map(draw_unseeded), source.map_gang(draw_unseeded, 3):
            check_equal(len(set(dataset.collect())), 9)
    """,
    )


def test_ranks_keep_a_fixed_seed_of_128_bits(run_source):
    run_source(
        DRAW_NUMBERS,
        """
        generator = np.random.default_rng(3**80)
        def select_indices(gang, _):
            return generator.permutation(30)[gang.rank :: gang.rank_count].tolist()
        indices = connect_client().parallelize([0]).map_gang(select_indices, 3).collect()
        check_equal(sorted(indices), list(range(30)))
    """,
    )


def test_generator_with_a_replaced_state_is_seeded():
    used = np.random.default_rng()
    used.random()
    assert is_unseeded(used) and is_unseeded(np.random.Philox()) and is_unseeded(np.random.SFC64())
    originals = [np.random.default_rng(1), np.random.RandomState(1), np.random.Philox(1), np.random.SFC64(1)]
    assert not any(map(is_unseeded, [np.random.PCG64(1).jumped(), *copy.deepcopy(originals)]))


def test_used_mersenne_twister_stays_unseeded():
    generator = np.random.RandomState()
    generator.random(1000)
    assert is_unseeded(generator)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a copy omits the origin of its state")
def test_copy_of_an_unseeded_generator_is_unseeded():
    assert is_unseeded(copy.deepcopy(np.random.default_rng()))


def test_generator_that_precedes_the_import_is_unseeded():
    source = """if True:
        import numpy
        generator = numpy.random.default_rng()
        from lockstep._seed_origin import is_unseeded
        assert is_unseeded(generator)"""
    subprocess.run([sys.executable, "-c", source], env={"PYTHONPATH": ":".join(sys.path)}, check=True)


def test_retry_repeats_the_numbers_and_inherits_no_state(start_cluster, tmp_path):
    script = write_script(
        tmp_path / "script.py",
        DRAW_NUMBERS,
        """
        import pathlib
        indices, path = [], pathlib.Path("first-attempt")

        def run_task(index):
            indices.append(index)
            numbers = draw_numbers()
            if index == 2 and not path.exists():
                path.write_text(repr(numbers))
                os.kill(os.getpid(), signal.SIGKILL)
            return indices, numbers

        results = connect_client().parallelize(range(3), 3).map(run_task).collect()
        check_equal([indices for indices, _ in results], [[0], [1], [2]])
        check_equal(repr(results[2][1]), path.read_text())
        check_equal(len({number for _, numbers in results for number in numbers}), 18)
    """,
    )
    run_script(start_cluster(worker_count=1, slot_count=1), script, cwd=tmp_path)
