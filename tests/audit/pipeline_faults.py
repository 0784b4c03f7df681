"""Injects faults into a pipeline whose detector keeps sending, and requires every frame and every image.

In the tests directory:

    python3 -m audit.pipeline_faults NEW_DIRECTORY SOCKET_TYPE:POSITION_MODE:FAULT:MOMENT:SECONDS...

For example, push:timed:cut_gateway:start:10. SOCKET_TYPE and POSITION_MODE are those of Beamline,
and MOMENT is start, middle or end. FAULT is a key of SCENARIOS, or ROLE.KIND with a role of Trial.make_target
and a key of FAULT_KINDS. The cluster runs in network namespaces. Each trial prints one line of JSON.
"""

import contextlib
import json
import os
import shutil
import signal
import sys
import time
from pathlib import Path

from audit.beamline import SAMPLE_COUNT, Beamline, make_sample
from faults.fault_kinds import FAULT_KINDS, Target, partition_machine
from faults.namespace_cluster import NamespaceCluster
from faults.network import CLIENT_MACHINE, make_isolated_command
from support.cluster import is_process_running, wait_until
from support.scans import SMALL_FRAME_COUNT, read_image
from support.standing_pipeline import Pipeline

RESULT_TIMEOUT_SECONDS = 90
POLL_INTERVAL_SECONDS = 0.5
FINAL_STATES = ("succeeded", "failed", "stored")


class Trial:
    def __init__(self, cluster, beamline):
        self.cluster, self.beamline = cluster, beamline
        self.pipeline = Pipeline(cluster, beamline.directory, beamline.settings)
        states = ["connected", "connected" if beamline.settings["socket_type"] == "pub" else "standby"]
        wait_until(lambda: [gateway["state"] for gateway in self.list_gateways()] == states)

    def list_gateways(self):
        return self.pipeline.get_status()["gateways"]

    def make_target(self, role):
        """`role` is gateway, standby, controller, or other for a worker without a gateway."""
        gateway, standby = self.list_gateways()
        gateway_workers = {gateway["worker_id"], standby["worker_id"]}
        workers = self.cluster.get_status()["workers"]
        other = next(worker for worker in workers if worker["worker_id"] not in gateway_workers)
        controller = self.cluster.get_job(self.pipeline.job_id)["stages"][-1]["running_tasks"][0]
        process = dict(gateway=gateway, standby=standby, controller=controller, other=other)[role]
        worker, peer = (f"worker-{entry['worker_id']}" for entry in (process, gateway))
        leader = self.cluster.find_leader_number()
        job_id = self.pipeline.job_id
        return Target(self.cluster, job_id, process["pid"], worker, peer, leader, f"etcd-{leader}")

    def has_final_results(self):
        scans = self.pipeline.get_status()["scans"]
        return len(scans) >= self.beamline.series_count and all(
            scan["state"] in FINAL_STATES and not scan["is_provisional"] for scan in scans
        )

    def check_results(self):
        with contextlib.suppress(TimeoutError):
            wait_until(self.has_final_results, RESULT_TIMEOUT_SECONDS, interval_seconds=POLL_INTERVAL_SECONDS)
        status = self.pipeline.get_status()
        (self.beamline.directory / "status.json").write_text(json.dumps(status, indent=1))
        scans = {scan["name"].split("/")[1]: scan for scan in status["scans"]}
        if self.beamline.dropped_messages:
            yield f"the detector dropped {self.beamline.dropped_messages}"
        for number in range(1, self.beamline.series_count + 1):
            scan = scans.pop(self.beamline.get_series_name(number), None)
            if violation := check_scan(scan, self.beamline.get_sample(number).expected_image):
                yield f"series {number}: {violation}"
        if scans:
            yield f"unexpected scans: {list(scans)}"
        result_files = {scan["result_file"] for scan in status["scans"]}
        if unlisted_files := set(map(str, self.pipeline.output_directory.glob("*.h5"))) - result_files:
            yield f"result files of no scan: {sorted(unlisted_files)}"

    def check_stored_scan(self):
        """Read the stored frames of the series during which the fault began."""
        number, result_path = 2, self.beamline.directory / "again.h5"
        name = f"{self.pipeline.name}/{self.beamline.get_series_name(number)}"
        sample = self.beamline.get_sample(number)
        self.cluster.run("reconstruct", name, *sample.scan.get_arguments(), "--output", result_path)
        if read_image(result_path) != sample.expected_image:
            yield f"the stored scan {name} gives a wrong image"


