"""Writes the snapshot that test_released_cluster.py opens, with the programs of a release.

    git worktree add /tmp/release 3e4afda && /tmp/release/scripts/build
    cd tests
    LOCKSTEP_BUILD_DIRECTORY=/tmp/release/build/release \\
        /usr/bin/python3 -m compatibility.write_snapshot compatibility/release-0.1.0.json

Later releases have gateways, so add `--spool` after their file name, as for release-9997787.json and
release-9bbc7da.json.
"""

import hashlib
import json
import os
import shutil
import socket
import sys
import tempfile
import time
from pathlib import Path

import h5py

from compatibility.cluster_snapshot import (
    INTERPRETER_NAME, WORKER_NAMES, capture_snapshot, encode_bytes, install_interpreter
)
from support.cluster import BUILD_DIRECTORY, LocalCluster, run_program, wait_until

SIMULATION_OPTIONS = (
    "--frames 64 --detector-height 32 --detector-width 32 --probe-size 32 --object-size 72 --signal 20000 "
    "--defect-fraction 0"
).split()
SOLVER_OPTIONS = "--crop 32 --rounds 10 --ranks 2 --probe probe.npy".split()
RESULT_ARRAYS = ["object/data", "probe/data", "frames/frame_index", "frames/position"]
INPUT_FILE_NAMES = ["scan.cxi", "probe.npy", "positions.csv"]
PIPELINE_FILE = """
name = "{name}"
detector = "{address}"
positions = "positions.csv"
probe = "probe.npy"
crop = 32
rounds = 10
ranks = 2
"""
CLIENT_PROGRAM = """
import json, sys, time
import lockstep, numpy as np

def sum_rounds(gang, records):
    term = np.array([sum(records)])
    label = f"rank {gang.rank} of attempt {gang.attempt_number}"
    first_round, total, label = gang.restore_checkpoint(0, label)
    for round_number in range(first_round + 1, 11):
        total += round_number * int(gang.allreduce(term)[0])
        gang.save_checkpoint(round_number, total, label)
        if round_number == 7 and gang.attempt_number == 1:
            time.sleep(3600)
    yield json.dumps([first_round, total, label]).encode()

def yield_rounds(gang, _, last_yielded_round):
    for round_number in range(gang.restore_checkpoint()[0] + 1, 11):
        if round_number <= last_yielded_round:
            yield round_number
        gang.save_checkpoint(round_number)
        if round_number == 7 and gang.attempt_number == 1:
            time.sleep(3600)

def submit_until_checkpoint(client, output):
    job = client.submit(output)
    while all(stage.acknowledged_round < 7 for stage in job.get_info().stages):
        time.sleep(0.05)
    return job.job_id

def submit_rounds(client, name, last_yielded_round):
    function = lambda gang, records: yield_rounds(gang, records, last_yielded_round)
    return submit_until_checkpoint(client, client.parallelize([0], 1).map_gang(function, 1).to_output(name))

with lockstep.connect(options=lockstep.JobOptions(interpreter=sys.argv[1])) as client:
    squares = client.parallelize(range(100), 3).map(lambda number: b"%d" % number**2)
    squares.save("squares", is_raw=True)
    client.parallelize(range(5), 2).map(lambda number: {"values": np.arange(number)}).save("objects")
    finished = client.submit(squares.to_output(is_raw=True))
    finished.wait()
    writer = client.create_stream("open-stream", is_raw=True).open_writer()
    for number in range(100):
        writer.append(b"%d" % number**2)
    writer.flush()
    terms = client.parallelize(range(100), 3).repartition(2)
    print(json.dumps({
        "finished_job_id": finished.job_id,
        "unfinished_job_id": submit_until_checkpoint(
            client, terms.map_gang(sum_rounds, 3).to_output(is_raw=True)),
        "all_rounds_job_id": submit_rounds(client, "all_rounds", 10),
        "first_rounds_job_id": submit_rounds(client, "first_rounds", 3),
    }))
"""


def hash_result(path):
    with h5py.File(path) as file:
        entry = file["entry_1"]
        return {name: hashlib.sha256(entry[name][()].tobytes()).hexdigest() for name in RESULT_ARRAYS}


def write_pipeline_file(name):
    """Return the detector's address."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"tcp://127.0.0.1:{listener.getsockname()[1]}"
    Path("pipeline.toml").write_text(PIPELINE_FILE.format(name=name, address=address))
    return address


def run_pipeline(cluster):
    address = write_pipeline_file("hutch")
    cluster.run("simulate", *SIMULATION_OPTIONS, "--write-positions=positions.csv", "--write-probe=probe.npy")
    cluster.run("simulate", *SIMULATION_OPTIONS, "--write-scan=scan.cxi")
    cluster.run("pipeline", "start", "pipeline.toml")
    cluster.run("simulate", *SIMULATION_OPTIONS, "--bind", address)
    [scan] = wait_until(lambda: cluster.run_json("pipeline", "status", "hutch")["scans"])
    cluster.run("pipeline", "stop", "hutch")
    cluster.run("pipeline", "export", scan["name"], "--output=1.h5")
    inputs = {name: encode_bytes(Path(name).read_bytes()) for name in INPUT_FILE_NAMES}
    return {"scan_name": scan["name"], "result_hashes": hash_result("1.h5"), "scan_files": inputs}


def spool_series(cluster):
    """Leave a series only in a gateway's spool, by sending it while no coordinator runs."""
    address = write_pipeline_file("spooled")
    job_id = cluster.run_json("pipeline", "start", "pipeline.toml")["job_id"]
    cluster.pause_node("coordinator-1")
    cluster.run("simulate", *SIMULATION_OPTIONS, "--bind", address)
    time.sleep(3)
    return {"spooling_job_id": job_id}


def populate_cluster(cluster):
    expected = run_pipeline(cluster)
    client = run_program(INTERPRETER_NAME, "-c", CLIENT_PROGRAM, INTERPRETER_NAME, env=cluster.environment)
    return expected | json.loads(client.stdout)


def main():
    output_file = Path(sys.argv[1]).absolute()
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        # A stored job contains the paths of the package that submitted it.
        shutil.copytree(BUILD_DIRECTORY / "python/lockstep", "package/lockstep")
        install_interpreter(Path(directory), Path(directory) / "package")
        os.environ["PATH"] += os.pathsep + directory
        cluster = LocalCluster(Path(directory) / "cluster", len(WORKER_NAMES), slot_count=3)
        try:
            cluster.start()
            expected = populate_cluster(cluster)
            if "--spool" in sys.argv:
                expected |= spool_series(cluster)
            output_file.write_text(json.dumps(expected | capture_snapshot(cluster), indent=1) + "\n")
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
