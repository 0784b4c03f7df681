"""The results that a pipeline keeps in the cluster (docs/own-solver.md)."""
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from . import _native, _ptycho
from ._plan import Operator, Source
from .client import Client
from .collectives import Array
from .dataset import Dataset


@dataclass
class Result:
    """The arrays have the layout of the result file."""

    scan_name: str
    object: Array
    probe: Array
    frame_indices: Array
    positions: Array
    error: float
    error_history: list[float]
    warnings: list[str]  # Of the solver. Pipeline.get_status also has those of the acquisition.


def load_result(client: Client, scan_name: str) -> Result:
    """Read the latest result of a pipeline's scan, or raise NotFoundError if it has none."""
    reader = client._connection.open_dataset(_ptycho.find_result_name(client._connection, scan_name))
    return Result(scan_name, **_ptycho.assemble_result(reader))


def load_results(client: Client, scan_names: Sequence[str]) -> Dataset[Result]:
    """Return a dataset with one partition for each scan, whose record is read on a worker."""
    names = list(scan_names)
    sources = [
        Source(_native.SavedDataset(_ptycho.find_result_name(client._connection, name)), is_raw=True)
        for name in names
    ]

    def read_results(_: object, indices: Iterator[int], *readers: _native.RecordReader) -> Iterator[Result]:
        return (Result(names[index], **_ptycho.assemble_result(readers[index])) for index in indices)

    partition_count = max(len(names), 1)
    indices = client.parallelize(range(len(names)), partition_count)
    return Dataset(client, Operator("load_results", read_results, [indices._node], sources), partition_count)
