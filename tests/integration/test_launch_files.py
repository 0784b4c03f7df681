"""Launches with unusual or unresponsive directories and program files."""

import fcntl
import shutil
import signal

from support.cluster import get_gang_stage, wait_until


def test_program_that_one_worker_cannot_open_starts_no_rank(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(worker_count=1, slot_count=1)
    (tmp_path / "hung").mkdir()
    monkeypatch.setitem(cluster.environment, "PATH", f"{tmp_path}/hung:{cluster.environment['PATH']}")
    cluster.start_extra_worker(2, "second", slot_count=1)
    monkeypatch.undo()
    previous_handler = signal.signal(signal.SIGIO, signal.SIG_IGN)
    try:
        with open(shutil.copy("/usr/bin/touch", tmp_path / "hung"), "r+b") as program:
            # Like a file server that hangs, a lease blocks each open for 45 s.
            fcntl.fcntl(program, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            options = ["--ranks", 2, "--max-attempts", 1, "--no-upload"]
            job = cluster.wait_for_job(cluster.submit_program(*options, "--", "touch", tmp_path / "started"))
    finally:
        signal.signal(signal.SIGIO, previous_handler)
    (attempt,) = get_gang_stage(job)["attempts"]
    assert "cannot open touch on worker 2: the file system has not answered" in attempt["abort_reason"]
    assert not (tmp_path / "started").exists()


def test_worker_runs_jobs_with_its_data_directory_below_nodes(start_cluster):
    cluster = start_cluster(worker_count=1, slot_count=1)
    nodes = cluster.directory / "nodes"
    arguments = ["--config", nodes / "worker.toml", "--worker-id", 2, "--data-directory", nodes / "worker-2"]
    cluster.start_command("worker", *arguments, "--slots", 1)
    wait_until(lambda: len(cluster.get_status()["workers"]) == 2)
    program = cluster.directory.parent / f"{cluster.directory.name}-program"
    program.write_text("#!/bin/sh\necho $LOCKSTEP_WORKER_ID\n")
    program.chmod(0o755)
    output = cluster.run("run", "--ranks", 2, "--max-attempts", 1, "--", program).stdout
    assert sorted(output.split()) == ["1", "2"]
