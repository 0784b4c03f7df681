# Warm templates

## Problem

Every job's interpreter imported PyTorch again: 1.3 s on the development host, and 8 s on the test machines. For a series of one-second scans that is most of the time to a result.
Starting the gang during the scan cannot hide it, because the scan is shorter than the import.

## Options

Compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| One job for all scans of a series | Scans would share state and failures, and a changed solver file would be stale |
| Keep the process that has loaded the job's code | It has run user code, whose modules and globals would reach the next job |
| The client names the modules to import | `reconstruct --solver` is C++, and does not see imports. Nor does any client see those inside functions |
| A rank reports what it has imported of a few known packages | Chosen. The list excludes packages that start threads, MPI or CUDA at import |

NumPy alone does not create a template. It would save about 0.2 s, but leave a process behind on every worker after every Python job.

## Namespaces

The plan was that the forked process enters its job's user namespace. That is impossible: `setns` needs a capability in the target, and the template's namespace is its sibling.
A template outside any namespace would run a user's packages with access to the keys. So the process creates a nested namespace, and the template writes its ID maps.
Two jobs are siblings, and neither can inspect the template. Without an exec, the process would keep the capabilities of a namespace's creator, so it drops them.

## Staleness

The first design had the template check its files and refuse, with a fallback in the worker. But a hung file system would then block the template for all jobs. Now the forked process checks,
and on a change executes a new interpreter in its own place, with the same descriptors; the worker sees no difference. The modification time of a directory on `sys.path` was useless as a test for shadowing,
because results are written there. The process resolves each top-level module again instead.

A template that the worker gives up on may already have forked. The replacement therefore gets new channels, or two processes would read one socket.

## Result

`benchmarks/launch/warm_solver_series.py --workers 1` on two cores of a host with a load of about 110, one run. Scans 1 and 2 have no template yet.

| Scans | From the allocation to the solver's first line | All time outside the solver, with reading and filtering the file |
|---|---|---|
| 1 and 2 | 1.36, 1.57 s | 1.82, 1.97 s |
| 3 to 6 | 0.11 to 0.17 s | 0.41 to 0.61 s |

A template with PyTorch 1.13 has 237 MB resident. Programs that the worker executes remain cold, since the worker does not know their interpreter.
