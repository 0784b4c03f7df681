"""The clients of the audit. Each call records one job or one stream in a history of its own."""

import contextlib
import time
import traceback
from functools import partial

import cloudpickle

import lockstep
from audit import collective_calls, job_functions
from faults import history

JOB_TIMEOUT_SECONDS = 200
RECORD_COUNT = 60


@contextlib.contextmanager
def open_history(runner, kind):
    """Yield a client, a new name and its history file. An exception becomes part of the history."""
    name = runner.generate_name(f"{kind}-{runner.directory.name}")
    history_file = runner.directory / "audit" / f"{name}.jsonl"
    for module in (collective_calls, job_functions, history):
        cloudpickle.register_pickle_by_value(module)
    # A rank that the audit kills counts as a failure of the program.
    options = lockstep.JobOptions(name=name, shows_progress=False, max_user_failures=20)
    try:
        with lockstep.connect(runner.cluster.client_file, options=options) as client:
            yield client, name, history_file
    except Exception:
        history.append_event(history_file, "error", message=traceback.format_exc())


def run_gang_job(runner, maximum_rank_count, generator):
    """A nondeterministic stage feeds both a gang and a task stage."""
    with open_history(runner, "gang") as (client, name, history_file):
        record_event = partial(history.append_event, history_file)
        parameters = dict(
            history_file=str(history_file),
            seed=generator.getrandbits(48),
            record_count=RECORD_COUNT,
            rank_count=generator.choice([generator.randint(2, 4), generator.randint(5, maximum_rank_count)]),
            round_count=generator.randint(10, 30),
            state_bytes=generator.choice([100, 30_000, 700_000]),
        )
        parameters["core_count"] = generator.randint(1, 2) if parameters["rank_count"] <= 6 else 1
        record_event("started", parameters=parameters)
        indices = client.parallelize(range(RECORD_COUNT), generator.randint(1, 4))
        records = indices.map_partitions(job_functions.tag_records).repartition(generator.randint(2, 12))
        run_rank = partial(job_functions.run_rank, parameters)
        gang = records.map_gang(run_rank, parameters["rank_count"], cores_per_rank=parameters["core_count"])
        job = client.submit(gang, records.map(lambda record: record[:2]))
        try:
            job.wait(JOB_TIMEOUT_SECONDS)
        finally:
            record_event("ended", job=runner.cluster.get_job(job.job_id))
        record_event("listed", job_count=sum(entry.name == name for entry in client.list_jobs()))
        for read_output in (job.read_output, job.collect, job.collect):  # The last reads the client's copy.
            output = list(read_output(0))
            record_event("round_output", records=[record[:3] for record in output if len(record) == 4])
            results = [record for record in output if len(record) != 4]
            record_event("output", gang=results, tasks=list(read_output(1)))


def run_stream(runner, generator):
    """Each writer replaces the previous one without closing it, and repeats some acknowledged records."""
    with open_history(runner, "stream") as (client, name, history_file):
        record_event = partial(history.append_event, history_file)
        stream = client.create_stream(name, is_raw=True)
        records = [generator.randbytes(generator.choice([8, 8, 300, 20_000])) for _ in range(1500)]
        record_event("created", digests=list(map(job_functions.compute_digest, records)))
        acknowledged_count = 0
        for _ in range(3):
            first_index = max(0, acknowledged_count - generator.choice([0, 50]))
            writer = stream.open_writer("writer", first_index)
            for record in records[first_index:][:500]:
                writer.append(record)
                time.sleep(0.005)
                if generator.random() < 0.01:
                    writer.flush()
            acknowledged_count = max(acknowledged_count, writer.get_acknowledged_sequence_number())
            record_event("appended", acknowledged_count=acknowledged_count)
        stream.seal()
        read_stream(client, name, history_file)


def read_stream(client, name, history_file):
    job = client.load_dataset(name, is_raw=True).map(job_functions.compute_digest).submit()
    job.wait(JOB_TIMEOUT_SECONDS)
    history.append_event(history_file, "stream_read", digests=job.collect())


def read_streams_again(runner):
    with open_history(runner, "final") as (client, _, _):
        for history_file in (runner.directory / "audit").glob("stream-*.jsonl"):
            if history.read_history(history_file).select_events("stream_read"):
                read_stream(client, history_file.stem, history_file)
