"""The methods of Gang that read an input while it grows (docs/open-streams.md)."""
from collections.abc import Iterator, Sequence
from typing import Any

from . import _native
from ._serialization import deserialize_records


class InputBatches:
    @property
    def _context(self) -> _native.Gang:
        raise NotImplementedError

    def read_batch(
        self, batch_index: int, partition_indices: Sequence[int] | None = None, *, is_raw: bool = False
    ) -> Iterator[Any] | None:
        """Wait for a batch of the input, and return its records, or None if the input has ended before it.

        By default they are this rank's share: without a shuffle, every `rank_count`-th batch.
        """
        if batch_index < 0:
            raise ValueError(f"batch_index must be at least 0, not {batch_index}")
        reader = _native.open_batch(self._context, 0, batch_index, partition_indices)
        return None if reader is None else self._read_records(reader, is_raw)

    def get_available_batch_count(self) -> int:
        """Return how many batches read_batch returns without waiting. It may differ between ranks."""
        return _native.get_available_batch_count(self._context, 0)

    def get_restored_batch_count(self) -> int:
        """Return the `consumed_batch_count` of the restored checkpoint, or 0."""
        return _native.get_restored_batch_count(self._context, 0)

    def wait_for_slots(self) -> None:
        """With `defers_slots`, return when the input is complete and the gang has taken its slots."""
        _native.wait_for_slots(self._context)

    def _read_records(self, reader: _native.RecordReader, is_raw: bool) -> Iterator[Any]:
        def read_record() -> bytes | None:
            # The property raises an error once the gang function has ended.
            return next(reader, None) if self._context else None

        records = iter(read_record, None)
        return records if is_raw else deserialize_records(records)
