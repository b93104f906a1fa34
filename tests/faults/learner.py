"""A learner process: one `Publisher`, one JSON line in and one out per publish.

It is a separate process so that it can be killed, paused and partitioned like any other node.
"""

import itertools
import json
import os
import signal
import sys
from contextlib import AbstractContextManager, ExitStack
from functools import partial
from unittest import mock

import numpy as np

import weightcast
from tests.faults.reference import Content, WeightsBuilder


def install_crash_point(crash_step: int) -> None:
    """SIGKILL this process at step `crash_step`; sending a call and its reply are a step each."""
    from weightcast.transport.connection import Connection

    steps = itertools.count(1)
    original_call = Connection.call

    def count_step(description: str) -> None:
        if next(steps) == crash_step:
            print(f"crash_step={crash_step} {description}", file=sys.stderr, flush=True)
            os.kill(os.getpid(), signal.SIGKILL)

    async def call_with_crash_point(self, message, *arguments, **options):
        count_step(f"before {type(message).__name__}")
        reply = await original_call(self, message, *arguments, **options)
        count_step(f"after {type(message).__name__}")
        return reply

    Connection.call = call_with_crash_point


def pause_before_commit() -> AbstractContextManager:
    """SIGSTOP this process once the upload is durable, before any origin gets its log entry."""
    from weightcast.log.client import LogClient

    original_append = LogClient.append

    async def append_after_pause(self, **options):
        os.kill(os.getpid(), signal.SIGSTOP)
        return await original_append(self, **options)

    return mock.patch.object(LogClient, "append", append_after_pause)


def corrupt_deltas() -> AbstractContextManager:
    """Alternately flip a byte of a delta, and send the previous one, which has another base.

    The payload's own digest is computed later, so only the rebuilt content reveals either.
    """
    from weightcast.broadcast.upload import Upload
    from weightcast.format.encoding import Encoding

    original_add_chunk = Upload.add_chunk
    payloads: list[bytes] = []

    def add_corrupt_chunk(self, index, chunk) -> None:
        if chunk.encoding is Encoding.DELTA and chunk.payload:
            payloads.append(bytes(chunk.payload))
            payload = bytearray(payloads[-1] if len(payloads) % 2 else payloads[-2])
            if len(payloads) % 2:
                payload[index * 997 % len(payload)] ^= 0xFF
            if len(payload) <= len(chunk.payload) * 2:  # A short chunk cannot carry a long payload.
                chunk = chunk._replace(payload=bytes(payload))
        original_add_chunk(self, index, chunk)

    return mock.patch.object(Upload, "add_chunk", add_corrupt_chunk)


def publish_and_overwrite(
    publisher: weightcast.Publisher, tensors: dict[str, np.ndarray], **options
) -> weightcast.PublishedVersion:
    """Change every element as soon as `publish_async` returns, as the next optimizer step would."""

    def invert_tensors() -> None:
        for tensor in tensors.values():
            np.invert(tensor.view(np.uint16), out=tensor.view(np.uint16))

    future = publisher.publish_async(tensors, **options)
    invert_tensors()
    try:
        return future.result()
    finally:
        invert_tensors()  # The builder derives the next content from these tensors.


def run_learner(model_bytes: int) -> None:
    builder = WeightsBuilder(model_bytes)
    with weightcast.Publisher() as publisher:
        for line in sys.stdin:
            request = json.loads(line)
            tensors = builder.build_tensors(Content(*request["content"]))
            if request["crash_step"] is not None:
                install_crash_point(request["crash_step"])
            patches = ExitStack()
            if request["pauses_before_commit"]:
                patches.enter_context(pause_before_commit())
            if request["corrupts_deltas"]:
                patches.enter_context(corrupt_deltas())
            print("started", flush=True)
            sys.stdin.readline()  # The recorder answers once it has noted the start time.
            try:
                publish = partial(publish_and_overwrite, publisher)
                published = (publish if request["is_async"] else publisher.publish)(
                    tensors,
                    metadata={"request_id": request["request_id"], **request["metadata"]},
                    allow_schema_change=True,
                    request_id=request["request_id"],
                    timeout_seconds=request["timeout_seconds"],
                )
                reply = {"version": published.version, "digest": published.digest}
            except weightcast.WeightcastError as error:
                reply = {"error": type(error).__name__, "detail": str(error)}
            patches.close()
            print(json.dumps(reply), flush=True)


if __name__ == "__main__":
    run_learner(int(sys.argv[1]))
