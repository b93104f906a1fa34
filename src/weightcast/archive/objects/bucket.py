"""The objects under an archive URL. No other module calls the storage library."""

import contextlib
import itertools
import logging
import os
import re
import secrets
import shutil
import time
from bisect import bisect_right
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import UTC, datetime, timedelta
from functools import cache, cached_property, partial
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar, cast
from urllib.parse import unquote, urlsplit

from weightcast.errors import (
    ChecksumMismatchError,
    ConfigurationError,
    InsufficientSpaceError,
    StorageUnavailableError,
    WeightcastError,
)
from weightcast.system.directories import sync_directory
from weightcast.system.randomness import private_random
from weightcast.system.redaction import redact_url, redact_urls

if TYPE_CHECKING:
    from obstore import ObjectMeta
    from obstore.store import ClientConfig, ObjectStore

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

URL_FORMS = "s3://BUCKET/PREFIX, gs://BUCKET/PREFIX, az://CONTAINER/PREFIX or file:///DIRECTORY"
ROOT_PREFIX = "weightcast-archive/"  # Nothing outside it is listed, read, written or removed.
REGISTRATION_PREFIX = "clusters"  # Every archive has a few small objects here.
DEFAULT_REQUEST_TIMEOUT_SECONDS = 20.0
MAX_TIMEOUT_MULTIPLE = 64  # For a transfer that makes progress, and so for a slow write.
MIN_SLOW_WRITE_BYTES = 256 * 1024  # A smaller write always has the bucket's `timeout_seconds`.
WRITE_HISTORY_COUNT = 32
LIBRARY_RETRY_COUNT = 10
LIBRARY_RETRY_SECONDS = 5.0  # The library retries throttling, server errors and lost connections.
PAGE_OBJECT_COUNT = 1000
WRITE_TIME_RESOLUTION_SECONDS = 1.0  # Of S3 and Azure.
MIN_RETRY_DELAY_SECONDS = 0.2
MAX_RETRY_DELAY_SECONDS = 5.0
# S3 refuses a conditional write while another one of the same object is in progress.
CONFLICT_DELAYS_SECONDS = (0.02, 0.05, 0.1, 0.2, 0.4, 0.8)
# The library gives these no class of their own in a listing, or on a directory.
_PERMANENT_CAUSE = re.compile(
    r"status code: (301|401|403|404|405|501)|Received redirect|Permission denied|Read-only file"
    r"|Not a directory|ExpiredToken|InvalidToken|InvalidAccessKeyId|AuthorizationHeaderMalformed"
)
# S3 repeats a refused request's session token and key ID, and `/health` shows errors to anyone.
_CREDENTIAL_ELEMENT = re.compile(
    r"<(Token-\d+|AWSAccessKeyId|CanonicalRequest\w*|StringToSign\w*|SignatureProvided)>"
    r".*?(</\1>|$)"
)
_VARIABLE_PREFIXES = {"s3": "AWS_", "gs": "GOOGLE_", "az": "AZURE_"}
# The library's options for its HTTP client, except `timeout`.
_CLIENT_OPTION = re.compile(
    r"allow_(http|invalid_certificates)|disable_system_certificates|(connect|read)_timeout"
    r"|default_content_type|http[12]_only|http2_keep_alive_(interval|timeout|while_idle)"
    r"|http2_max_frame_size|pool_(idle_timeout|max_idle_per_host)"
    r"|proxy_(url|ca_certificate|excludes)|randomize_addresses|user_agent"
)
_SPACE_CAUSE = re.compile(r"status code: 507|No space left|quota exceeded|<Code>QuotaExceeded")
_COLD_CAUSE = re.compile(r"InvalidObjectState|BlobArchived")  # One object's storage class.
# A storage with checksums of its own answers a read of changed bytes with one of these.
_DAMAGE_CAUSE = re.compile(
    r"status code: 500|SlowDownRead|response body error|Input/output error|Bad message"
    rf"|Structure needs cleaning|{_COLD_CAUSE.pattern}"
)
# A missing bucket and a proxy without a route also answer 404, but without these error codes.
_MISSING_OBJECT_CAUSE = re.compile(r"NoSuchKey|BlobNotFound")
_TEMPORARY_NAME = re.compile(r".*#[0-9]+")
_RANGE_CAUSE = re.compile(r"status code: 416|Requested range was invalid")


