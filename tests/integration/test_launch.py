"""How workers start, supervise and end the processes of programs that do not use the runtime."""

import os
import signal

import pytest

from support.cluster import get_gang_stage, is_process_running, list_child_pids, wait_until

SLEEP_IN_FIRST_ATTEMPT = '[ "$LOCKSTEP_ATTEMPT_NUMBER" -gt 1 ] || sleep 1000; true'


def run_script(cluster, rank_count, script, **options):
    return cluster.run("run", "--ranks", rank_count, "--max-attempts", 1, "--", "sh", "-c", script, **options)


def start_sleeping_gang(cluster, rank_count):
    """Return the job ID and the ranks, each with the `child_pid` of its sleep command."""
    job_id = cluster.submit_program("--ranks", rank_count, "--", "sh", "-c", SLEEP_IN_FIRST_ATTEMPT)
    ranks = cluster.wait_for_running_attempt(job_id)["ranks"]
    for rank in ranks:
        (rank["child_pid"],) = wait_until(lambda: list_child_pids(rank["pid"]))
    return job_id, ranks


def wait_until_exited(ranks):
    pids = [rank[key] for rank in ranks for key in ("pid", "child_pid")]
    wait_until(lambda: not any(map(is_process_running, pids)))


def get_abort_reason_after_retry(cluster, job_id):
    attempts = get_gang_stage(cluster.wait_for_job(job_id))["attempts"]
    assert [attempt["state"] for attempt in attempts] == ["fenced", "committed"]
    return attempts[0]["abort_reason"]


def test_ranks_get_their_variables_and_a_lower_priority(shared_cluster):
    script = "echo $LOCKSTEP_RANK $LOCKSTEP_LOCAL_RANK $LOCKSTEP_RANK_COUNT $LOCKSTEP_ATTEMPT_NUMBER $(nice)"
    lines = run_script(shared_cluster, 10, script).stdout.splitlines()
    nice_value = min(os.nice(0) + 15, 19)
    assert sorted(lines) == [f"{rank} {rank % 8} 10 1 {nice_value}" for rank in range(10)]


def test_large_output_arrives_complete_and_in_order(shared_cluster):
    output = run_script(shared_cluster, 1, "seq 300000").stdout
    assert output.split() == [str(number) for number in range(1, 300001)]


def test_script_without_interpreter_line_is_found_in_the_path_of_the_job(shared_cluster, tmp_path):
    (tmp_path / "print-argument").write_text('echo "$1"')
    (tmp_path / "print-argument").chmod(0o700)
    options = ["--ranks", 1, "--no-upload", "--env", f"PATH=/nonexistent:{tmp_path}"]
    assert shared_cluster.run("run", *options, "--", "print-argument", "value").stdout == "value\n"


def test_missing_program_is_named(shared_cluster):
    result = shared_cluster.run("run", "--ranks", 2, "--no-upload", "--", "no-such-program", check=False)
    assert result.returncode != 0
    assert "cannot execute no-such-program: No such file or directory" in result.stderr


@pytest.mark.parametrize(
    "script, message",
    [
        ("echo invalid >&3; sleep 1000", "rank 0 wrote invalid data to LOCKSTEP_RUNTIME_FD"),
        ("echo invalid >&4; sleep 1000", "rank 0 sent the unsupported PMI-1 request 'invalid'"),
        ("head -c 9000 /dev/zero >&4; sleep 1000", "rank 0 sent a PMI-1 request of more than 4096 bytes"),
    ],
)
def test_invalid_request_fails_only_its_job(shared_cluster, script, message):
    assert message in run_script(shared_cluster, 1, script, check=False).stderr
    assert run_script(shared_cluster, 1, "echo healthy").stdout == "healthy\n"


def test_failure_names_the_rank_and_has_the_end_of_its_log(shared_cluster):
    script = '[ "$LOCKSTEP_RANK" = 9 ] || sleep 1000; echo out of range >&2; exit 3'
    job_id = shared_cluster.submit_program("--ranks", 10, "--max-attempts", 1, "--", "sh", "-c", script)
    (attempt,) = get_gang_stage(shared_cluster.wait_for_job(job_id))["attempts"]
    assert "rank 9 exited with status 3" in attempt["abort_reason"]
    assert attempt["log_tail"] == "out of range\n"


def test_daemon_does_not_outlive_its_attempt(shared_cluster):
    script = "echo $(setsid sh -c 'sleep 1000 >/dev/null & echo $!')"
    daemon_pid = int(run_script(shared_cluster, 1, script).stdout)
    wait_until(lambda: not is_process_running(daemon_pid))


@pytest.mark.parametrize("pid_key", ["pid", "child_pid"])
def test_stopped_rank_or_descendant_aborts_the_gang(shared_cluster, pid_key):
    job_id, ranks = start_sleeping_gang(shared_cluster, 9)
    os.kill(ranks[8][pid_key], signal.SIGSTOP)
    assert "rank 8 was stopped" in get_abort_reason_after_retry(shared_cluster, job_id)
    wait_until_exited(ranks)


def test_processes_end_with_their_killed_worker(start_cluster):
    cluster = start_cluster(worker_count=4, slot_count=2)
    job_id, ranks = start_sleeping_gang(cluster, 6)
    cluster.kill_node(f"worker-{ranks[2]['worker_id']}")
    wait_until_exited(ranks)
    assert f"worker {ranks[2]['worker_id']}" in get_abort_reason_after_retry(cluster, job_id)


def test_workers_detect_a_paused_neighbour_without_the_coordinator(start_cluster):
    cluster = start_cluster(worker_count=4, slot_count=2)
    job_id, ranks = start_sleeping_gang(cluster, 6)
    paused_worker_name = f"worker-{ranks[4]['worker_id']}"
    cluster.pause_node("coordinator-1")
    cluster.pause_node(paused_worker_name)
    wait_until_exited(ranks[:4])
    cluster.resume_node(paused_worker_name)
    wait_until_exited(ranks)
    cluster.resume_node("coordinator-1")
    assert cluster.wait_for_job(job_id)["state"] == "succeeded"


def test_ended_gangs_leave_no_process_descriptor_or_thread(start_cluster):
    cluster = start_cluster(worker_count=2, slot_count=2)
    worker_pids = [worker["pid"] for worker in cluster.get_status()["workers"]]

    def count_resources():
        return [
            (len(os.listdir(f"/proc/{pid}/fd")), len(os.listdir(f"/proc/{pid}/task")), list_child_pids(pid))
            for pid in worker_pids
        ]

    initial_counts = count_resources()
    for script in ["true", "exit 1", "kill -KILL $$"] * 3:
        run_script(cluster, 4, script, check=False)
    job_id, _ = start_sleeping_gang(cluster, 4)
    cluster.run("job", "cancel", job_id)
    wait_until(lambda: count_resources() == initial_counts)


def test_each_rank_sees_the_gpu_of_its_slot(cluster):
    cluster.stop()
    with open(cluster.directory / "nodes/worker.toml", "a") as file:
        file.write(f"gpus = {[str(index) for index in range(8)]}\n")
    cluster.start()
    assert sorted(run_script(cluster, 8, "echo $CUDA_VISIBLE_DEVICES").stdout.split()) == list("01234567")
