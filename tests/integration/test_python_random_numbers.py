"""Each task and rank has its own random sequence, and a task's retry repeats it."""

import pytest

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
    (tmp_path / "noise.py").write_text("import numpy\ndraw = numpy.random.default_rng(2).random")


def test_ranks_and_tasks_draw_different_numbers(run_source):
    run_source(
        DRAW_NUMBERS,
        """
        source = connect_client().parallelize(range(3), 3)
        for dataset in source.flat_map(draw_numbers), source.map_gang(draw_numbers, 3):
            numbers = dataset.collect()
            check_equal(len(set(numbers)), 18)
            check_equal(numbers[2], np.random.default_rng(1).random())
    """,
    )


def test_collection_of_generators_keeps_its_sequences(run_source):
    run_source(
        """
        generators = [np.random.default_rng(seed) for seed in range(3)]
        numbers = connect_client().parallelize(range(3), 3).map(lambda index: generators[index].random())
        check_equal(numbers.collect(), [generator.random() for generator in generators])
    """
    )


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
