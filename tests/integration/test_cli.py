"""The client commands of the `lockstep` program."""

import json
import shutil
import signal

import pytest

from support.cluster import (
    DEFAULT_TIMEOUT_SECONDS,
    LOCKSTEP,
    get_gang_stage,
    is_process_running,
    run_lockstep,
    run_program,
    wait_until,
)


def write_script(path, body):
    path.write_text(f"#!/bin/sh\n{body}\n")
    path.chmod(0o755)
    return path


def test_status_lists_the_running_nodes(cluster):
    status = cluster.get_status()
    assert [(entry["pid"], entry["is_leader"]) for entry in status["coordinators"]] == [
        (cluster.get_node_pid("coordinator-1"), True)
    ]
    assert [worker["worker_id"] for worker in status["workers"]] == [1, 2, 3, 4]
    for worker in status["workers"]:
        name = f"worker-{worker['worker_id']}"
        assert worker["pid"] == cluster.get_node_pid(name)
        assert worker["data_directory"] == str(cluster.get_data_directory(name))
        assert worker["slot_count"] == worker["free_slot_count"] == 8


def test_cluster_option_works_before_and_after_the_command(shared_cluster):
    option = ["--cluster", shared_cluster.client_file]
    assert "leader" in run_lockstep(*option, "status").stdout
    assert "jobs" in json.loads(run_lockstep("job", "list", *option, "--json").stdout)
    assert "leader" in run_lockstep("status", "--cluster", shared_cluster.directory).stdout


def test_run_forwards_both_output_streams_of_every_rank(shared_cluster):
    script = "echo $LOCKSTEP_RANK/$LOCKSTEP_RANK_COUNT/$LOCKSTEP_ATTEMPT_NUMBER; echo $GREETING >&2"
    result = shared_cluster.run("run", "--ranks", 9, "--env", "GREETING=hello", "--", "sh", "-c", script)
    assert sorted(result.stdout.split()) == [f"{rank}/9/1" for rank in range(9)]
    assert result.stderr.count("hello\n") == 9


def test_run_passes_arguments_unchanged(shared_cluster):
    arguments = ["[1,2]", "", "--json", "--", "two words"]
    result = shared_cluster.run("run", "--ranks", 1, "--", "printf", "%s\\n", *arguments)
    assert result.stdout.splitlines() == arguments


def test_run_uploads_a_local_program_and_its_files(shared_cluster, tmp_path):
    script = write_script(tmp_path / "script", 'echo "$0"; cat "$LOCKSTEP_PROGRAM_DIRECTORY/input.txt"')
    (tmp_path / "input.txt").write_text("content\n")
    result = shared_cluster.run("run", "--ranks", 1, "--file", "input.txt", "--", "./script", cwd=tmp_path)
    path, content = result.stdout.splitlines()
    assert path.startswith(str(shared_cluster.directory)) and path != str(script)
    assert content == "content"


def test_failed_job_names_the_rank_and_keeps_its_log(shared_cluster):
    script = 'if [ "$LOCKSTEP_RANK" = 2 ]; then printf "bad \\377 input\\n"; exit 7; fi; sleep 600'
    result = shared_cluster.run(
        "run", "--json", "--ranks", 3, "--max-attempts", 2, "--", "sh", "-c", script, check=False
    )
    assert result.returncode == 1 and "rank 2" in result.stderr
    job = json.loads(result.stdout)
    attempts = get_gang_stage(job)["attempts"]
    assert job["state"] == "failed"
    assert [(attempt["state"], attempt["failed_rank"]) for attempt in attempts] == [("fenced", 2)] * 2
    assert "| bad" in shared_cluster.run("job", "show", job["job_id"]).stdout
    assert "[sh, attempt 2, rank 2] bad" in shared_cluster.run("job", "logs", job["job_id"]).stdout
    assert shared_cluster.run_json("job", "logs", job["job_id"])["logs"][0]["text"] == "bad \ufffd input\n"


def test_failure_cause_survives_a_failover_and_the_log_reports_its_gaps(cluster):
    script = 'if [ "$LOCKSTEP_ATTEMPT_NUMBER" = 1 ]; then printf "bad\\033 input\\n"; exit 7; fi; sleep 600'
    ended_job_id, running_job_id = (
        cluster.submit_program("--ranks", 1, "--max-attempts", attempt_count, "--", "sh", "-c", script)
        for attempt_count in (1, 2)
    )
    cluster.wait_for_job(ended_job_id)
    cluster.wait_for_running_attempt(running_job_id, attempt_number=2)
    assert cluster.run("job", "logs", ended_job_id).stderr == ""
    cluster.restart_node("coordinator-1")
    for job_id in (ended_job_id, running_job_id):
        description = cluster.run("job", "show", job_id).stdout
        assert "rank 0 exited with status 7" in description and "| bad\\x1b input" in description
        assert "missing here: the leading coordinator changed" in cluster.run("job", "logs", job_id).stderr

    job_id = cluster.submit_program("--ranks", 1, "--max-attempts", 1, "--", "sleep", 600)
    worker_id = cluster.wait_for_running_attempt(job_id)["ranks"][0]["worker_id"]
    cluster.kill_node(f"worker-{worker_id}")
    notice = cluster.run("job", "logs", job_id, "--follow").stderr
    assert notice == f"lockstep: output may be missing here: worker {worker_id} was disconnected\n"


