"""A timeout for the reads of a directory archive, whose system calls have none."""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, wait
from functools import partial
from typing import TYPE_CHECKING

from weightcast.archive.objects.bucket import Bucket, ResultT
from weightcast.errors import StorageUnavailableError
from weightcast.system.threads import ThreadLimitError, start_daemon_thread

if TYPE_CHECKING:
    from obstore import ObjectMeta

WAIT_STEP_COUNT = 10  # A pause of the process, as after Ctrl-Z, consumes one step of the timeout.


def add_read_timeout(bucket: Bucket) -> Bucket:
    """Each read that times out leaves a daemon thread, so callers must bound their retries."""
    return _ReadTimeoutBucket(bucket.url, bucket.timeout_seconds) if bucket.is_directory else bucket


class _ReadTimeoutBucket(Bucket):
    def read_object(self, name: str) -> bytes | None:
        return self._run_with_timeout(partial(super().read_object, name))

    def read_range(self, name: str, offset: int, length: int) -> memoryview:
        return self._run_with_timeout(partial(super().read_range, name, offset, length))

    def list_prefixes(self, prefix: str) -> list[str]:
        return self._run_with_timeout(partial(super().list_prefixes, prefix))

    def _list_pages(self, prefix: str, after_name: str) -> Iterator[Sequence["ObjectMeta"]]:
        pages = super()._list_pages(prefix, after_name)
        while (page := self._run_with_timeout(lambda: next(pages, None))) is not None:
            yield page

    def _run_with_timeout(self, read: Callable[[], ResultT]) -> ResultT:
        """The interpreter joins a pool's threads at exit, so `read` must not block one of those."""
        result: Future[ResultT] = Future()

        def run_read() -> None:
            try:
                result.set_result(read())
            except Exception as error:
                result.set_exception(error)

        try:
            start_daemon_thread(run_read, "weightcast-directory-read")
        except ThreadLimitError:
            return read()
        for _ in range(WAIT_STEP_COUNT):
            if wait([result], self.timeout_seconds / WAIT_STEP_COUNT).done:
                return result.result()
        raise StorageUnavailableError(
            f"the file system of the archive {self.url} has not answered within "
            f"timeout_seconds={self.timeout_seconds:g}"
        )
