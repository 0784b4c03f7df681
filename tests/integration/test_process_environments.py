"""Forked clients, limited address space and records whose size changes."""

import os
import resource
import sys

import pytest

import lockstep
from support.cluster import BUILD_DIRECTORY, make_environment, run_program
from support.python_client import connect_test_module


def test_forked_child_reconnects_and_leaves_the_parent_intact(shared_cluster):
    with connect_test_module(shared_cluster, __name__) as client:
        job = client.parallelize([1]).submit()
        writer = client.create_stream("before-fork").open_writer()
        writer.append("record")
        if (pid := os.fork()) == 0:
            exit_status = 1
            try:
                for call in (job.collect, writer.flush):
                    with pytest.raises(lockstep.FailedPreconditionError, match="forked process"):
                        call()
                del call, job, writer
                assert client.parallelize([2]).collect() == [2]
                client.close()
                exit_status = 0
            finally:
                os._exit(exit_status)
        else:
            assert os.waitpid(pid, 0)[1] == 0
        assert client.parallelize([3]).collect() == [3]
        client.create_stream("before-fork").seal()
        assert client.load_dataset("before-fork").collect() == ["record"]
        client.delete_dataset("before-fork")


def test_gang_runs_under_an_address_space_limit():
    script = """if True:
        import lockstep
        def sum_ones(gang, _):
            values = gang.allocate_array(1 << 20, "int32")
            values[:] = 1
            yield int(gang.allreduce(values).sum())
        with lockstep.connect(worker_count=1) as client:
            print(client.parallelize([0]).map_gang(sum_ones, 2).collect())
    """
    environment = make_environment() | {"PYTHONPATH": BUILD_DIRECTORY / "python", "OMP_NUM_THREADS": "1"}
    result = run_program("prlimit", f"--as={16 << 30}", sys.executable, "-c", script, env=environment)
    assert result.stdout == f"{[2 << 20] * 2}\n"


def test_large_records_after_small_ones_are_written_with_bounded_memory(shared_cluster):
    def generate_records(_):
        yield from [None] * 2000
        initial_peak_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        for _ in range(300):
            yield bytearray(1 << 20)
        yield resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - initial_peak_kib

    def select_numbers(_, records):
        return [record for record in records if isinstance(record, int)]

    with connect_test_module(shared_cluster, __name__) as client:
        records = client.parallelize([0]).flat_map(generate_records)
        (growth_kib,) = records.map_gang(select_numbers, 1).collect()
    assert growth_kib < 200 << 10
