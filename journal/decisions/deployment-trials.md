# Installing and operating Lockstep as a site would

## Problem

The Debian package had only been extracted on the build machine, the systemd units had never run, and the Slurm script had
met only a substitute for `srun`. Every MPI test ran on one host.

## Method

Four `systemd-nspawn` containers booted a minimal `debootstrap` of Debian 12, each with its own network namespace on one bridge
and with Debian's `127.0.1.1` entry for its own name. They shared only `/home`. The commands came from the manual, and jobs were
submitted by an account without privileges. Slurm was Debian's 22.05 with `proctrack/linuxproc`; its cgroup plugins were not tried.

`apt install` lacked no dependency, with or without the recommended packages, and the set-up of `docs/operations.md` gave a working
cluster at the first attempt. The units recovered from a killed worker and from the loss of all containers, Prometheus scraped
all coordinators, and the procedures for one and two lost etcd disks and for new credentials kept a saved dataset.

## Defects

| Observation | Cause | Change |
|---|---|---|
| A standby's dashboard redirected to itself without end | Every coordinator has `127.0.0.1:7401`. A local cluster gives each its own port, so no test saw it | No redirection to the standby's own address |
| 3 of 6 jobs kept running after `timeout` had ended `lockstep run` | `timeout` signals the process and then its group. The second signal counted as a second Ctrl-C | A signal within 0.5 s of the first is a duplicate |
| The second Slurm allocation on a node did not start | Both used port 7400 | The port depends on the job ID, and a node's exit ends the wait |
| `scancel` left stored data on all nodes but one | Slurm refuses a new step in a cancelled job | The step that runs the worker deletes its data |
| A successful allocation printed `task 0: Killed` among 40 log lines | `srun` answers SIGTERM with SIGKILL for its tasks | The workers stop at the end of `srun`'s input; logs go to a file |
| `srun` inside the command waited forever | The workers' step held all cores | `--overlap` |
| The installed script was not executable | CMake's default permissions | `USE_SOURCE_PERMISSIONS` |
| Ranks could lock only 8 MiB | systemd's default | `LimitMEMLOCK=infinity`; not tried with RDMA |
| Every machine ran an unused etcd without authentication | Debian enables the service of `etcd-server` | Documented. The dependency stays, because temporary clusters need the program |

The first version of the new script fed `srun` through process substitution. After a fatal signal, bash no longer waits for such a
child, so the script uses a FIFO.

## MPICH between machines

Debian's MPICH 4.0.2 computed the right sums on two containers and then hung in `MPI_Finalize` in 6 of 6 runs. The first guess was
our PMI server, but MPICH's own `mpirun` over SSH hung in 3 of 4. The symptom matches the one that MPICH's pull request 6596 fixes: a rank
waits in a PMI barrier while its peer needs its answer to disconnect. On one host, UCX uses shared memory and does not hang.

| Attempted remedy | Runs that ended within 5 s |
|---|---|
| `UCX_TCP_PUT_ENABLE=n` | 0 of 4 |
| `UCX_PROTO_ENABLE=y` | 1 of 4 |
| A barrier and 0.5 s of sleep before `MPI_Finalize` | 4 of 8 |

The PMI server cannot tell this barrier from the others, so it cannot release it early. The manual recommends Open MPI for such networks.

## Logs and tokens

Job logs stay in the leader's memory. Storing them as a stream would cost replicated fsyncs for each of 400 task starts a second, and a
replay from the workers would lack the ended jobs. Instead, each point at which output can be lost gets a notice in the log itself, so no
client can omit it. The causes and log tails of attempts were already in etcd.

A dashboard URL ends up in terminals and Slurm output files, so its token now expires. That would have stopped Prometheus twice a day,
which therefore has a permanent token that reads only `/metrics`.
