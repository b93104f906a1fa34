"""Calls from the driver to its child processes: one JSON line in, one JSON line out.

The learner and the load generators are separate processes, so that they never hold the GIL of
the process that takes the timestamps. All of them share this machine's monotonic clock.
"""

import asyncio
import os
import subprocess
import sys
from collections.abc import Awaitable, Callable, Mapping
from typing import Any, TypeVar

import msgspec
import uvloop

from weightcast.devtools.cluster.network import NetworkHost
from weightcast.errors import OperationTimeoutError, WeightcastError
from weightcast.system.runtime import raise_descriptor_limit

ReplyT = TypeVar("ReplyT")


class Reply(msgspec.Struct, frozen=True):
    result: Any = None
    error: str | None = None


class ChildProcess:
    """Runs a module that calls `serve_calls`. It ends with `process_group`."""

    def __init__(
        self, module: str, host: NetworkHost, environment: Mapping[str, str], process_group: int
    ) -> None:
        self._module = module
        self._process = subprocess.Popen(
            host.wrap_command([sys.executable, "-m", module]),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=environment,
            process_group=process_group,
        )
        self._lock = asyncio.Lock()

    async def call(
        self, message: msgspec.Struct, reply_type: type[ReplyT], timeout_seconds: float
    ) -> ReplyT:
        try:
            async with self._lock, asyncio.timeout(timeout_seconds):
                line = await asyncio.to_thread(self._exchange_lines, msgspec.json.encode(message))
        except TimeoutError:
            raise OperationTimeoutError(
                f"{self._module} did not answer {type(message).__name__} in {timeout_seconds=}"
            ) from None
        if not line:
            raise WeightcastError(f"{self._module} exited with status {self._process.wait()}")
        reply = msgspec.json.decode(line, type=Reply)
        if reply.error is not None:
            raise WeightcastError(reply.error)
        return msgspec.convert(reply.result, reply_type)

    def close(self) -> None:
        self._process.kill()
        self._process.wait()

    def _exchange_lines(self, line: bytes) -> bytes:
        assert self._process.stdin is not None and self._process.stdout is not None
        self._process.stdin.write(line + b"\n")
        self._process.stdin.flush()
        return self._process.stdout.readline()


def serve_calls(message_type: Any, handle_message: Callable[[Any], Awaitable[object]]) -> None:
    """Answer messages of the tagged union `message_type` until standard input ends."""

    async def answer_messages() -> None:
        while line := await asyncio.to_thread(sys.stdin.buffer.readline):
            try:
                reply = Reply(await handle_message(msgspec.json.decode(line, type=message_type)))
            except (WeightcastError, OSError, MemoryError) as error:
                reply = Reply(error=str(error))
            sys.stdout.buffer.write(msgspec.json.encode(reply) + b"\n")
            sys.stdout.buffer.flush()
        os._exit(0)  # The driver has exited, so nothing in flight has a reader.

    raise_descriptor_limit()
    uvloop.run(answer_messages())