def validate_archive_url(url: str) -> None:
    if any(character in url for character in "?#") or re.match(r"\w+://[^/]*@", url):
        raise ConfigurationError(
            "archive_url has a user, a query or a fragment. Every host can read the URL, so "
            "pass credentials and endpoints in the provider's environment variables"
        )
    if not (re.fullmatch(r"(s3|gs|az)://[\w.-]+(/.*)?|file:///.+", url) and url.isprintable()):
        raise ConfigurationError(f"archive_url={redact_url(url)!r:.200} is not {URL_FORMS}")


def retry_until(operation: Callable[[], ResultT], is_expired: Callable[[], bool]) -> ResultT:
    """Repeat `operation` through an outage of the storage. Blocks."""
    delay_seconds = MIN_RETRY_DELAY_SECONDS
    while True:
        try:
            return operation()
        except StorageUnavailableError as error:
            if is_expired():
                raise
            logger.warning("retrying a storage request: error=%r", str(error))
        time.sleep(delay_seconds * private_random.uniform(0.5, 1.0))
        delay_seconds = min(2 * delay_seconds, MAX_RETRY_DELAY_SECONDS)


def _read_client_options(url: str) -> dict[str, str]:
    """The library discards these variables of the provider if it is given any client option."""
    prefix = _VARIABLE_PREFIXES[urlsplit(url).scheme]
    return {
        option: value
        for name, value in os.environ.items()
        if value and name.startswith(prefix)
        if _CLIENT_OPTION.fullmatch(option := name.removeprefix(prefix).lower())
    }


def _redact_credentials(text: str) -> str:
    """The library quotes its request's URL, and a malformed endpoint or proxy as it was set."""
    for name, value in os.environ.items():
        if "@" in value and name.startswith(tuple(_VARIABLE_PREFIXES.values())):
            text = text.replace(value.rstrip("/"), redact_url(value.rstrip("/")))
    return _CREDENTIAL_ELEMENT.sub("", " ".join(redact_urls(text).split()))


def _inherit_owner(root: Path, names: Sequence[str]) -> None:
    """Give the owner of `root` to the nested directories `names`. Follows no symbolic link."""
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, descriptor := os.open(root, os.O_DIRECTORY))
        owner = os.fstat(descriptor)
        for name in names if owner.st_uid != os.geteuid() else ():
            descriptor = os.open(name, os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=descriptor)
            stack.callback(os.close, descriptor)
            if os.fstat(descriptor).st_uid != owner.st_uid:
                os.fchown(descriptor, owner.st_uid, owner.st_gid)


@contextlib.contextmanager
def _suppress_missing_object() -> Iterator[None]:
    try:
        yield
    except FileNotFoundError as error:
        if "status code: 404" in str(error) and not _MISSING_OBJECT_CAUSE.search(str(error)):
            raise


def _scan_directory(path: Path) -> list[os.DirEntry[str]]:
    with contextlib.suppress(FileNotFoundError, NotADirectoryError), os.scandir(path) as entries:
        return list(entries)
    return []


def _list_files(directory: Path, prefix: str, offset: str) -> Iterator["ObjectMeta"]:
    """Yield the files under `prefix` with a path above `offset`, or raise OSError.

    The library's listing omits a file whose `stat` fails.
    """
    for entry in _scan_directory(directory / prefix):
        path = f"{prefix}/{entry.name}"
        with contextlib.suppress(FileNotFoundError):  # It was removed after the scan.
            if entry.is_dir():
                yield from _list_files(directory, path, offset)
            elif path > offset and not _TEMPORARY_NAME.fullmatch(entry.name):
                status = entry.stat()
                yield {
                    "path": path,
                    "size": status.st_size,
                    "last_modified": datetime.fromtimestamp(status.st_mtime, UTC),
                    "e_tag": None,
                    "version": None,
                }


@cache
def _get_first_process_id() -> int:
    """A forked child inherits the result."""
    return os.getpid()


