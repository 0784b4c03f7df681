# Users' Python, libraries and distributions

## Problem

The package needed Debian 12's glibc, Python 3.11 and NumPy 1. Facilities run RHEL 8 with conda environments.

## NumPy 2

Debian's pybind11 2.10 reads a dtype's item size at the offset of NumPy 1. The bindings now ask Python for `itemsize` and `nbytes`, and
pass explicit strides, so the Debian build needs no other pybind11.

## The archive

| Option | Result |
|---|---|
| Bundle Debian's glibc with its loader | Used only for etcd, which conda-forge has up to 3.4.16. An extension module must use the interpreter's glibc, and a program under a loader has the wrong `/proc/self/exe` |
| conda-forge's g++ 12 with a glibc 2.28 sysroot | Chosen. It is a second full build, so CI does not run it. The code had used `closefrom`, `strerrordesc_np`, `sigabbrev_np`, three system call numbers and `tcpi_snd_wnd` |
| All bundled libraries on `LD_LIBRARY_PATH`, as before | Every program of the shell, `ssh` included, would load the archive's OpenSSL. They now have private names and an rpath |
| A private name for libstdc++ too | Not tried: two copies in one process share their unique symbols. It is the one library that stays on the path |

The portable archive was built once, and needs no symbol later than `GLIBC_2.28`. It ran only on Debian 12. The tomography series passed
from it in a conda environment with Python 3.12 and NumPy 2.5. The tests of Python gangs and values also passed with 3.10 and NumPy 1.26, 3.11 and
NumPy 2.4, and a virtual environment of 3.13 with NumPy 2.5. The last found a wrong result: 3.13 compares a dataclass's fields without
testing their identity, so keys with a NaN field formed separate groups. Such keys are now interned.

## etcd

3.4.16 limits a response of its JSON gateway to 4 MiB. Refusing it would refuse conda's only etcd, so a read halves its page instead.
A coordinator then loaded 6 MB of jobs from a real 3.4.16. The flag that 3.6 renamed was tested only with a wrapper around 3.4.23.

## MPI and PyTorch

MPICH 5 runs with `MPIR_CVAR_PMI_VERSION=1`. `faults.hosted_trial` ran 16 trials, one each, on machines in network namespaces of an
overloaded host. Every job succeeded in attempt 2 with the right sum. Seconds from the fault until the attempt was fenced and its ranks had exited:

| Phase | Fault | mpi4py | PyTorch |
|---|---|---|---|
| Initialization | Rank killed | 0.1 | 0.3 |
| Initialization | Link cut | 2.3 | 2.6 |
| Collective | Machine paused | 2.6 | 2.9 |
| Collective | Link cut | 2.4 | 2.5 |
| Finalization | Machine cut off | 7.7 | 8.1 |
| Finalization | Rank paused | 2.2 | 2.4 |
| After finalization | Worker killed | 0.1 | 0.2 |
| After finalization | Machine cut off | 7.8 | 8.0 |

The rows for a machine that is cut off include the exit of that machine's own rank.
