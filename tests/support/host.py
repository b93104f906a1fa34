"""A real `Host` that tests fill directly, without origins, and a sink that records its calls."""

import asyncio
import contextlib
import random
import time
import uuid
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path

from tests.support.cluster import wait_until_async
from weightcast.agent.host import Host
from weightcast.engines.interface import Engine
from weightcast.format.manifest import MIN_CHUNK_SIZE, FileSpec, Manifest
from weightcast.format.safetensors import encode_header
from weightcast.format.version_data import VersionData, hash_all_chunks
from weightcast.log.entry import ClusterSettings, LogEntry
from weightcast.system.runtime import get_boot_seconds
from weightcast.worker.executor import Executor


def encode_safetensors(tensors: Mapping[str, bytes]) -> bytes:
    header = encode_header((name, "U8", (len(content),)) for name, content in tensors.items())
    return header + b"".join(tensors.values())


def create_files(seed: int, size: int = 300_000) -> dict[str, bytes]:
    return {"model.safetensors": encode_safetensors({"w": random.Random(seed).randbytes(size)})}


def create_manifest(files: Mapping[str, bytes]) -> Manifest:
    specs = tuple(FileSpec(name, len(files[name])) for name in sorted(files))
    return Manifest(uuid.uuid4().hex, specs, MIN_CHUNK_SIZE)


async def ignore_release(data: VersionData) -> None:
    pass


@contextlib.asynccontextmanager
async def open_host(
    directory: Path, max_resident_versions: int = 3, max_pin_seconds: float = 900.0
) -> AsyncIterator[Host]:
    """Open a host, as an agent does, with every intact stored version adopted."""
    host = Host(directory, max_resident_versions, ignore_release)
    try:
        for entry, _ in await host.open():
            host.adopt_version(entry)
        host.set_settings(ClusterSettings("cluster", 60.0, max_pin_seconds))
        yield host
    finally:
        await host.close()


def open_admission(host: Host) -> None:
    host.set_admission(get_boot_seconds() + 3600, "lease_expired")


async def commit_version(
    host: Host, version: int, files: Mapping[str, bytes] | None = None
) -> LogEntry:
    """Put `files`, by default `create_files(version)`, in a free slot."""
    files = files or create_files(version)
    data = await host.acquire_slot(create_manifest(files))
    assert data is not None, f"no free slot for {version=}"
    for index, spec in enumerate(data.manifest.files):
        data.files[index].get_range(0, spec.size)[:] = files[spec.name]
    hash_all_chunks(data)
    entry = LogEntry(version, data.compute_digest(), data.update_id, "", 1, "", {"step": version})
    host.commit(data, entry)
    return entry


async def install_version(
    host: Host, version: int, files: Mapping[str, bytes] | None = None
) -> LogEntry:
    """Commit and activate a version, and open admission."""
    entry = await commit_version(host, version, files)
    host.activate(version)
    open_admission(host)
    return entry


@contextlib.asynccontextmanager
async def run_executor(directory: Path, engine: Engine, **options) -> AsyncIterator[Executor]:
    executor = Executor(directory, engine, "127.0.0.1:1", **options)
    task = asyncio.create_task(executor.run())
    try:
        await asyncio.sleep(0)
        yield executor
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task


async def wait_for_serving_version(executor: Executor, version: int) -> None:
    await wait_until_async(
        lambda: executor.get_refusal() is None and executor.get_state().serving_version == version
    )


class RecordingSink:
    def __init__(self) -> None:
        self.token_ids: list[int] = []
        self.text = ""
        self.logprobs: list[float] = []
        self.token_seconds: list[float] = []
        self.outcome: str | None = None  # The finish reason or the error code.
        self.message = ""
        self.end_seconds = 0.0
        self.top_logprobs = []
        self.prompt_details = None
        self.tool_call_format = ""

    def set_prompt_details(self, details) -> None:
        assert not self.token_ids, "prompt details after a token"
        self.prompt_details = details

    def set_tool_call_format(self, call_format: str) -> None:
        self.tool_call_format = call_format

    def add_tokens(
        self, token_ids: Sequence[int], text: str, logprobs: Sequence[float] | None, top_logprobs=()
    ) -> None:
        assert self.outcome is None, "tokens after the end"
        self.token_ids += token_ids
        self.text += text
        self.logprobs += logprobs or ()
        self.top_logprobs += top_logprobs
        self.token_seconds.append(time.monotonic())

    def finish(self, finish_reason: str, prompt_token_count: int, routed_experts=b"") -> None:
        self.routed_experts = routed_experts
        self.abort(finish_reason, "")

    def abort(self, code: str, message: str) -> None:
        assert self.outcome is None, "a second end"
        self.outcome, self.message, self.end_seconds = code, message, time.monotonic()

    async def wait_for_outcome(self) -> str | None:
        await wait_until_async(lambda: self.outcome)
        return self.outcome
