# Baseline

Commit `fbcb73e` is the first that was measured after a scan could go through receivers, filter tasks and a gang to
a committed image. Later versions are compared with it, with the same commands.

Hardware: an otherwise idle virtual machine with 32 AMD EPYC cores. The first three rows ran under
`taskset -c 0-7`.

| Command | Result |
|---|---|
| `lockstep bench scan --preset small` | 12.53, 12.69 and 11.53 s |
| `lockstep bench wire-up --ranks 256 --repeats 5` | median 0.094 s, maximum 0.160 s |
| `lockstep bench allreduce --ranks 8 --bytes 64000000 --repeats 10` | median 14.7 ms, maximum 15.3 ms |
| `lockstep bench scan --preset host`, all 32 cores | 77.7 s, one run |

`bench scan` of this commit has a defect: it does not pass the preset's initial probe, so the solver searches for
the defocus first. That is the `setup` phase: 2.77, 2.62 and 2.41 s of `small` and 18.6 s of `host`. A fair
comparison subtracts it, which gives **9.8, 10.1 and 9.1 s** for `small` and **59 s** for `host`.
