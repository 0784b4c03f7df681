"""The Slurm script, with an `srun` that starts every task on this host."""

import random

from support.cluster import REPOSITORY_DIRECTORY, make_environment, run_program
from support.scans import SmallScan

SRUN = """#!/bin/bash
while [[ $1 == --* || $1 =~ ^([0-9]+|none)$ ]]; do shift; done
for index in 0 1 2; do
  SLURM_NODEID=$index SLURMD_NODENAME=machine$index "$@" <&0 &
done
wait
"""


def run_script(tmp_path, command, **options):
    address = f"127.1.{random.randrange(256)}.{random.randrange(1, 255)}"
    for name, text in {"srun": SRUN, "hostname": f"#!/bin/sh\necho {address}\n"}.items():
        (tmp_path / name).write_text(text)
        (tmp_path / name).chmod(0o755)
    directory = tmp_path / "work"
    directory.mkdir()
    environment = make_environment() | {
        "SLURM_JOB_ID": "7",
        "SLURM_JOB_NUM_NODES": "3",
        "LOCKSTEP_INTERFACE": "lo",
    }
    environment |= {"PATH": f"{tmp_path}:{environment['PATH']}", "TMPDIR": str(directory)}
    script = REPOSITORY_DIRECTORY / "deploy/slurm/run-with-cluster"
    return run_program(script, "sh", "-c", command, env=environment, cwd=directory, **options), directory


def test_script_runs_a_command_on_all_nodes_and_removes_the_cluster(tmp_path):
    command = "lockstep status | grep --count live;"
    command += "lockstep run --ranks 3 -- sh -c 'echo done$SLURM_JOB_ID'"
    result, directory = run_script(tmp_path, command)
    assert result.stdout.split() == ["3", "done", "done", "done"]
    assert "worker started" not in result.stderr
    assert not any(directory.iterdir())


def test_script_keeps_a_stored_scan(tmp_path):
    scan = SmallScan.write_files(tmp_path)
    arguments = " ".join(scan.get_arguments(name="live/1", output="result.h5", ranks=1, rounds=1))
    result, directory = run_script(tmp_path, f"lockstep reconstruct {scan.scan_path} {arguments}")
    assert "scans are kept" in result.stderr
    assert len(list(directory.glob("*-data/worker-[123]"))) == 3 and any(directory.glob("*-data/etcd-1"))


def test_cancellation_of_the_allocation_keeps_a_stored_scan(tmp_path):
    scan = SmallScan.write_files(tmp_path)
    arguments = " ".join(scan.get_arguments(name="live/1", output="result.h5", ranks=1, rounds=1))
    # Like scancel, `kill 0` signals the script, the servers and the workers at once.
    command = f"lockstep reconstruct {scan.scan_path} {arguments} && kill -TERM 0"
    result, directory = run_script(tmp_path, command, check=False, start_new_session=True)
    assert "scans are kept" in result.stderr
    assert len(list(directory.glob("*-data/worker-[123]/storage"))) == 3
    assert any(directory.glob("*-data/worker-*/storage/*.block"))


def test_script_keeps_frames_that_are_only_in_a_spool(tmp_path):
    command = 'cd "$(dirname $LOCKSTEP_CLUSTER)/data/worker-2"; '
    command += 'mkdir -p state/user; echo 1 > state/user/0.records'
    result, directory = run_script(tmp_path, command)
    assert "scans are kept" in result.stderr
    assert any(directory.glob("*-data/worker-2/state/user/0.records"))
