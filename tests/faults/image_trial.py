"""Injects faults into `lockstep reconstruct`, and compares its image bit for bit with a fault-free one."""

import json
import subprocess
import time

from faults.fault_injector import FaultInjector
from faults.fault_plan import COLLECTIVE_PHASES, FaultPlan
from faults.gateway_trial import may_lose_frames
from faults.namespace_cluster import is_repair_complete
from faults.network import CLIENT_MACHINE
from support.cluster import DEFAULT_TIMEOUT_SECONDS, LOCKSTEP, run_lockstep, run_program, wait_until

SOURCES = ("file", "stored_scan", "zeromq")
FRAME_COUNT = 300
SCAN_SECONDS = 1.5
ROUND_COUNT = 300
MAXIMUM_ROUND_COUNT = 32 * ROUND_COUNT
OUTPUT_PHASES = ("output_commit", "read")
# The solver has no triggers, so a fault follows the acknowledgement of a round in its phase's range.
# Round 0 is the creation of the gang's first ranks. The other phases precede that.
ROUND_RANGES = {
    **dict.fromkeys(("launch", "wire_up", "input"), (0, 0)),
    **dict.fromkeys((*COLLECTIVE_PHASES, "checkpoint", "restore"), (1, ROUND_COUNT // 2)),
    **dict.fromkeys(OUTPUT_PHASES, (ROUND_COUNT - 20, ROUND_COUNT - 10)),
}
GATEWAY_ISOLATION_SECONDS = 10
# With these faults, a gateway still reads its socket, but cannot store its spool in the cluster.
ISOLATING_FAULTS = {"pause_worker", "partition_worker_from_heads", "partition_worker_from_workers"}
SCAN_ARGUMENTS = ["--frames", FRAME_COUNT, "--object-size", 256, "--probe-size", 64, "--defect-fraction", 0]
SCAN_ARGUMENTS += ["--detector-height", 80, "--detector-width", 96]
COMPARED_DATASETS = ("object/data", "probe/data", "frames/frame_index")
STORED_SCAN_NAME = "reference"
GEOMETRY_ARGUMENTS = ["--energy", 10_000, "--distance", 2, "--pixel-size", 75e-6]
LOST_START_ERROR = "a gateway failed before the detector's start message was durable"


def read_image(result_file):
    dump_file = result_file.with_suffix(".bin")
    contents = []
    for dataset in COMPARED_DATASETS:
        run_program("h5dump", "-d", f"/entry_1/{dataset}", "-b", "NATIVE", "-o", dump_file, result_file)
        contents.append(dump_file.read_bytes())
    assert all(contents)
    return contents


class ImageTrials:
    """The stored scan is written once through the stream API, and must survive all trials."""

    def __init__(self, runner):
        self._runner = runner
        self._cluster = runner.cluster
        self._scan_file, self._positions_file, self._probe_file, self._result_file = (
            runner.directory / name for name in ("scan.cxi", "positions.csv", "probe.npy", "result.h5")
        )
        run_lockstep(
            *("simulate", *SCAN_ARGUMENTS, "--write-scan", self._scan_file),
            *("--write-positions", self._positions_file, "--write-probe", self._probe_file),
        )
        self._round_count = ROUND_COUNT
        self._expected_image = self._reconstruct(self._scan_file, "--name", STORED_SCAN_NAME)

    def run_reconstruction(self, source):
        """For a cluster whose faults are injected from outside, and may therefore hit a gateway."""
        name = self._runner.generate_name(source)
        command = self._start_reconstruction(*self._open_source(source, name))
        output, errors = command.communicate(timeout=DEFAULT_TIMEOUT_SECONDS)
        self._record_result(name, command, output, errors, allows_loss=source == "zeromq")

    def run_trial(self, plan, source):
        """Repeat a trial whose gang ended before the fault with twice the rounds. Every image is checked."""
        original_image = self._expected_image
        while self._run_single_trial(plan, source):
            wait_until(lambda: is_repair_complete(self._cluster))  # `plan` may wipe another disk.
            self._round_count *= 2
            self._expected_image = self._reconstruct(self._scan_file)
        self._round_count, self._expected_image = ROUND_COUNT, original_image

    def _run_single_trial(self, plan: FaultPlan, source: str) -> bool:
        """Record each fault under the phase in which it occurred. Return whether to repeat the trial."""
        name, generator = self._runner.generate_name(source), self._runner.generator
        injector = FaultInjector(self._cluster, plan, generator)
        previous_job_id = max(job["job_id"] for job in self._cluster.list_jobs())
        command = self._start_reconstruction(*self._open_source(source, name))
        if plan.phase in ROUND_RANGES:
            round_number = generator.uniform(*ROUND_RANGES[plan.phase])
            wait_until(lambda: command.poll() is not None or self._has_round(previous_job_id, round_number))
        elif source == "zeromq":
            time.sleep(generator.uniform(0, SCAN_SECONDS))
        elif plan.phase != "submit":
            wait_until(lambda: command.poll() is not None or any(self._list_running_stages()))
        stages = list(self._list_running_stages()) or [(None, [])]
        job_id, processes = generator.choice(stages)
        process = generator.choice(processes or [{"pid": None, "worker_id": None}])
        targets = injector.select_targets(
            job_id, process, {f"worker-{entry['worker_id']}" for entry in processes}
        )
        faults = []
        gateways = self._list_gateways(name) if source == "zeromq" else []
        planned_faults = list(zip(plan.kinds, targets))
        allows_loss = any(may_lose_frames(kind, target, gateways) for kind, target in planned_faults)
        gateway_workers = {f"worker-{gateway['worker_id']}" for gateway in gateways}

        def record_fault(kind, _target, start_time):
            phase = "image_input" if command.poll() is None else "ended"
            faults.append(dict(kind=kind.name, phase=phase, time=start_time, abort_seconds=None))

        with injector.inject_faults(targets, record_fault):
            # The frames in the spool of an isolated gateway can arrive only after the fault has ended.
            isolates_gateway = any(
                kind in ISOLATING_FAULTS and target.worker in gateway_workers
                for kind, target in planned_faults
            )
            if isolates_gateway and not allows_loss:
                time.sleep(GATEWAY_ISOLATION_SECONDS)
            else:
                command.communicate(timeout=DEFAULT_TIMEOUT_SECONDS)
        output, errors = command.communicate(timeout=DEFAULT_TIMEOUT_SECONDS)
        if source == "zeromq":
            self._simulator.kill()
            self._simulator.communicate()
        self._cluster.wait_until_healthy()
        for gang in self._list_gangs(previous_job_id):
            for fault in faults:
                if fault["phase"] != "ended" and fault["time"] >= gang["attempts"][0]["allocation_time"]:
                    fault["phase"] = "image_gang" if fault["time"] < gang["end_time"] else "image_output"
        is_late = any(fault["phase"] in ("image_output", "ended") for fault in faults[:1])
        needs_repeat = is_late and plan.phase not in OUTPUT_PHASES and self._round_count < MAXIMUM_ROUND_COUNT
        fields = dict(plan=vars(plan), faults=faults, needs_repeat=needs_repeat)
        self._record_result(name, command, output, errors, allows_loss, **fields)
        return needs_repeat

    def _record_result(self, name, command, output, errors, allows_loss, **fields):
        violations = [f"reconstruct exited with {command.returncode}: {errors.splitlines()[-1:]}"]
        if command.returncode == 0:
            report = json.loads(output)
            fields.update(frame_counts=report["frame_counts"], job_id=report["job_id"])
            fields.update(duration_seconds=report["scan_to_result_seconds"])
            violations = list(self._check_result(name, report, allows_loss))
        elif allows_loss and LOST_START_ERROR in errors:
            fields["frame_counts"], violations = self._reconstruct_without_start_message(name, errors)
            fields["is_start_message_lost"] = True
        self._runner.record_result("image", name=name, violations=violations, **fields)

    def _reconstruct_without_start_message(self, name, errors):
        """Return the frame counts and the violations of the stored scan with explicit geometry."""
        scan = self._find_largest_scan(name)
        report = self._run_to_completion(
            scan["name"], "--positions", self._positions_file, *GEOMETRY_ARGUMENTS
        )
        frame_counts = report["frame_counts"]
        expected_texts = [scan["name"], *GEOMETRY_ARGUMENTS[::2]]
        error = errors.splitlines()[-1]
        violations = [f"the error does not name {text}" for text in expected_texts if text not in error]
        stored_count = scan["record_count"]
        if (frame_counts["used"], frame_counts["missing"]) != (stored_count, FRAME_COUNT - stored_count):
            violations.append(f"the frame counts of {stored_count} stored frames are {frame_counts}")
        return frame_counts, violations

    def _find_largest_scan(self, pipeline_name):
        datasets = self._cluster.run_json("data", "list", f"{pipeline_name}/")["datasets"]
        return max(datasets, key=lambda dataset: dataset["record_count"])

    def _check_result(self, name, report, allows_loss):
        frame_counts = report["frame_counts"]
        image = read_image(self._result_file)
        missing_count = frame_counts["missing"]
        if frame_counts["used"] + missing_count != FRAME_COUNT or (missing_count > 0 and not allows_loss):
            yield f"the frame counts of {FRAME_COUNT} sent frames are {frame_counts}"
        if missing_count > 0 and not report["warnings"]:
            yield f"no warning reports the {missing_count} missing frames"
        expected_image = self._expected_image
        if missing_count > 0:  # A fault-free run on the stored scan uses every durable frame.
            scan_name = self._find_largest_scan(name)["name"]
            expected_image = self._reconstruct(scan_name, "--positions", self._positions_file)
        if image != expected_image:
            yield "the image differs from the fault-free image"

    def _open_source(self, source, name):
        """Return the source's arguments for `reconstruct`."""
        if source != "zeromq":
            return [self._scan_file if source == "file" else STORED_SCAN_NAME]
        address = f"tcp://{self._cluster.network.get_address(CLIENT_MACHINE)}:*"
        self._simulator = self._start_command(
            "simulate", *SCAN_ARGUMENTS, "--bind", address, "--frame-rate", FRAME_COUNT / SCAN_SECONDS
        )
        address = self._simulator.stderr.readline().split()[-1]
        return [address, "--name", name, "--positions", self._positions_file, "--idle-timeout", 10]

    def _list_gateways(self, name):
        """Return the gateways that read the detector's socket, once the pipeline has started them."""

        def list_capturing_gateways():
            result = self._cluster.run("--json", "pipeline", "status", name, check=False)
            gateways = json.loads(result.stdout)["gateways"] if result.returncode == 0 else []
            return [gateway for gateway in gateways if gateway["state"] != "standby"]

        wait_until(lambda: self._simulator.poll() is not None or list_capturing_gateways())
        return list_capturing_gateways()

    def _has_round(self, previous_job_id, round_number):
        return any(
            gang["acknowledged_round"] >= round_number
            and any(rank["pid"] for rank in gang["attempts"][-1]["ranks"])
            for gang in self._list_gangs(previous_job_id)
        )

    def _list_gangs(self, previous_job_id):
        """Yield each gang stage with an attempt, of the reconstruction's jobs after `previous_job_id`."""
        for job in self._cluster.list_jobs():
            if job["job_id"] > previous_job_id and not job["name"].startswith("background"):
                stages = self._cluster.get_job(job["job_id"])["stages"]
                yield from (stage for stage in stages if stage["kind"] == "gang" and stage["attempts"])

    def _list_running_stages(self):
        """Yield the job ID and the processes of each stage of the reconstruction that has processes."""
        for job in self._cluster.list_jobs():
            if job["state"] != "running" or job["name"].startswith("background"):
                continue
            for stage in self._cluster.get_job(job["job_id"])["stages"]:
                attempts = [entry for entry in stage.get("attempts", []) if not entry["end_time"]]
                processes = attempts[0]["ranks"] if attempts else stage.get("running_tasks", [])
                if processes := [process for process in processes if process["pid"]]:
                    yield job["job_id"], processes

    def _start_command(self, *arguments):
        pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        return subprocess.Popen([LOCKSTEP, *map(str, arguments)], env=self._cluster.environment, **pipes)

    def _start_reconstruction(self, *arguments):
        self._result_file.unlink(missing_ok=True)
        return self._start_command(
            *("reconstruct", *arguments, "--json", "--crop", 64, "--rounds", self._round_count),
            *("--ranks", self._runner.generator.randint(5, 14)),
            *("--probe", self._probe_file, "--output", self._result_file),
            *("--checkpoint-interval", self._runner.generator.randint(1, 10)),
            *("--allreduce", self._runner.generator.choice(["region", "dense"])),
        )

    def _run_to_completion(self, *arguments):
        command = self._start_reconstruction(*arguments)
        output, errors = command.communicate(timeout=DEFAULT_TIMEOUT_SECONDS)
        assert command.returncode == 0, errors
        return json.loads(output)

    def _reconstruct(self, *arguments):
        self._run_to_completion(*arguments)
        return read_image(self._result_file)