def test_wait_times_out_and_cancel_ends_the_ranks(shared_cluster):
    job_id = shared_cluster.submit_program("--ranks", 10, "--", "sleep", 600)
    ranks = shared_cluster.wait_for_running_attempt(job_id)["ranks"]
    assert "still running" in shared_cluster.run("job", "wait", job_id, "--timeout", 0.01, check=False).stderr
    shared_cluster.run("job", "cancel", job_id)
    assert shared_cluster.wait_for_job(job_id)["state"] == "cancelled"
    wait_until(lambda: not any(is_process_running(rank["pid"]) for rank in ranks))


def test_interrupt_cancels_the_job(shared_cluster):
    command = ["run", "--ranks", 1, "--", "sh", "-c", "echo $LOCKSTEP_JOB_ID; sleep 600"]
    # timeout(1) forwards the signal twice: to the process and to its group.
    process = shared_cluster.start_command(600, LOCKSTEP, *command, program="timeout")
    job_id = int(process.stdout.readline())
    process.send_signal(signal.SIGINT)
    assert process.wait() == 1
    assert shared_cluster.get_job(job_id)["state"] == "cancelled"


def test_repeated_interrupt_ends_a_command_whose_cluster_is_unreachable(cluster):
    process = cluster.start_command("run", "--ranks", 1, "--", "sh", "-c", "echo started; sleep 600")
    process.stdout.readline()
    cluster.kill_node("coordinator-1")
    wait_until(lambda: process.send_signal(signal.SIGINT) or process.poll() is not None)
    assert process.returncode == -signal.SIGINT


@pytest.mark.parametrize(
    "arguments, job_name",
    [
        (["collectives", "--ranks", 1, "--repeats", 10**6], "collective benchmark"),
        (["schedule", "--seconds", 300, "--mean-process-seconds", 1, "--users", 3], "sleep"),
        (["schedule", "--seconds", 0.1, "--load", 0.01, "--users", 1, "--empty-tasks", 10**5], "empty tasks"),
    ],
)
def test_interrupt_cancels_a_benchmark(cluster, arguments, job_name):
    process = cluster.start_command("bench", *arguments)
    wait_until(lambda: any(job["name"] == job_name for job in cluster.list_jobs()))
    process.send_signal(signal.SIGINT)
    assert process.wait(DEFAULT_TIMEOUT_SECONDS) == 1
    assert {job["state"] for job in cluster.list_jobs()} <= {"succeeded", "cancelled"}


def test_command_reports_a_stopped_cluster_while_it_retries(cluster):
    cluster.stop()
    process = cluster.start_command("status")
    assert "the cluster is stopped" in process.stderr.readline()
    cluster.start()
    assert process.wait() == 0


def test_user_cannot_manage_other_users_work(shared_cluster, tmp_path):
    run_lockstep("cluster", "add-user", "--directory", shared_cluster.directory, "cli-user")
    shutil.move(shared_cluster.directory / "users/cli-user", tmp_path)
    user_file = tmp_path / "cli-user/client.toml"
    job_id = shared_cluster.submit_program("--ranks", 1, "--", "sleep", 600)
    for command in (["job", "cancel", job_id], ["drain", 1]):
        assert run_lockstep(*command, client_file=user_file, check=False).returncode == 1
    shared_cluster.run("job", "cancel", job_id)
    own_job = json.loads(
        run_lockstep("run", "--json", "--ranks", 1, "--", "true", client_file=user_file).stdout
    )
    assert (own_job["user"], own_job["state"]) == ("cli-user", "succeeded")


@pytest.mark.parametrize(
    "arguments, expected_message",
    [
        (["run", "--ranks", 33, "--", "true"], "33"),
        (["run", "--ranks", 0, "--", "true"], "--ranks"),
        (["run", "--ranks", 1], "PROGRAM is missing"),
        (["run", "--ranks", 1, "--", "absent-program"], "absent-program"),
        (["run", "--ranks", 1, "--env", "ABSENT_VARIABLE", "--", "true"], "ABSENT_VARIABLE"),
        (["run", "--ranks", 1, "--", __file__], "Permission denied"),
        (["bench", "allreduce", "--bytes", 8, "--ranks", "many"], "many"),
        (["job", "show", 999999], "999999"),
        (["job", "show", "first"], "first"),
        (["data", "delete", "absent-dataset"], "absent-dataset"),
        (["status", "--cluster", "/absent/client.toml"], "/absent/client.toml"),
        (["job"], "a subcommand is required"),
    ],
)
def test_error_names_the_cause(shared_cluster, arguments, expected_message):
    result = shared_cluster.run(*arguments, check=False)
    assert result.returncode in (1, 2) and result.stdout == ""
    assert expected_message in result.stderr


def test_application_commands_execute_the_sibling_program(tmp_path):
    shutil.copy(LOCKSTEP, tmp_path)
    write_script(tmp_path / "lockstep-bench-scan", 'echo "$LOCKSTEP_CLUSTER" "$@"')
    result = run_program(
        tmp_path / "lockstep", "--cluster", "client.toml", "--json", "bench", "scan", "--seed", 3
    )
    assert result.stdout == "client.toml bench scan --seed 3 --json\n"
