"""Every exception that weightcast raises. Errors keep their class when they cross a connection."""

from enum import StrEnum, auto


class ErrorCode(StrEnum):
    """The `code` of an HTTP error or of a GenerationError. An engine may report others."""

    NOT_READY = auto()
    VERSION_LAG_EXCEEDED = auto()
    LEASE_EXPIRED = auto()
    NOT_REPLICA_LEADER = auto()
    OVERLOADED = auto()
    VERSION_EVICTED = auto()
    VERSION_REVOKED = auto()
    VERSION_UNAVAILABLE = auto()
    PIN_TIMEOUT = auto()
    WORKER_LOST = auto()
    SERVER_LOST = auto()
    GENERATION_FAILED = auto()
    GATEWAY_LOST = auto()
    SESSION_EXPIRED = auto()
    MODEL_NOT_FOUND = auto()
    INVALID_REQUEST = auto()
    INTERNAL_ERROR = auto()

    def __repr__(self) -> str:
        return repr(self.value)


class WeightcastError(Exception):
    """Base class. The message names the cause and is fit to show to a user."""


class ConfigurationError(WeightcastError):
    """A setting is missing or invalid, or a port or directory is already in use."""


class ArchiveTakenOverError(ConfigurationError):
    """Other origins, such as a copy of this cluster, have claimed the archive's URL."""


class LimitExceededError(WeightcastError):
    """An input is larger or more frequent than a stated limit."""


class InsufficientSpaceError(WeightcastError):
    """A file system or the archive has no space for a version."""


class StorageUnavailableError(WeightcastError):
    """The storage of the archive's URL has failed a request that may succeed later."""


class InvalidWeightsError(WeightcastError):
    """The weights to publish are missing, unreadable or malformed."""


class SchemaChangeError(InvalidWeightsError):
    """Tensor names, shapes or dtypes differ from the previous version's."""


class ChecksumMismatchError(WeightcastError):
    """Bytes do not decode to the content that their digest names."""


class VersionUnavailableError(WeightcastError):
    """The version does not exist, or its weights are no longer stored."""


class NotReadyError(WeightcastError):
    """The cluster is not initialized, or the process has not finished recovery."""


class OperationTimeoutError(WeightcastError):
    """An operation did not finish within its timeout."""


class ConnectionFailedError(WeightcastError):
    """A peer is unreachable, or the connection to it was closed."""


class AuthenticationError(ConnectionFailedError):
    """A token or certificate was rejected, or does not permit the operation."""


class ProtocolError(ConnectionFailedError):
    """A peer sent a malformed message or uses another protocol version."""


class PublishOutcomeUnknownError(WeightcastError):
    """The version may or may not be published. Retry with the same request_id."""


class PublisherFencedError(WeightcastError):
    """A newer publisher has taken over. This publisher can never publish again."""


class GenerationError(WeightcastError):
    """A request produced no finished output. `code` is the HTTP API's error code."""

    default_code: str = ErrorCode.INTERNAL_ERROR

    def __init__(self, message: str, code: str | None = None) -> None:
        super().__init__(message)
        self.code = code or self.default_code


class InvalidRequestError(GenerationError):
    """The request is malformed or unauthorized; repeating it cannot succeed."""

    default_code: str = ErrorCode.INVALID_REQUEST


class ModelNotFoundError(InvalidRequestError):
    """The cluster, or the process that was asked, has no model with this name."""

    default_code: str = ErrorCode.MODEL_NOT_FOUND


class RequestRefusedError(GenerationError):
    """The request was not admitted and can be retried."""

    default_code: str = ErrorCode.NOT_READY


class RequestAbortedError(GenerationError):
    """In-flight work cannot continue on its pinned version."""

    default_code: str = ErrorCode.WORKER_LOST


class GenerationFailedError(RequestAbortedError):
    """A retry on another worker could end that worker too, or bias the sample."""

    default_code: str = ErrorCode.GENERATION_FAILED


class HeadChangedError(WeightcastError):
    """Another entry took the version number, so the proposed entry is certainly not published."""


class InvalidMetadataError(WeightcastError):
    """The metadata or the request_id of a publish cannot be stored in the log."""


class PinRevokedError(RequestAbortedError):
    """A pin's slot was reused or its version revoked. Discard what was computed since `check()`."""

    default_code: str = ErrorCode.VERSION_EVICTED


class RequestConflictError(WeightcastError):
    """The request_id has already published other content, or belongs to another operation."""


class RankFailedError(WeightcastError):
    """Another rank of a distributed publish exited or timed out, so nothing was published."""


class ProtocolVersionError(ProtocolError, AuthenticationError):
    """The peer refused the handshake because its release has another protocol version."""


class VersionLoadError(WeightcastError):
    """The version is published, but the engines of too many workers cannot load it."""


class VersionRevokedError(RequestAbortedError):
    """An operator has revoked the pinned version."""

    default_code: str = ErrorCode.VERSION_REVOKED
