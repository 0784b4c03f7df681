"""A quick selection of faults on real processes. faults.campaign runs the long scenarios."""

import shutil
import sys

import pytest

from faults.history import read_history
from faults.job_runner import RESULTS_FILE_NAME
from faults.network import make_isolated_command
from support.cluster import REPOSITORY_DIRECTORY, run_program

# Each of these faults must abort the gang.
ABORTING_PLANS = {
    "processes": """
        launch:kill_process wire_up:kill_process dense:kill_process region:kill_process
        all_to_all:kill_process checkpoint:kill_process output_commit:kill_process region:pause_process
        launch:kill_worker
        input:kill_worker+kill_worker:0.5 dense:pause_worker all_to_all:pause_worker_machine
        checkpoint:wipe_worker_disk output_commit:revert_worker_disk checkpoint:kill_worker+kill_leader
        output_commit:kill_all_nodes dense:cancel_job""",
    "partitions": """
        wire_up:partition_worker dense:partition_worker_outgoing output_commit:partition_worker_incoming
        all_to_all:partition_link all_to_all:partition_link_one_way region:partition_worker_from_workers
        checkpoint:pause_process+partition_worker_from_heads""",
}
# The gang's first attempt must commit despite each of these.
TOLERATED_PLANS = """
    task:kill_process task:pause_process read:kill_worker ingest:kill_leader_machine dense:kill_leader
    checkpoint:pause_leader output_commit:kill_etcd submit:pause_etcd checkpoint:wipe_etcd_disk
    ingest:revert_etcd_disk region:partition_leader_from_heads"""
# Each fault lasts until the job has ended. A gang may retry if its input was on that disk.
DISK_PLANS = """
    ingest:fail_worker_disk checkpoint:fail_worker_disk task:fill_worker_disk output_commit:fill_worker_disk
    task:hang_worker_disk input:corrupt_worker_disk"""


@pytest.fixture
def require_namespaces():
    probe = run_program(*make_isolated_command("ip", "link", "add", "type", "veth"), check=False)
    if probe.returncode != 0:
        pytest.skip(f"cannot create namespaces: {probe.stderr}")


@pytest.fixture
def run_plans(tmp_path_factory, require_namespaces):
    """A function that returns the result of each plan's trial, and fails if a promise is violated."""

    def run_campaign(scenario, plans):
        directory = tmp_path_factory.mktemp("faults")
        command = [sys.executable, "-m", "faults.campaign", scenario, "--directory", directory]
        command += ["--background-jobs", 1, "--plans", *plans.split()]
        run_program(*command, cwd=REPOSITORY_DIRECTORY / "tests", timeout_seconds=900)
        results = read_history(*directory.rglob(RESULTS_FILE_NAME)).events
        fault_results = [entry for entry in results if entry.get("faults") and not entry.get("needs_repeat")]
        assert len(fault_results) == len(plans.split()), f"a trial in {directory} injected no fault"
        shutil.rmtree(directory)
        return dict(zip(plans.split(), fault_results))

    return run_campaign


@pytest.mark.parametrize("group", ABORTING_PLANS)
def test_gang_aborts_and_keeps_the_promises(run_plans, group):
    for plan, result in run_plans("listed", ABORTING_PLANS[group]).items():
        assert result["abort_reasons"], plan


def test_gang_survives_and_keeps_the_promises(run_plans):
    for plan, result in run_plans("listed", TOLERATED_PLANS).items():
        assert not result["abort_reasons"], plan


def test_jobs_keep_the_promises_while_a_disk_is_faulty(run_plans):
    run_plans("listed", DISK_PLANS)


def test_gang_survives_jobs_that_exceed_size_limits(run_plans):
    (result,) = run_plans("listed", "dense:exceed_size_limits").values()
    assert not result["abort_reasons"]


def test_only_an_interrupted_push_gateway_loses_frames_and_reports_them(tmp_path, require_namespaces):
    trials = ["push:kill_process", "push:partition_worker", "push:partition_worker_from_heads"]
    trials += ["pub:pause_process", "pub:partition_worker"]
    command = [sys.executable, "-m", "faults.gateway_trial", tmp_path, *trials]
    result = run_program(*command, cwd=REPOSITORY_DIRECTORY / "tests", timeout_seconds=900)
    assert len(result.stdout.splitlines()) == len(trials)


def test_image_of_each_source_equals_the_fault_free_image(run_plans):
    results = run_plans("images", "dense:kill_all_nodes dense:wipe_worker_disk ingest:kill_worker")
    assert all(result["frame_counts"]["used"] > 0 for result in results.values())
    for plan, result in results.items():
        # The gang can be allocated while the injector selects the target of a fault in the scan.
        expected_phases = {"image_gang"} if plan.startswith("dense") else {"image_input", "image_gang"}
        assert {fault["phase"] for fault in result["faults"]} <= expected_phases, plan


def test_mpi_and_pytorch_programs_abort_and_retry_as_a_gang(tmp_path, require_namespaces):
    plans = ["mpi4py:initialization:cut_machine", "torch:collective:kill_worker"]
    command = [sys.executable, "-m", "faults.hosted_trial", tmp_path, *plans]
    assert run_program(*command, cwd=REPOSITORY_DIRECTORY / "tests").stdout.count("\n") == len(plans)
