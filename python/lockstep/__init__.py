"""Dataflow jobs whose stages can run as gangs. See docs/python.md."""
from ._local_modules import record_imports
from ._native import ClusterInfo, DatasetInfo, JobInfo
from ._open_gang import open_gang, run_gang_function
from ._representation import install_representations
from .client import Client, connect
from .collectives import Patch, RegionArray, RegionPlan, Request
from .dataset import Dataset
from .errors import (
    AbortedError,
    AlreadyExistsError,
    CancelledError,
    DataLossError,
    DeadlineExceededError,
    DefectiveNodeError,
    FailedPreconditionError,
    InvalidArgumentError,
    JobFailedError,
    LockstepError,
    NotFoundError,
    PermissionDeniedError,
    ResourceExhaustedError,
    UnavailableError,
)
from .gang import Checkpoint, Gang
from .group import Group
from .job import Job, JobOptions, Output
from .shared_work import SharedWork
from .stream import Stream, StreamWriter

install_representations()
record_imports()

__all__ = [
    "AbortedError",
    "AlreadyExistsError",
    "CancelledError",
    "Checkpoint",
    "Client",
    "ClusterInfo",
    "DataLossError",
    "Dataset",
    "DatasetInfo",
    "DeadlineExceededError",
    "DefectiveNodeError",
    "FailedPreconditionError",
    "Gang",
    "Group",
    "InvalidArgumentError",
    "Job",
    "JobFailedError",
    "JobInfo",
    "JobOptions",
    "LockstepError",
    "NotFoundError",
    "Output",
    "Patch",
    "PermissionDeniedError",
    "RegionArray",
    "RegionPlan",
    "Request",
    "ResourceExhaustedError",
    "SharedWork",
    "Stream",
    "StreamWriter",
    "UnavailableError",
    "connect",
    "open_gang",
    "run_gang_function",
]
