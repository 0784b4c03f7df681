"""Named datasets that grow until they are sealed."""
from collections.abc import Callable
from typing import Any

from . import _native
from ._plan import Source
from ._serialization import serialize_value
from .dataset import Dataset, JobSubmitter


class StreamWriter:
    """Appends in the background. Not thread-safe. Leaving its `with` block waits for durability."""

    def __init__(self, writer: _native.StreamWriter, is_raw: bool) -> None:
        self._writer = writer
        self._is_raw = is_raw
        self._end_sequence_number = 0

    def __enter__(self) -> "StreamWriter":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def append(self, record: Any) -> int:
        """Copy `record`, and return its sequence number."""
        data = record if self._is_raw else serialize_value([record])
        self._end_sequence_number = 0
        sequence_number = self._writer.append_record(data)
        self._end_sequence_number = sequence_number + 1
        return sequence_number

    def get_acknowledged_sequence_number(self) -> int:
        """Every record with a lower sequence number is durable."""
        return self._writer.get_acknowledged_sequence_number()

    def flush(self) -> None:
        """Wait until every appended record is durable."""
        self._end_sequence_number = 0
        self._writer.flush()

    def close(self) -> None:
        self._end_sequence_number = 0
        self._writer.close()

    def _needs_flush(self) -> bool:
        """Whether some records are not durable, and no call has reported their loss."""
        return self.get_acknowledged_sequence_number() < self._end_sequence_number


class Stream:
    """The result of Client.create_stream."""

    def __init__(
        self,
        client: JobSubmitter,
        connection: _native.Client,
        name: str,
        is_raw: bool,
        register_writer: Callable[[StreamWriter], None],
    ) -> None:
        self.name = name
        self._client = client
        self._connection = connection
        self._is_raw = is_raw
        self._register_writer = register_writer

    def open_writer(self, writer_name: str = "", first_sequence_number: int = 0) -> StreamWriter:
        """Appends are idempotent by `writer_name`, which is random by default, and sequence number."""
        native_writer = self._connection.open_stream_writer(self.name, writer_name, first_sequence_number)
        writer = StreamWriter(native_writer, self._is_raw)
        self._register_writer(writer)
        return writer

    def to_dataset(self) -> Dataset[Any]:
        """Tasks process the records as they arrive; the job ends after the stream is sealed."""
        return Dataset(self._client, Source(_native.StreamSource(self.name), self._is_raw))

    def seal(self) -> None:
        """Close this client's writers of the stream, which keeps their records, and end the stream."""
        self._connection.seal_stream(self.name)
