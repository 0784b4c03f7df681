"""Types of the extension module. The headers in include/lockstep/ document its behavior."""
from collections.abc import Callable, Iterable, Sequence
from datetime import timedelta
from enum import Enum
from pathlib import Path
from typing import Any

from numpy import dtype
from numpy.typing import NDArray

_Patches = Sequence[tuple[int, int, NDArray[Any]]]


class StageKind(Enum):
    TASK = ...
    GANG = ...


class SavedDataset:
    def __init__(self, name: str) -> None: ...


class StreamSource:
    def __init__(self, name: str) -> None: ...


class UploadedDataset:
    def __init__(self, partitions: list[list[bytes]]) -> None: ...


class Input:
    def __init__(
        self, source: int | SavedDataset | StreamSource | UploadedDataset, is_broadcast: bool,
        is_batched: bool,
    ) -> None: ...


class Program:
    executable: Path | str
    arguments: list[str]
    files: dict[str, bytes]
    environment: dict[str, str]
    working_directory: Path | str
    uses_runtime: bool


class RankResources:
    def __init__(self, core_count: int, gpu_count: int, memory_bytes: int, /) -> None: ...


class Stage:
    name: str
    kind: StageKind
    program: Program
    function: str
    parameters: str
    inputs: list[Input]
    process_count: int
    output_partition_count: int
    is_output: bool
    saved_name: str
    max_user_failures: int
    max_infrastructure_failures: int
    reserves_slots: bool
    minimum_rank_count: int
    rank_resources: RankResources
    replaces_stragglers: bool
    defers_slots: bool
    producer_slot_count: int
    collective_timeout: timedelta


class Job:
    name: str
    stages: list[Stage]
    priority: int
    required_labels: list[str]
    queue_timeout: timedelta
    submission_key: str

    def add_stage(self, stage: Stage) -> int: ...


class Progress:
    completed_count: int
    total_count: int
    metrics: dict[str, float]


class ProcessInfo:
    index: int
    worker_id: int
    pid: int


class AttemptInfo:
    attempt_number: int
    state: str
    restored_round: int
    abort_reason: str
    failed_rank: int | None
    failed_worker_id: int | None
    log_tail: str
    wire_up_seconds: float
    wire_up_phase_seconds: dict[str, float]
    ranks: list[ProcessInfo]
    ready_time: float
    allocation_time: float
    end_time: float
    release_time: float


class StageInfo:
    name: str
    kind: str
    state: str
    wait_reason: str
    process_count: int
    succeeded_task_count: int
    retried_task_count: int
    running_tasks: list[ProcessInfo]
    acknowledged_round: int
    attempts: list[AttemptInfo]
    progress: Progress
    start_time: float
    end_time: float


class JobInfo:
    job_id: int
    name: str
    user: str
    priority: int
    state: str
    wait_reason: str
    used_slot_count: int
    submit_time: float
    end_time: float
    stages: list[StageInfo]
    has_ended: bool

    def raise_error(self) -> None: ...


class LogChunk:
    stage_index: int
    attempt_number: int
    process_index: int
    is_standard_error: bool
    text: str


class LogPage:
    chunks: list[LogChunk]
    next_cursor: int
    is_complete: bool


class Preview:
    height: int
    width: int
    pixels: bytes


class CoordinatorInfo:
    address: str
    pid: int
    is_leader: bool


class WorkerInfo:
    worker_id: int
    host: str
    pid: int
    data_directory: str
    slot_count: int
    free_slot_count: int
    gpu_count: int
    free_gpu_count: int
    memory_bytes: int
    free_memory_bytes: int
    rack: str
    storage_used_bytes: int
    storage_free_bytes: int
    health: str
    health_reason: str
    labels: list[str]
    state: str


class ClusterInfo:
    coordinators: list[CoordinatorInfo]
    workers: list[WorkerInfo]
    replication_factor: int
    stream_replication_factor: int
    dashboard_url: str
    warnings: list[str]
    metrics: dict[str, float]


class DatasetInfo:
    name: str
    user: str
    readers: list[str]
    is_stream: bool
    is_sealed: bool
    record_count: int
    size_bytes: int
    creation_time: float
    attributes: dict[str, str]


