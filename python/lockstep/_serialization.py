"""Python records are stored in batches: each byte record of the engine is one pickled sequence."""
import copy
import gc
import io
import pickle
import sys
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import Any

import cloudpickle

from . import _native
from .errors import InvalidArgumentError

BATCH_SIZE_BYTES = 1 << 20
MAXIMUM_BATCH_LENGTH = 8192


class ValuePickler(cloudpickle.CloudPickler):  # type: ignore[misc]
    def reducer_override(self, value: object) -> Any:
        reduction = super().reducer_override(value)
        if isinstance(value, type) and issubclass(value, tuple) and reduction is not NotImplemented:
            # cloudpickle 2.2.0, in Debian 12, cannot rebuild a class from the base typing.NamedTuple.
            factory, (metaclass, name, _, *arguments), *state = reduction
            return (factory, (metaclass, name, value.__bases__, *arguments), *state)
        return reduction


def serialize_value(value: object, reused_buffer: io.BytesIO | None = None) -> bytes:
    """With `reused_buffer`, a large value takes no page faults once the previous result is released."""
    content = reused_buffer or io.BytesIO()
    content.seek(0)
    ValuePickler(content, pickle.HIGHEST_PROTOCOL).dump(value)
    content.truncate()
    return content.getvalue()


def _copy_object(value: object) -> tuple[object, int]:
    """Return a copy and an estimate of its size in bytes."""
    copies: dict[int, Any] = {}
    try:
        result = copy.deepcopy(value, copies)
    except (TypeError, RuntimeError):
        return value, 0  # An open file or a generator can still pass between the operators of one stage.
    copies.pop(id(copies), None)  # This entry keeps the originals alive.
    # Strings are not copied, so they are found as the referents of the objects that are.
    strings = [item for item in gc.get_referents(*copies.values()) if isinstance(item, (str, bytes))]
    return result, sum(map(sys.getsizeof, chain(copies.values(), strings)))


# A producer may modify a record after yielding it, so whatever holds a record while it requests the next one
# holds a copy.
_copier = _native.RecordCopier(_copy_object)


def copy_records(records: Iterable[Any]) -> Iterator[Any]:
    return map(_copier.copy_record, records)


def copy_batch(records: Iterator[Any], maximum_length: int, maximum_size_bytes: int) -> list[Any]:
    """Return copies of the next records, up to the one that reaches either limit."""
    return _copier.copy_batch(records, maximum_length, maximum_size_bytes, [])


def serialize_records(records: Iterable[object], batch: list[Any] | None = None) -> Iterator[bytes]:
    """Yield batches whose length adapts to the records' size.

    Records wait in `batch`, from which the code that produces `records` may take them.
    """
    if isinstance(records, range):
        yield serialize_value(records)
        return
    iterator = iter(records)
    batch = [] if batch is None else batch
    batch_length = 1
    while _copier.copy_batch(iterator, batch_length, BATCH_SIZE_BYTES, batch):
        content = serialize_value(batch)
        fitting_length = max(1, len(batch) * BATCH_SIZE_BYTES // len(content))
        batch_length = min(fitting_length, 4 * batch_length, MAXIMUM_BATCH_LENGTH)
        batch.clear()
        yield content


def deserialize_batch(content: bytes) -> Any:
    try:
        return pickle.loads(content)
    except (pickle.UnpicklingError, EOFError) as error:
        raise InvalidArgumentError("the records were not written by Python; pass is_raw=True") from error


def deserialize_records(batches: Iterable[bytes]) -> Iterator[Any]:
    return chain.from_iterable(map(deserialize_batch, batches))
