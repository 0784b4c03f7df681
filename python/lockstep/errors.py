"""One exception class for each error code of the engine."""
from typing import NoReturn


class LockstepError(Exception):
    """The base of all errors that the engine reports."""


class InvalidArgumentError(LockstepError, ValueError):
    """The request or its input is invalid."""


class NotFoundError(LockstepError, LookupError):
    """The named job, dataset or key does not exist."""


class AlreadyExistsError(LockstepError):
    """The name is taken."""


class PermissionDeniedError(LockstepError):
    """The credentials do not allow the request."""


class FailedPreconditionError(LockstepError):
    """The object's state does not allow the request."""


class ResourceExhaustedError(LockstepError):
    """A disk is full, or a limit is exceeded."""


class UnavailableError(LockstepError):
    """A node is unreachable; the call can be repeated."""


class DeadlineExceededError(LockstepError, TimeoutError):
    """The wait timed out; the operation may still take effect."""


class AbortedError(LockstepError):
    """The gang attempt is fenced."""


class CancelledError(LockstepError):
    """A user cancelled the job."""


class DataLossError(LockstepError):
    """Stored data is corrupt or has no replica."""


class JobFailedError(LockstepError):
    """The job failed. The message has the cause, with the traceback of a remote exception."""


class DefectiveNodeError(JobFailedError):
    """A machine has computed wrong values. The job can be submitted again."""


def raise_error(code_name: str, message: bytes) -> NoReturn:
    """Raise the class that is named after `code_name`, such as NotFoundError for not_found."""
    error_class = globals().get(code_name.title().replace("_", "") + "Error", LockstepError)
    raise error_class(message.decode(errors="replace"))
