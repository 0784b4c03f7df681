"""Python records are stored in batches: each byte record of the engine is one pickled sequence."""
import io
import pickle
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import Any

from ._record_copies import copy_batch, copy_record
from ._record_pickler import DifferentClassError, RecordPickler, RecordUnpickler
from .errors import InvalidArgumentError

BATCH_SIZE_BYTES = 1 << 20
MAXIMUM_BATCH_LENGTH = 8192


def serialize_value(
    value: object,
    reused_buffer: io.BytesIO | None = None,
    *,
    is_job_local: bool = False,
    used_classes: dict[type, None] | None = None,
) -> bytes:
    """With `reused_buffer`, a large value takes no page faults once the previous result is released."""
    content = reused_buffer or io.BytesIO()
    content.seek(0)
    RecordPickler(content, is_job_local, used_classes).dump(value)
    content.truncate()
    return content.getvalue()


def deserialize_value(content: bytes, *, is_checkpoint: bool = False) -> Any:
    try:
        return RecordUnpickler(io.BytesIO(content), is_checkpoint).load()
    except DifferentClassError:
        return pickle.loads(content)


def copy_records(records: Iterable[Any]) -> Iterator[Any]:
    """A producer may modify a record after yielding it, so whatever holds several records holds copies."""
    return map(copy_record, records)


def serialize_records(
    records: Iterable[object], batch: list[Any] | None = None, used_classes: dict[type, None] | None = None
) -> Iterator[bytes]:
    """Yield batches whose length adapts to the records' size.

    Records wait in `batch`, from which the code that produces `records` may take them.
    """
    if isinstance(records, range):
        yield serialize_value(records)
        return
    iterator = iter(records)
    batch = [] if batch is None else batch
    batch_length = 1
    while copy_batch(iterator, batch_length, BATCH_SIZE_BYTES, batch)[0]:
        content = serialize_value(batch, used_classes=used_classes)
        fitting_length = max(1, len(batch) * BATCH_SIZE_BYTES // len(content))
        batch_length = min(fitting_length, 4 * batch_length, MAXIMUM_BATCH_LENGTH)
        batch.clear()
        yield content


def deserialize_batch(content: bytes) -> Any:
    try:
        return deserialize_value(content)
    except (pickle.UnpicklingError, EOFError) as error:
        raise InvalidArgumentError("the records were not written by Python; pass is_raw=True") from error


def deserialize_records(batches: Iterable[bytes]) -> Iterator[Any]:
    return chain.from_iterable(map(deserialize_batch, batches))
