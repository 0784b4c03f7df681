"""Chooses the faults of a trial and the point in the job at which they occur."""

from dataclasses import dataclass

from faults.fault_kinds import CONTROL_SCOPES, FAULT_KINDS

CLIENT_PHASES = ("submit", "ingest", "read")
COLLECTIVE_PHASES = ("dense", "region", "all_to_all")
GANG_PHASES = ("launch", "wire_up", "input", *COLLECTIVE_PHASES, "checkpoint", "output_commit")
# For "restore", the workload kills its first attempt after a checkpoint.
PHASES = (*CLIENT_PHASES, "task", *GANG_PHASES, "restore")
DOUBLE_FAULT_PROBABILITY = 0.25


@dataclass
class FaultPlan:
    phase: str
    kinds: list[str]
    # The time from the process's entry into the phase until the first fault. With None, that process waits
    # at the entry until the first fault is in effect, while its peers are inside the phase.
    delay_seconds: float | None = None
    interval_seconds: float = 0  # Between the faults.
    duration_seconds: float | None = None  # With None, the job must finish while the faults persist.
    targets_any_worker: bool = False  # Also workers that only hold replicas or task output.


def parse_plan(text):
    """Parse "PHASE:KIND[+KIND][:DURATION_SECONDS]"."""
    phase, kinds, *duration = text.split(":")
    if phase not in PHASES or not set(kinds.split("+")) <= FAULT_KINDS.keys():
        raise ValueError(text)
    return FaultPlan(phase, kinds.split("+"), duration_seconds=float(duration[0]) if duration else None)


def draw_plan(generator, may_lose_disk):
    phase = generator.choice(PHASES)
    excluded_scopes = {"job", "process"} if phase in CLIENT_PHASES else {"job"}
    candidates = [kind for kind in FAULT_KINDS.values() if kind.scope not in excluded_scopes]
    candidates = [kind for kind in candidates if may_lose_disk or not kind.loses_worker_disk]
    candidates += [kind for kind in candidates if kind.scope == "process"]
    kinds = [generator.choice(candidates)]
    if kinds[0].scope != "cluster" and generator.random() < DOUBLE_FAULT_PROBABILITY:
        kinds.append(generator.choice([kind for kind in candidates if can_overlap(kinds[0], kind)]))
    # Two workers can hold both replicas of a stream segment, and the job then waits for one of them.
    must_end = sum(kind.scope in ("worker", "link", "disk") for kind in kinds) > 1
    return FaultPlan(
        phase,
        [kind.name for kind in kinds],
        delay_seconds=generator.choice([None, 10 ** generator.uniform(-4, -2)]),
        interval_seconds=generator.choice([0, 0, generator.uniform(0, 0.3), generator.uniform(2, 3)]),
        duration_seconds=generator.uniform(0, 4) if must_end or generator.random() < 0.5 else None,
        targets_any_worker=generator.random() < 0.2,
    )


def can_overlap(first, second):
    """Return whether the two kinds together are within the fault model of docs/guarantees.md."""
    scopes = {first.scope, second.scope}
    if "cluster" in scopes or (first.loses_worker_disk and second.loses_worker_disk):
        return False
    return scopes != {"process"} and (not scopes <= CONTROL_SCOPES or scopes == {"coordinator", "etcd"})


def draw_trigger(generator, phase, parameters):
    """Return the value of Parameters::trigger for a random process and round of `phase`."""
    process_index = round_number = 0
    if phase == "task":
        process_index = generator.randrange(parameters["partition_count"])
    elif phase not in (*CLIENT_PHASES, "launch"):
        process_index = generator.randrange(parameters["rank_count"])
    if phase == "ingest":
        round_number = generator.randrange(20, parameters["record_count"])
    elif phase in (*COLLECTIVE_PHASES, "checkpoint"):
        step = parameters["checkpoint_interval"] if phase == "checkpoint" else 1
        round_number = generator.randrange(step, parameters["round_count"] + 1, step)
    return f"{phase}:{process_index}:{round_number}"
