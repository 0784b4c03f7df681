"""Gives mpi4py the gang as its COMM_WORLD in ranks that are forked from one process."""
import os
import sys

from . import _native

MPI_MODULE_NAME = "mpi4py.MPI"


class EarlyForkFinder:
    """Importing mpi4py.MPI initializes MPI, so the ranks are forked first, and each continues the import."""

    @staticmethod
    def find_spec(name: str, *_: object) -> None:
        if name == MPI_MODULE_NAME:
            _native.fork_ranks_early(os.fork)
            copy_rank_environment()


def copy_rank_environment() -> None:
    """Update os.environ with the variables, such as CUDA_VISIBLE_DEVICES, that a rank got after its fork."""
    for name, _, value in (entry.partition(b"=") for entry in _native.list_environment()):
        if name and os.environb.get(name) != value:
            os.environb[name] = value


def finalize_mpi() -> None:
    """Deliver this rank's pending messages. A forked rank exits without mpi4py's exit handler."""
    module = sys.modules.get(MPI_MODULE_NAME)
    if module and module.Is_initialized() and not module.Is_finalized():
        module.Finalize()
