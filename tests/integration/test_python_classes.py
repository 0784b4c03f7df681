"""Records and checkpoints refer to the script's classes, and never redefine them."""

import sys

import pytest

from support.cluster import BUILD_DIRECTORY
from support.python_script import write_script

CLASSES = """
    gain = 1

    class Kind(enum.Enum):
        DARK = enum.auto()
        SAMPLE = enum.auto()

    @dataclasses.dataclass(frozen=True)
    class Peak:
        kind: Kind
        count: int
        threshold = 0

        def get_signal(self):
            return gain * self.count

    peaks = [Peak(Kind.DARK, 1), Peak(Kind.SAMPLE, 2), Peak(Kind.SAMPLE, 3)]
    client = connect_client(max_user_failures=2)
"""


def test_saved_records_are_instances_of_the_classes_of_a_later_script(run_source):
    run_source(CLASSES, "client.parallelize(peaks, 2).save('saved-peaks')")
    renumbered = CLASSES.replace("DARK = enum.auto()", "FLAT = enum.auto(); DARK = enum.auto()")
    run_source(
        renumbered,
        """
        gain = 10
        saved = client.load_dataset("saved-peaks")
        check_equal(saved.filter(lambda peak: peak.kind != Kind.DARK).collect(), peaks[1:])
        check_equal(saved.map(lambda peak: peak.get_signal()).collect(), [10, 20, 30])
        joined = saved.map(lambda peak: (peak, 0)).join(client.parallelize((peak, 1) for peak in peaks))
        check_equal(dict(joined.collect()), dict.fromkeys(peaks, (0, 1)))
    """,
    )
    run_source(
        """
        Peak = collections.namedtuple("Peak", "count kind")  # Another class of that name.
        peaks = connect_client().load_dataset("saved-peaks").repartition(3).collect()
        check_equal(sorted(peak.get_signal() for peak in peaks), [1, 2, 3])
        check_equal(len({peak.kind for peak in peaks}), 2)
    """
    )


def test_records_of_format_version_1_use_the_classes_of_the_script(run_source):
    run_source(
        CLASSES,
        """
        import cloudpickle
        client.parallelize([cloudpickle.dumps(peaks)]).save("version-1-peaks", is_raw=True)
    """,
    )
    run_source(
        CLASSES,
        """
        gain = 10
        saved = client.load_dataset("version-1-peaks")
        check_equal(saved.map(lambda peak: (peak, peak.get_signal())).collect(), [*zip(peaks, [10, 20, 30])])
    """,
    )
    run_source(
        """
        Peak = collections.namedtuple("Peak", "count kind")
        peaks = connect_client().load_dataset("version-1-peaks").collect()
        check_equal([peak.get_signal() for peak in peaks], [1, 2, 3])
    """
    )


def test_each_job_uses_the_current_globals_and_class_attributes(run_source):
    run_source(
        CLASSES,
        """
        dataset = client.parallelize(peaks, 2)
        check_equal(dataset.collect(), peaks)
        for gain in 10, 100:
            check_equal(sum(dataset.map(lambda peak: peak.get_signal()).collect()), 6 * gain)
            check_equal(peaks[0].get_signal(), gain)
        Peak.threshold = 2
        check_equal(dataset.filter(lambda peak: peak.count > peak.threshold).collect(), peaks[2:])
        check_equal(dataset.map(dataclasses.asdict).collect()[0], {"kind": Kind.DARK, "count": 1})
    """,
    )


def test_classes_of_one_name_stay_distinct(run_source):
    run_source(
        """
        models = []
        for gain in 2, 3:
            class Model:
                factor = gain
            models.append(Model())
        results = connect_client().parallelize(models).map(lambda model: (model, model.factor)).collect()
        check_equal([(type(model), factor) for model, factor in results], [*zip(map(type, models), [2, 3])])
    """
    )


def test_restored_state_reads_the_globals_of_its_own_rank(run_source):
    run_source(
        """
        class Model:
            def get_value(self):
                return rank_value

        def solve(gang, records):
            global rank_value
            [rank_value] = records

            class Phase(enum.Enum):
                COARSE = 1

            restored_round, state, _ = gang.restore_checkpoint((Model(), lambda: rank_value, Phase.COARSE))
            gang.save_checkpoint(restored_round + 1, state)
            fail_first_attempt(gang)
            yield restored_round, state[0].get_value(), state[1](), state[2] is Phase.COARSE

        results = connect_client().parallelize([5, 7], 2).map_gang(solve, 2).collect()
        check_equal(results, [(1, 5, 5, True), (1, 7, 7, True)])
    """
    )


def test_program_restores_a_member_of_its_own_enum(shared_cluster, tmp_path):
    script = write_script(
        tmp_path / "program.py",
        """
        Phase = enum.Enum("Phase", "COARSE FINE")

        def solve(gang):
            restored_round, phase, _ = gang.restore_checkpoint(Phase.COARSE)
            gang.save_checkpoint(restored_round + 1, phase)
            fail_first_attempt(gang)
            print("result", restored_round, phase is Phase.COARSE)

        lockstep.run_gang_function(solve)
    """,
    )
    command = ["env", f"PYTHONPATH={BUILD_DIRECTORY / 'python'}", sys.executable, script]
    assert "result 1 True" in shared_cluster.run("run", "--ranks", 1, "--", *command).stdout


