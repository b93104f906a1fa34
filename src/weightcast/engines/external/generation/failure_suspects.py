"""Keeps a request that ends its server from being resumed on one server after another.

A server does not say which request ended it. Each request that it has received and not yet answered
with a token is a suspect; the others resume without a limit.
"""

import asyncio
import contextlib
from collections.abc import Iterator

from weightcast.engines.interface import GenerationRequest, GenerationSink
from weightcast.errors import ErrorCode


class FailureSuspects:
    def __init__(self) -> None:
        self._requests: dict[GenerationSink, GenerationRequest] = {}
        self._passed_check = asyncio.Event()  # Set when a check that has yet to begin passes.

    def __bool__(self) -> bool:
        return bool(self._requests)

    @property
    def group_count(self) -> int:
        """The samples of a group have the same prompt, so they count once."""
        return len({request.group_id or sink for sink, request in self._requests.items()})

    def add_request(self, sink: GenerationSink, request: GenerationRequest) -> None:
        self._requests[sink] = request

    def remove_request(self, sink: GenerationSink) -> None:
        self._requests.pop(sink, None)

    async def wait_for_check(self, sink: GenerationSink) -> None:
        """Return once the server has outlived the failed request of `sink`, if it is a suspect."""
        if sink in self._requests:
            await self._passed_check.wait()

    @contextlib.contextmanager
    def run_check(self) -> Iterator[None]:
        """Enclose a check that raises if the server has failed."""
        passed_check, self._passed_check = self._passed_check, asyncio.Event()
        yield
        passed_check.set()

    def abort_requests(self, cause: str, has_crashed: bool) -> None:
        """Without evidence of a crash, the server may have been killed: a gateway retries once."""
        code = ErrorCode.GENERATION_FAILED if has_crashed else ErrorCode.SERVER_LOST
        event = "crashed" if has_crashed else "was lost"
        message = f"this request may be the cause: before its next token, the server {event}"
        for sink, request in list(self._requests.items()):
            if has_crashed or request.can_hand_off:  # The others end with `worker_lost`.
                sink.abort(code, f"{message}: {cause}")