class RecordReader:
    def __iter__(self) -> "RecordReader": ...
    def __next__(self) -> bytes: ...


class GroupReader(RecordReader):
    def advance_key(self) -> bool: ...


class StreamWriter:
    def append_record(self, record: bytes) -> int: ...
    def get_acknowledged_sequence_number(self) -> int: ...
    def flush(self) -> None: ...
    def close(self) -> None: ...


class Client:
    def __init__(self, cluster_file: Path) -> None: ...
    def submit_job(self, job: Job) -> int: ...
    def get_job(self, job_id: int) -> JobInfo: ...
    def wait_for_job(self, job_id: int, timeout: timedelta) -> JobInfo: ...
    def list_jobs(self) -> list[JobInfo]: ...
    def cancel_job(self, job_id: int) -> None: ...
    def delete_job_output(self, job_id: int) -> None: ...
    def read_logs(self, job_id: int, cursor: int, timeout: timedelta) -> LogPage: ...
    def read_preview(self, job_id: int, stage_index: int, name: str) -> Preview: ...
    def get_cluster(self) -> ClusterInfo: ...
    def open_output(self, job_id: int, stage_index: int) -> RecordReader: ...
    def open_dataset(self, name: str) -> RecordReader: ...
    def get_dataset(self, name: str) -> DatasetInfo: ...
    def list_datasets(self, name_prefix: str) -> list[DatasetInfo]: ...
    def set_dataset_shared(self, name: str, user: str, is_shared: bool) -> None: ...
    def delete_dataset(self, name: str) -> None: ...
    def create_stream(self, name: str, required_labels: Sequence[str], idle_timeout: timedelta) -> None: ...
    def open_stream_writer(self, name: str, writer_name: str, sequence_number: int) -> StreamWriter: ...
    def seal_stream(self, name: str) -> None: ...


class TemporaryCluster:
    def __init__(self, worker_count: int, slot_count: int, executable: Path) -> None: ...
    def get_client_file(self) -> Path: ...


class Request:
    def is_complete(self) -> bool: ...
    def wait(self) -> None: ...


class Collective:
    def __init__(
        self,
        kind: str,
        values: NDArray[Any] | None = None,
        out: NDArray[Any] | None = None,
        reduction: str = "sum",
        root: int = 0,
        input_counts: Sequence[int] = (),
        output_counts: Sequence[int] = (),
        peer: int = 0,
        tag: int = 0,
    ) -> None: ...


class Communicator:
    rank: int
    rank_count: int
    node_index: int
    node_count: int
    local_rank: int
    local_rank_count: int

    def split(self, color: int | None, key: int) -> "Communicator | None": ...
    def create_group(self, ranks: Sequence[int]) -> "Communicator": ...
    def allocate_buffer(self, size_bytes: int, is_node_shared: bool) -> NDArray[Any]: ...
    def set_stall_timeout(self, timeout: timedelta) -> None: ...
    def node_barrier(self) -> None: ...
    def run(self, collective: Collective) -> None: ...
    def start(self, collective: Collective) -> Request: ...
    def start_region_allreduce(self, plan_id: int, offset_bytes: int) -> Request: ...
    def start_incremental_region_allreduce(self, plan_id: int, offset_bytes: int) -> Request: ...
    def start_node_reduction(self, collective: Collective) -> Request: ...
    def run_on_first_ranks(self, active_rank_count: int, body: Callable[[], object]) -> None: ...
    def set_background_progress(self, is_enabled: bool) -> None: ...
    def advance_requests(self) -> None: ...
    def record_span(self, name: str, start_time_ns: int) -> None: ...

    def finish_region_tiles(
        self, plan_id: int, offset_bytes: int, array_index: int, row: int, column: int, row_count: int,
        column_count: int,
    ) -> None: ...

    def plan_region_allreduce(
        self, arrays: Sequence[tuple[tuple[int, int], int, dtype[Any], _Patches, _Patches]]
    ) -> int: ...


class StageContext:
    job_id: int
    attempt_number: int
    parameters: str

    def open_input(self, input_index: int) -> RecordReader: ...
    def write_record(self, record: bytes, partition_index: int | None) -> None: ...
    def write_pairs(self, pairs: Iterable[tuple[bytes, bytes]]) -> None: ...
    def report_progress(self, completed_count: int, total_count: int, metrics: dict[str, float]) -> None: ...