class Bucket:
    """Every method blocks, and is thread-safe. A write is atomic, and durable when it returns.

    Credentials and endpoints come from the provider's environment variables. A request that may
    succeed later raises StorageUnavailableError, and a refused one ConfigurationError. An object
    that cannot be read while others can raises ChecksumMismatchError.

    `timeout_seconds` limits the wait for a response, and for each further part of its body.
    """

    def __init__(self, url: str, timeout_seconds: float = DEFAULT_REQUEST_TIMEOUT_SECONDS) -> None:
        """Does no I/O."""
        validate_archive_url(url)
        self.url = url
        self.timeout_seconds = timeout_seconds
        self._directory = Path(unquote(urlsplit(url).path)) if url.startswith("file:") else None
        self._slow_write_stores: dict[int, ObjectStore] = {}  # By the multiple of the timeout.
        # The multiples that the latest writes required, by the bit length of their size.
        self._write_multiples: defaultdict[int, deque[int]] = defaultdict(
            partial(deque, maxlen=WRITE_HISTORY_COUNT)
        )

    @property
    def is_directory(self) -> bool:
        return self._directory is not None

    @property
    def _store(self) -> "ObjectStore":
        """The library's runtime does not survive a fork: a child hangs, or corrupts its parent."""
        if (process_id := _get_first_process_id()) != os.getpid():
            raise ConfigurationError(
                f"cannot use the archive {self.url} in a process that was forked after "
                f"{process_id=} had used an archive: start it with multiprocessing's 'spawn' method"
            )
        return self._opened_store

    @cached_property
    def _opened_store(self) -> "ObjectStore":
        return self._open_store(self.timeout_seconds)

    def _open_store(self, timeout_seconds: float) -> "ObjectStore":
        from obstore.store import LocalStore, from_url

        with self._convert_errors("open"):
            if self._directory is not None:
                # The library resolves the path with the GIL held, so a stall must block here first.
                os.statvfs(self._directory.resolve())
                return LocalStore(self._directory)
            options = {
                "allow_http": True,  # Only an endpoint that the user has set can be http://.
                "read_timeout": timedelta(seconds=timeout_seconds),
                **_read_client_options(self.url),
                "timeout": timedelta(seconds=MAX_TIMEOUT_MULTIPLE * self.timeout_seconds),
            }
            return from_url(
                self.url,
                client_options=cast("ClientConfig", options),
                retry_config={
                    "backoff": {"max_backoff": timedelta(seconds=1)},
                    "max_retries": LIBRARY_RETRY_COUNT,
                    "retry_timeout": timedelta(seconds=LIBRARY_RETRY_SECONDS),
                },
            )

    def create_directory(self) -> None:
        """Only this user can read a new archive. A bucket must exist already."""
        if self._directory is not None:
            with self._convert_errors("open"):
                (self._directory / ROOT_PREFIX).mkdir(0o700, parents=True, exist_ok=True)
                sync_directory(self._directory.parent)

    def is_missing_directory(self) -> bool:
        return self._directory is not None and not os.path.isdir(self._directory / ROOT_PREFIX)

    def measure_disk(self) -> tuple[int, int, int] | None:
        """Return the total, used and free bytes of a directory's file system; None for a bucket."""
        with self._convert_errors("measure"):
            return None if self._directory is None else shutil.disk_usage(self._directory)

    def write_object(self, name: str, parts: Sequence[bytes | memoryview]) -> None:
        """One request: a failed multipart upload would leave parts that no listing shows."""
        with self._convert_errors(f"write {name} to"):
            if self._directory is None:
                with self._select_write_store(sum(map(len, parts))) as store:
                    store.put(ROOT_PREFIX + name, iter(parts), use_multipart=False)
            else:
                self._write_file(self._directory, name, parts, os.replace)

    def create_object(self, name: str, content: bytes) -> bytes:
        """Write the object unless it exists, and return the content that it has afterward."""
        from obstore.exceptions import AlreadyExistsError

        for delay_seconds in (*CONFLICT_DELAYS_SECONDS, 0.0):
            with (
                self._convert_errors(f"write {name} to"),
                contextlib.suppress(AlreadyExistsError, FileExistsError),
            ):
                if self._directory is None:
                    with self._select_write_store(len(content)) as store:
                        store.put(ROOT_PREFIX + name, content, mode="create")
                else:
                    self._write_file(self._directory, name, [content], os.link)
                return content
            if (existing := self.read_object(name)) is not None:
                self.sync_object(name)
                return existing
            time.sleep(delay_seconds)  # The other write may yet fail.
        raise StorageUnavailableError(
            f"another process is writing {name} in the archive {self.url}"
        )

    @contextlib.contextmanager
    def _select_write_store(self, size: int) -> Iterator["ObjectStore"]:
        """Yield one whose timeout is twice the duration of any recent write of a similar size.

        The library does not report an upload's progress. So a write that times out counts as slow,
        and doubles the timeout of its retry, only if the storage then answers another request.
        """
        from obstore.exceptions import BaseError

        store = self._store
        if size < MIN_SLOW_WRITE_BYTES:
            yield store
            return
        multiples = self._write_multiples[size.bit_length()]
        if (multiple := max(multiples.copy(), default=1)) > 1:
            store = self._slow_write_stores.get(multiple) or self._slow_write_stores.setdefault(
                multiple, self._open_store(multiple * self.timeout_seconds)
            )
        start_seconds = time.monotonic()
        try:
            yield store
        except BaseError:
            if time.monotonic() - start_seconds >= multiple * self.timeout_seconds:
                with contextlib.suppress(WeightcastError):
                    self.list_objects(REGISTRATION_PREFIX)
                    multiples.append(min(2 * multiple, MAX_TIMEOUT_MULTIPLE))
            raise
        duration_multiple = int(2 * (time.monotonic() - start_seconds) / self.timeout_seconds)
        multiples.append(min(1 << duration_multiple.bit_length(), MAX_TIMEOUT_MULTIPLE))

    def sync_object(self, name: str) -> None:
        """Make an object durable whose writer has not returned yet."""
        if self._directory is not None:
            with self._convert_errors(f"write {name} to"):
                path = self._directory / ROOT_PREFIX / name
                for directory in path.parents[: name.count("/") + 2]:
                    sync_directory(directory)

    def read_object(self, name: str) -> bytes | None:
        """Return None if the object does not exist."""
        return self._detect_unreadable_object(partial(self._read_object, name))

    def _read_object(self, name: str) -> bytes | None:
        with self._convert_errors(f"read {name} from"), _suppress_missing_object():
            return bytes(self._store.get(ROOT_PREFIX + name).bytes())
        return None

    def read_range(self, name: str, offset: int, length: int) -> memoryview:
        """The result is shorter than `length` if the object is truncated or does not exist."""
        return self._detect_unreadable_object(partial(self._read_range, name, offset, length))

    def _read_range(self, name: str, offset: int, length: int) -> memoryview:
        try:
            with self._convert_errors(f"read {name} from"), _suppress_missing_object():
                if length:
                    content = self._store.get_range(ROOT_PREFIX + name, start=offset, length=length)
                    return memoryview(content)
        except StorageUnavailableError as error:
            if not _RANGE_CAUSE.search(str(error)):
                raise
        return memoryview(b"")

    def _detect_unreadable_object(self, read: Callable[[], ResultT]) -> ResultT:
        """It must fail twice, not by a timeout, and another read must succeed after each time."""
        for _ in range(2):
            start_seconds = time.monotonic()
            try:
                return read()
            except StorageUnavailableError as error:
                is_timeout = time.monotonic() - start_seconds >= self.timeout_seconds
                if is_timeout or not _DAMAGE_CAUSE.search(cause := str(error)):
                    raise
                if not (names := self.list_objects(REGISTRATION_PREFIX)):
                    raise
                self._read_object(f"{REGISTRATION_PREFIX}/{min(names)}")
        raise ChecksumMismatchError(f"{cause}; other objects are readable")

    def list_objects(self, prefix: str, after_name: str = "") -> dict[str, int]:
        """Return the size of each object under `prefix`, by the rest of its name.

        It skips the names up to `after_name`.
        """
        return {name: item["size"] for name, item in self._list_items(prefix, after_name)}

    def list_write_times(self, prefix: str) -> dict[str, int]:
        """Return when the storage wrote each object, in milliseconds, by the rest of its name.

        That tells a write from its late duplicate. A directory has no duplicates, and gives 0.
        """
        return {
            name: 0 if self.is_directory else round(1000 * item["last_modified"].timestamp())
            for name, item in self._list_items(prefix)
        }

    def _list_items(self, prefix: str, after_name: str = "") -> Iterator[tuple[str, "ObjectMeta"]]:
        name_offset = len(ROOT_PREFIX + prefix) + 1
        for page in self._list_pages(prefix, after_name):
            yield from ((item["path"][name_offset:], item) for item in page)

    def _list_pages(self, prefix: str, after_name: str) -> Iterator[Sequence["ObjectMeta"]]:
        offset = f"{ROOT_PREFIX}{prefix}/{after_name}" if after_name else None
        with self._convert_errors("list"):
            store = self._store  # It raises ConfigurationError if a directory does not exist.
            if self._directory is None:
                yield from store.list(
                    ROOT_PREFIX + prefix, offset=offset, chunk_size=PAGE_OBJECT_COUNT
                )
            else:
                files = _list_files(self._directory, ROOT_PREFIX + prefix, offset or "")
                while page := list(itertools.islice(files, PAGE_OBJECT_COUNT)):
                    yield page

    def list_prefixes(self, prefix: str) -> list[str]:
        """Return the next name component of the objects under `prefix`. Some may be empty."""
        with self._convert_errors("list"):
            store = self._store
            if self._directory is not None:
                entries = _scan_directory(self._directory / ROOT_PREFIX / prefix)
                return sorted(entry.name for entry in entries if entry.is_dir())
            paths = store.list_with_delimiter(ROOT_PREFIX + prefix)["common_prefixes"]
        return [path.rpartition("/")[2] for path in paths]

    def select_nonempty_prefixes(self, prefix: str, names: Iterable[str]) -> set[str]:
        """Return those of `names` under `prefix` that have an object.

        Each request reads the page that begins at the first undecided name, so a sequence of
        empty ones costs one request. Every name counts in a directory, where it can be removed.
        """
        if self._directory is not None:
            return set(names)
        remaining_names, nonempty_names = sorted(f"{name}/" for name in names), set()
        name_offset = len(ROOT_PREFIX + prefix) + 1
        while remaining_names:
            page = next(self._list_pages(prefix, remaining_names[0].removesuffix("/")), ())
            listed_names = [item["path"][name_offset:] for item in page]
            components = {name.partition("/")[0] for name in listed_names}
            nonempty_names |= components.intersection(name[:-1] for name in remaining_names)
            if len(page) < PAGE_OBJECT_COUNT:
                break
            if not (decided_count := bisect_right(remaining_names, max(listed_names))):
                nonempty_names.add(remaining_names[0][:-1])  # Foreign objects fill the page.
            del remaining_names[: decided_count or 1]
        return nonempty_names

    def remove_objects(self, prefix: str, names: Sequence[str]) -> None:
        """Remove those of `names` under `prefix` that exist."""
        paths = [f"{ROOT_PREFIX}{prefix}/{name}" for name in names]
        with self._convert_errors("remove objects from"):
            try:
                self._store.delete(paths)
            except FileNotFoundError:  # Another origin removed one, which ended the batch.
                for path in paths:
                    with _suppress_missing_object():
                        self._store.delete(path)

    def remove_directory(self, prefix: str, name_pattern: re.Pattern[str]) -> None:
        """Remove the temporary files (`NAME#1`) of killed writers, and the directory if empty."""
        if self._directory is not None:
            with contextlib.suppress(OSError):
                for path in (directory := self._directory / ROOT_PREFIX / prefix).glob("*#*"):
                    name, _, suffix = path.name.partition("#")
                    if name_pattern.fullmatch(name) and suffix.isdecimal():
                        path.unlink()
                directory.rmdir()

    def _write_file(
        self,
        directory: Path,
        name: str,
        parts: Sequence[bytes | memoryview],
        assign_name: Callable[[Path, Path], None],
    ) -> None:
        """The library gives a file its name before any fsync. No listing has `NAME#DIGITS`."""
        _ = self._store  # It raises ConfigurationError if `directory` has no archive.
        path = directory / ROOT_PREFIX / name
        for parent in reversed(path.parents[: name.count("/")]):  # Never the root.
            parent.mkdir(exist_ok=True)
        if os.geteuid() == 0:  # Otherwise origins of another user could not remove the object.
            with contextlib.suppress(OSError):  # The file system may refuse `chown`.
                _inherit_owner(directory / ROOT_PREFIX, name.split("/")[:-1])
        temporary_path = path.with_name(f"{path.name}#{secrets.randbits(64)}")
        try:
            with temporary_path.open("xb") as file:
                file.writelines(parts)
                file.flush()
                os.fsync(file.fileno())
            assign_name(temporary_path, path)
        finally:
            temporary_path.unlink(missing_ok=True)
        self.sync_object(name)

    @contextlib.contextmanager
    def _convert_errors(self, action: str) -> Iterator[None]:
        from obstore.exceptions import BaseError

        try:
            yield
            if self._directory is not None:  # After an unmount, every object seems to be missing.
                (self._directory / ROOT_PREFIX).stat()
        except (BaseError, OSError, ValueError, NotImplementedError) as error:
            cause = _redact_credentials(str(error).partition("Debug source:")[0])
            error_type: type[WeightcastError] = StorageUnavailableError
            if _SPACE_CAUSE.search(cause):
                error_type = InsufficientSpaceError
            elif action == "open" or (
                _PERMANENT_CAUSE.search(cause) and not _COLD_CAUSE.search(cause)
            ):
                error_type = ConfigurationError
                cause += "; check the URL, and this process's credentials and endpoint"
            # A traceback would show the library's error with its credentials.
            raise error_type(f"cannot {action} the archive {self.url}: {cause}") from None
        except BaseException as error:
            if type(error).__name__ != "PanicException":  # No module exports this class.
                raise
            raise ConfigurationError(
                f"cannot {action} the archive {self.url}: the library cannot form a request. Check "
                "that this process's credentials and region have no line break or other control "
                "character, and that its endpoint is an http:// or https:// URL"
            ) from None
