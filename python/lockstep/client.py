"""The connection to a cluster, and the sources of datasets."""
import os
import weakref
from collections.abc import Iterable
from contextlib import ExitStack
from datetime import timedelta
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any, TypeVar

from . import _files, _native
from ._plan import Source
from ._serialization import copy_records, serialize_records
from .dataset import Dataset, check_positive
from .errors import FailedPreconditionError
from .job import Job, JobOptions, Output
from .stream import Stream, StreamWriter

T = TypeVar("T")
PathLike = str | os.PathLike[str]

LOCKSTEP_PROGRAM = Path(__file__).parent / "bin" / "lockstep"
MAXIMUM_DEFAULT_PARTITION_COUNT = 256


class Client:
    """The result of `connect`. Thread-safe. `options` apply to each job that is given none.

    In a forked process it connects again. Jobs, streams and writers work only in the process that made them.
    """

    def __init__(self, cluster: Path | _native.TemporaryCluster, options: JobOptions) -> None:
        self.options = options
        self._stream_writers: weakref.WeakSet[StreamWriter] = weakref.WeakSet()
        self.cluster_file = cluster if isinstance(cluster, Path) else cluster.get_client_file()
        self._open_connection: _native.Client | None = _native.Client(self.cluster_file)
        self._connected_pid = os.getpid()
        self._temporary_cluster = None if isinstance(cluster, Path) else cluster

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Flush the open stream writers, disconnect, and delete the cluster if `connect` started it."""
        with ExitStack() as cleanup:
            cleanup.callback(self._disconnect)
            for writer in self._stream_writers:
                if self._connected_pid == os.getpid() and writer._needs_flush():
                    cleanup.callback(writer.flush)

    def parallelize(self, records: Iterable[T], partition_count: int | None = None) -> Dataset[T]:
        """Divide `records`, in order, into partitions of equal length."""
        sequence = records if isinstance(records, (range, list, tuple)) else list(copy_records(records))
        if partition_count is None:
            partition_count = max(1, min(len(sequence), self.get_default_partition_count()))
        check_positive("partition_count", partition_count)
        bounds = (len(sequence) * index // partition_count for index in range(partition_count + 1))
        classes: dict[type, None] = {}
        partitions = [
            list(serialize_records(sequence[begin:end], used_classes=classes))
            for begin, end in pairwise(bounds)
        ]
        source = Source(_native.UploadedDataset(partitions), record_classes=list(classes))
        return Dataset(self, source, partition_count)

    def read_text(self, pattern: PathLike, partition_count: int | None = None) -> Dataset[str]:
        """Read the lines of UTF-8 files. `pattern` is a file, a directory or a glob pattern."""
        files = _files.list_files(pattern)
        splits = _files.split_files(files, partition_count or self.get_default_partition_count())
        return self.parallelize(splits, partition_count).flat_map(_files.read_lines)

    def read_files(self, pattern: PathLike, partition_count: int | None = None) -> Dataset[tuple[str, bytes]]:
        """Read whole files as (path, content)."""
        return self.parallelize(_files.list_files(pattern), partition_count).map(_files.read_content)

    def read_npy(self, path: PathLike, partition_count: int | None = None) -> Dataset[Any]:
        """Read a .npy file with one record for each index of its first axis."""
        file = _files.describe_file(path)
        indices = self.parallelize(range(len(_files.map_array(file.path))), partition_count)
        return indices.map_partitions(partial(_files.read_unchanged_rows, file))

    def load_dataset(self, name: str, *, is_raw: bool = False) -> Dataset[Any]:
        """Refer to a saved dataset or a stream. With `is_raw`, the records are bytes, as C++ writes them."""
        is_stream = self._connection.get_dataset(name).is_stream
        location = _native.StreamSource(name) if is_stream else None
        return Dataset(self, Source(location or _native.SavedDataset(name), is_raw))

    def list_datasets(self, name_prefix: str = "") -> list[_native.DatasetInfo]:
        return self._connection.list_datasets(name_prefix)

    def share_dataset(self, name: str, user: str) -> None:
        """Let `user`, or all users for "*", read a stream or saved dataset."""
        self._connection.set_dataset_shared(name, user, True)

    def unshare_dataset(self, name: str, user: str = "*") -> None:
        """Withdraw the permission of `user`, or by default that of all users."""
        self._connection.set_dataset_shared(name, user, False)

    def delete_dataset(self, name: str) -> None:
        self._connection.delete_dataset(name)

    def create_stream(self, name: str, *, is_raw: bool = False, idle_timeout_seconds: float = 0) -> Stream:
        """Create a stream, or refer to this user's stream of that name."""
        idle_timeout = timedelta(seconds=idle_timeout_seconds)
        self._connection.create_stream(name, self.options.required_labels, idle_timeout)
        return Stream(self, self._connection, name, is_raw, self._stream_writers.add)

    def submit(self, *outputs: Dataset[Any] | Output, options: JobOptions | None = None) -> Job:
        """Start one job that computes all `outputs`, and each of their common ancestors once."""
        described = [output if isinstance(output, Output) else output.to_output() for output in outputs]
        return Job(self._connection, described, options or self.options)

    def get_job(self, job_id: int) -> _native.JobInfo:
        return self._connection.get_job(job_id)

    def list_jobs(self) -> list[_native.JobInfo]:
        return self._connection.list_jobs()

    def cancel_job(self, job_id: int) -> None:
        self._connection.cancel_job(job_id)

    def delete_job_output(self, job_id: int) -> None:
        """Free the output of an ended job, except for its saved datasets."""
        self._connection.delete_job_output(job_id)

    def get_cluster(self) -> _native.ClusterInfo:
        return self._connection.get_cluster()

    def get_default_partition_count(self) -> int:
        """Return the live slot count, limited to the core count for a cluster on this host."""
        workers = [worker for worker in self.get_cluster().workers if worker.state == "live"]
        is_local = all(worker.host.startswith("127.") for worker in workers)
        limit = len(os.sched_getaffinity(0)) if is_local else MAXIMUM_DEFAULT_PARTITION_COUNT
        return max(1, min(limit, sum(worker.slot_count for worker in workers)))

    def _disconnect(self) -> None:
        self._open_connection = None
        self._temporary_cluster = None

    @property
    def _connection(self) -> _native.Client:
        if self._open_connection is None:
            raise FailedPreconditionError("the client is closed")
        if self._connected_pid != os.getpid():
            self._open_connection = _native.Client(self.cluster_file)
            self._stream_writers = weakref.WeakSet()
            self._connected_pid = os.getpid()
        return self._open_connection


def connect(
    cluster_file: PathLike | None = None,
    *,
    options: JobOptions = JobOptions(),
    worker_count: int = 4,
    slot_count: int = 8,
) -> Client:
    """Connect to the cluster of `cluster_file` or LOCKSTEP_CLUSTER.

    Without either, start a temporary local cluster of `worker_count` workers with `slot_count` slots each.
    """
    if path := cluster_file or os.environ.get("LOCKSTEP_CLUSTER"):
        return Client(Path(path).absolute(), options)
    return Client(_native.TemporaryCluster(worker_count, slot_count, LOCKSTEP_PROGRAM.resolve()), options)