class Task(StageContext):
    task_index: int


class Gang(StageContext):
    communicator: Communicator
    restored_round: int

    def get_partition_count(self, input_index: int) -> int: ...
    def open_partitions(self, input_index: int, partition_indices: Sequence[int]) -> RecordReader: ...
    def put(self, key: str, value: bytes) -> None: ...
    def fence(self) -> None: ...
    def end_phase(self, name: str) -> None: ...
    @property
    def is_new_node(self) -> bool: ...
    def report_defective_node(self, node_index: int | None, reason: str, /) -> None: ...
    def report_work(self, work_amount: float, busy_seconds: float) -> None: ...
    def get(self, key: str) -> bytes: ...

    def save_checkpoint(
        self, round: int, shared: bytes, rank: bytes, pending_count: int, batch_count: int, /
    ) -> None: ...
    def set_flush_callback(self, function: Callable[[], None] | None, /) -> None: ...
    def set_annotation(self, annotation: str, /) -> None: ...
    def report_kept_header(self) -> None: ...
    def read_annotations(self) -> tuple[str, str, bool]: ...
    def wait_for_checkpoint(self) -> None: ...
    def restore_shared_state(self) -> bytes: ...
    def restore_rank_state(self) -> bytes: ...


class RankHandle:
    gang: Gang

    def close(self, failure: tuple[bytes, bool] | None, /) -> None: ...


class RetainableBuffer:
    def __init__(self, gang: Gang, size_bytes: int, is_node_shared: bool, /) -> None: ...
    def view_content(self) -> NDArray[Any]: ...
    def retain_content(self, gang: Gang, key: str, /) -> NDArray[Any]: ...


def find_retained_buffer(gang: Gang, key: str, is_node_shared: bool, /) -> NDArray[Any] | None: ...


def open_batch(
    gang: Gang, input_index: int, batch_index: int, partition_indices: Sequence[int] | None, /
) -> RecordReader | None: ...
def get_available_batch_count(gang: Gang, input_index: int, /) -> int: ...
def get_restored_batch_count(gang: Gang, input_index: int, /) -> int: ...
def wait_for_slots(gang: Gang, /) -> None: ...
def request_warm_template(gang: Gang, libraries: str, /) -> None: ...
def serve_warm_template(load_libraries: Callable[[str], None], fork: Callable[[], int], /) -> None: ...


class RoundIterator:
    def __init__(
        self, gang: Gang, round_count: int, checkpoint_interval: int, maximum_pending_count: int,
        get_state: Callable[[], tuple[bytes, bytes, list[int]]], restore_state: Callable[[], None], /,
    ) -> None: ...
    def start_next_round(self) -> int | None: ...


def import_dlpack(capsule: object) -> NDArray[Any]: ...
def fork_ranks_early(fork_process: Callable[[], int]) -> None: ...
def group_pairs(inputs: Sequence[RecordReader]) -> GroupReader: ...
def run_gang_function(function: Callable[[Gang], tuple[bytes, bool] | None]) -> None: ...


def list_environment() -> list[bytes]: ...


def serve_functions(
    function: Callable[[StageContext], tuple[bytes, bool] | None], fork_process: Callable[[], int]
) -> None: ...


class RecordCopier:
    def __init__(self, copy_object: Callable[[object], object]) -> None: ...
    def copy_record(self, record: Any) -> Any: ...

    def copy_batch(
        self, records: Iterable[Any], maximum_length: int, maximum_size_bytes: int, batch: list[Any]
    ) -> tuple[list[Any], int]: ...


def is_plain_key(key: object) -> bool: ...


class WorkLoop:
    def __init__(
        self,
        communicator: Communicator,
        shape: tuple[int, int],
        groups: list[tuple[int, list[int]]],
        item_areas: NDArray[Any],
        dense_count: int,
    ) -> None: ...
    def get_held_items(self) -> list[int]: ...
    def get_area(self) -> tuple[int, int, int, int]: ...
    def get_arrays(self) -> list[NDArray[Any]]: ...
    def take_item(self) -> int | None: ...
