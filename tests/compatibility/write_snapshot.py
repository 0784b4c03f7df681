"""Writes the snapshot that test_released_cluster.py opens, with the programs of a release.

    git worktree add /tmp/release 3e4afda && /tmp/release/scripts/build
    cd tests
    LOCKSTEP_BUILD_DIRECTORY=/tmp/release/build/release \\
        /usr/bin/python3 -m compatibility.write_snapshot compatibility/release-0.1.0.json
"""

import hashlib
import json
import os
import shutil
import socket
import sys
import tempfile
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
PIPELINE_FILE = """
name = "hutch"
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
    unfinished = client.submit(terms.map_gang(sum_rounds, 3).to_output(is_raw=True))
    while all(stage.acknowledged_round < 7 for stage in unfinished.get_info().stages):
        time.sleep(0.05)
    print(json.dumps({"finished_job_id": finished.job_id, "unfinished_job_id": unfinished.job_id}))
"""


def hash_result(path):
    with h5py.File(path) as file:
        entry = file["entry_1"]
        return {name: hashlib.sha256(entry[name][()].tobytes()).hexdigest() for name in RESULT_ARRAYS}


def run_pipeline(cluster):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"tcp://127.0.0.1:{listener.getsockname()[1]}"
    Path("pipeline.toml").write_text(PIPELINE_FILE.format(address=address))
    cluster.run("simulate", *SIMULATION_OPTIONS, "--write-positions=positions.csv", "--write-probe=probe.npy")
    cluster.run("simulate", *SIMULATION_OPTIONS, "--write-scan=scan.cxi")
    cluster.run("pipeline", "start", "pipeline.toml")
    cluster.run("simulate", *SIMULATION_OPTIONS, "--bind", address)
    [scan] = wait_until(lambda: cluster.run_json("pipeline", "status", "hutch")["scans"])
    cluster.run("pipeline", "stop", "hutch")
    cluster.run("pipeline", "export", scan["name"], "--output=1.h5")
    inputs = {name: encode_bytes(Path(name).read_bytes()) for name in ("scan.cxi", "probe.npy")}
    return {"scan_name": scan["name"], "result_hashes": hash_result("1.h5"), "scan_files": inputs}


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
        cluster = LocalCluster(Path(directory) / "cluster", len(WORKER_NAMES), slot_count=2)
        try:
            cluster.start()
            expected = populate_cluster(cluster)
            output_file.write_text(json.dumps(expected | capture_snapshot(cluster), indent=1) + "\n")
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