@pytest.mark.parametrize(
    "expression", ["peaks[0]", "collections.namedtuple('Row', 'index kind')(1, Kind.DARK)"]
)
def test_equal_records_have_equal_bytes_in_every_task(run_source, expression):
    run_source(
        CLASSES,
        f"""
        from lockstep._serialization import serialize_value
        contents = client.parallelize(range(40), 40).map(lambda _: serialize_value([{expression}])).collect()
        check_equal(len(set(contents)), 1)
    """,
    )


def test_random_programs_agree_with_plain_python(run_source):
    run_source(
        CLASSES,
        """
        class Row(typing.NamedTuple):
            peak: Peak
            values: list

        def append_signal(row):
            row.values.append(row.peak.get_signal())
            return row

        def merge_rows(left, right):
            return Row(min(left.peak, right.peak, key=repr), sorted(left.values + right.values))

        def apply_operator(name, get_key, dataset, rows):
            pairs = dataset.map(lambda row: (get_key(row), row))
            groups = collections.defaultdict(list)
            for row in rows:
                groups[get_key(row)].append(row)
            partition_count = generator.randint(1, 3)
            if name == "map":
                return dataset.map(append_signal), [append_signal(copy.deepcopy(row)) for row in rows]
            if name == "filter":
                def is_kept(row):
                    return isinstance(row, Row) and row.peak != Peak(Kind.DARK, 1)
                return dataset.repartition(partition_count).filter(is_kept), list(filter(is_kept, rows))
            if name == "reduce":
                reduced = pairs.reduce_by_key(merge_rows, partition_count).map(operator.itemgetter(1))
                return reduced, [functools.reduce(merge_rows, group) for group in groups.values()]
            if name == "group":
                return pairs.group_by_key(partition_count).flat_map(operator.itemgetter(1)), rows
            table = {key: Row(group[0].peak, []) for key, group in groups.items()}
            joined = pairs.join(client.parallelize(table.items(), 2), is_broadcast=name == "broadcast")
            return joined.map(lambda pair: pair[1][1]), [table[get_key(row)] for row in rows]

        import copy, functools
        for seed in range(8):
            generator, gain = random.Random(seed), seed + 1
            rows = [Row(generator.choice(peaks), [index]) for index in range(12)]
            dataset = client.parallelize(rows, generator.randint(1, 3))
            for name in [*generator.sample("map filter reduce group join broadcast".split(), 3), "map"]:
                get_key = operator.attrgetter(generator.choice(["peak", "peak.kind", "peak.count"]))
                dataset, rows = apply_operator(name, get_key, dataset, rows)
            check_equal(sorted(dataset.collect(), key=repr), sorted(rows, key=repr))
    """,
    )


def test_tasks_of_one_process_share_its_classes_but_not_their_changes(run_source, tmp_path):
    (tmp_path / "tables.py").write_text("kinds = {}")
    run_source(
        CLASSES,
        """
        import tables

        def inspect_classes(_):
            is_same_class = tables.kinds.setdefault(0, Kind.DARK) is Kind.DARK
            result = is_same_class, Peak.threshold, hasattr(Peak, "width")
            Peak.threshold = Peak.width = 5
            return result

        check_equal(set(client.parallelize(range(40), 40).map(inspect_classes).collect()), {(True, 0, False)})
    """,
    )


def test_class_with_another_layout_does_not_read_saved_records(run_source):
    run_source(CLASSES, "client.parallelize(peaks).save('plain')")
    check = "check_equal([peak.count for peak in client.load_dataset('plain').collect()], [1, 2, 3])"
    run_source(CLASSES.replace("frozen=True", "frozen=True, slots=True"), check)


def test_classes_of_one_factory_stay_distinct_and_a_returned_function_keeps_its_globals(run_source):
    run_source(
        """
        def make_class():
            class Label:
                pass
            return Label

        def classify_record(record):
            global offset
            offset = [Dark, Bright].index(type(record)) + 5
            return lambda: offset

        Dark, Bright, offset = make_class(), make_class(), 0
        functions = connect_client().parallelize([Dark(), Bright()], 2).map(classify_record).collect()
        check_equal([function() for function in functions], [5, 6])
    """
    )


def test_reused_variable_does_not_change_the_class_of_saved_records(run_source):
    run_source(
        """
        def make_scaler(factor):
            class Scaler:
                def get_factor(self):
                    return factor

            return Scaler

        client = connect_client()
        model = make_scaler(10)
        client.parallelize([0]).map(lambda _: model()).save("saved-scalers")
        saved = client.load_dataset("saved-scalers")
        assert isinstance(saved.collect()[0], model)
        model = make_scaler(1000)
        check_equal(saved.map(lambda scaler: scaler.get_factor()).collect(), [10])
    """
    )


def test_function_in_a_record_keeps_the_globals_of_its_gang(run_source):
    run_source(
        """
        MEAN = 0
        def fit_model(gang, _):
            global MEAN
            MEAN = 5
            yield lambda value: value - MEAN

        models = connect_client().parallelize([0]).map_gang(fit_model, 1)
        check_equal(models.map(lambda model: model(7)).collect(), [2])
    """
    )
