"""Applies the faults of a plan to a running job."""

import contextlib
import time

from faults.fault_kinds import FAULT_KINDS, Target
from faults.namespace_cluster import HEAD_NUMBERS
from support.cluster import is_process_running, wait_until


def list_affected_workers(scope, target):
    return {
        "process": [target.worker],
        "worker": [target.worker],
        "disk": [target.worker],
        "link": [target.worker, target.peer_worker],
        "cluster": target.cluster.workers,
    }.get(scope, [])


class FaultInjector:
    """Create it before the job starts, because finding the leaders takes longer than most phases."""

    def __init__(self, cluster, plan, generator):
        self._cluster = cluster
        self._plan = plan
        self._workers = generator.sample(cluster.workers, len(cluster.workers))
        self._leader_number = cluster.find_leader_number()
        etcd_leader_number = wait_until(cluster.etcd.find_leader_number)
        self._etcd_member = f"etcd-{generator.choice([etcd_leader_number, generator.choice(HEAD_NUMBERS)])}"

    def select_targets(self, job_id, process, used_workers):
        """Return a target for each fault: the worker of `process`, and then another of `used_workers`."""
        workers = self._workers
        if not self._plan.targets_any_worker:
            workers.sort(
                key=lambda name: (name != f"worker-{process['worker_id']}", name not in used_workers)
            )
        return [
            Target(
                cluster=self._cluster,
                job_id=job_id,
                pid=process["pid"],
                worker=workers[index],
                peer_worker=workers[index + 1],
                leader_number=self._leader_number,
                etcd_member=self._etcd_member,
            )
            for index in range(len(self._plan.kinds))
        ]

    @contextlib.contextmanager
    def inject_faults(self, targets, on_injected):
        """Call `on_injected(kind, target, start_time)` after each fault. Persistent faults end on exit."""
        with contextlib.ExitStack() as faults:
            for name, target in zip(self._plan.kinds, targets):
                if target is not targets[0]:
                    time.sleep(self._plan.interval_seconds)
                start_time = time.time()
                scope = FAULT_KINDS[name].scope
                if scope == "process" and not (target.pid and is_process_running(target.pid)):
                    continue  # A signal that reaches no process is no fault, and must explain no abort.
                workers = list_affected_workers(scope, target)
                faults.enter_context(self._cluster.record_fault(scope, workers, target.job_id))
                faults.enter_context(FAULT_KINDS[name].inject(target))
                on_injected(FAULT_KINDS[name], target, start_time)
            if self._plan.duration_seconds is not None:
                time.sleep(self._plan.duration_seconds)
                faults.close()
            yield
