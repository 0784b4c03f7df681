"""Digests of a rank's first output records, by which a retry recognizes a repeated header."""
import hashlib
from itertools import chain, islice
from typing import Any

from ._record_copies import copy_record
from ._serialization import deserialize_value, serialize_value

MAXIMUM_RECORD_COUNT = 100
MAXIMUM_SIZE_BYTES = 4 << 20


def _hash_value(value: object) -> str:
    return hashlib.blake2b(serialize_value(value, is_job_local=True), digest_size=8).hexdigest()


def compute_record_digest(record: Any, is_raw: bool) -> str:
    """A pickle depends on which of its objects are identical, so `record` is first read back like output."""
    return _hash_value(record if is_raw else deserialize_value(serialize_value([copy_record(record)]))[0])


class FirstRecords:
    """Holds the first byte records, so that only a gang that saves a checkpoint computes digests."""

    def __init__(self) -> None:
        self._contents: list[tuple[bytes, bool]] = []
        self._size_bytes = 0
        self._digests: list[str] = []
        self.content_count = 0

    def add_content(self, content: bytes, is_raw: bool) -> None:
        self.content_count += 1
        self._size_bytes += len(content)
        if self.content_count <= MAXIMUM_RECORD_COUNT and self._size_bytes <= MAXIMUM_SIZE_BYTES:
            self._contents.append((copy_record(content), is_raw))

    def compute_digests(self) -> list[str]:
        batches = ([content] if is_raw else deserialize_value(content) for content, is_raw in self._contents)
        records = islice(chain.from_iterable(batches), MAXIMUM_RECORD_COUNT - len(self._digests))
        self._digests.extend(map(_hash_value, records))
        self._contents.clear()
        return self._digests