def check_scan(scan, expected_image):
    if scan is None:
        return "no scan"
    if scan["state"] != "succeeded" or scan["is_provisional"]:
        return f"{scan['state']}, is_provisional {scan['is_provisional']}: {scan['error']}"
    if scan["frame_counts"]["used"] != SMALL_FRAME_COUNT:
        return f"frame_counts are {scan['frame_counts']}, with the warning '{scan['warning']}'"
    if read_image(scan["result_file"]) != expected_image:
        return f"wrong image in version {scan['version']}, with the warning '{scan['warning']}'"
    return None


def cut_gateway(trial, target):
    """The gateway reaches only the detector and the position source."""
    return partition_machine(target, target.worker, trial.cluster.heads + trial.cluster.workers)


@contextlib.contextmanager
def power_off_other_machines(trial, target):
    """The partition hides the closing of the killed processes' connections."""
    other_nodes = [node for node in trial.cluster.nodes if node != target.worker]
    with cut_gateway(trial, target), trial.cluster.kill_nodes(*other_nodes):
        yield


def wipe_two_workers(trial, _target):
    gateway_workers = {f"worker-{gateway['worker_id']}" for gateway in trial.list_gateways()}
    workers = [worker for worker in trial.cluster.workers if worker not in gateway_workers][:2]
    with trial.cluster.kill_nodes(*workers):
        for worker in workers:
            shutil.rmtree(trial.cluster.get_data_directory(worker))
    return contextlib.nullcontext()


def update_pipeline(trial, _target):
    return contextlib.nullcontext(trial.cluster.run("pipeline", "update", trial.pipeline.definition_path))


@contextlib.contextmanager
def update_while_gateway_is_cut(trial, target):
    with cut_gateway(trial, target), update_pipeline(trial, target):
        yield
        trial.beamline.wait_for_moment("start")


@contextlib.contextmanager
def drain_gateways(trial, _target):
    worker_ids = [gateway["worker_id"] for gateway in trial.list_gateways()]
    for worker_id in worker_ids:
        trial.cluster.run("drain", worker_id)

    def count_drained_workers():
        return sum(worker["state"] == "drained" for worker in trial.cluster.get_status()["workers"])

    wait_until(lambda: count_drained_workers() == len(worker_ids), interval_seconds=POLL_INTERVAL_SECONDS)
    yield
    for worker_id in worker_ids:
        trial.cluster.run("drain", "--cancel", worker_id)


def restart_workers_in_turn(trial, _target):
    cluster = trial.cluster
    for worker in cluster.workers:
        os.kill(cluster.get_node_pid(worker), signal.SIGTERM)
        wait_until(lambda: not is_process_running(cluster.get_node_pid(worker)))
        cluster.start_node(worker)
        cluster.wait_until_healthy()
    return contextlib.nullcontext()


SCENARIOS = {
    function.__name__: function
    for function in (
        cut_gateway,
        power_off_other_machines,
        wipe_two_workers,
        update_pipeline,
        update_while_gateway_is_cut,
        drain_gateways,
        restart_workers_in_turn,
    )
}


def run_trial(cluster, samples, directory, plan):
    socket_type, position_mode, fault, moment, seconds = plan.split(":")
    host = cluster.network.get_address(CLIENT_MACHINE)
    beamline = Beamline(samples, directory, host, socket_type, position_mode)
    trial = Trial(cluster, beamline)
    role, _, kind = fault.rpartition(".")
    target = trial.make_target(role or "gateway")
    with beamline.send_in_background():
        beamline.wait_for_moment("end")
        beamline.wait_for_moment(moment)
        with FAULT_KINDS[kind].inject(target) if role else SCENARIOS[kind](trial, target):
            time.sleep(float(seconds))
        cluster.wait_until_healthy()
        beamline.wait_for_moment("start")
    end_time = time.monotonic()
    violations = [*trial.check_results(), *trial.check_stored_scan()]
    result = dict(plan=plan, series_count=beamline.series_count, violations=violations)
    print(json.dumps(result | dict(final_result_seconds=round(time.monotonic() - end_time))), flush=True)
    cluster.run("pipeline", "stop", trial.pipeline.name)
    beamline.close()
    return len(violations)


def main(directory, *plans):
    directory = Path(directory).resolve()
    cluster = NamespaceCluster(directory / "cluster", worker_count=6)
    samples = [make_sample(cluster, directory / f"sample-{index}", index) for index in range(SAMPLE_COUNT)]
    assert len({sample.expected_image for sample in samples}) == SAMPLE_COUNT
    violation_count = 0
    for index, plan in enumerate(plans):
        (trial_directory := directory / f"trial-{index}").mkdir()
        violation_count += run_trial(cluster, samples, trial_directory, plan)
    return int(violation_count > 0)


if __name__ == "__main__":
    if sys.argv[1] != "--isolated":
        command = make_isolated_command(sys.executable, "-m", __spec__.name, "--isolated", *sys.argv[1:])
        os.execvp(command[0], command)
    sys.exit(main(*sys.argv[2:]))
