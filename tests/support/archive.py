"""Publishes to real origins, and inspects and damages their packs."""

import asyncio
import json
import os
import re
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import safetensors.numpy

import weightcast
from tests.support.cluster import wait_until
from tests.support.operations import send_request
from tests.support.weights import perturb_words, read_payload_bytes
from weightcast.archive import messages
from weightcast.archive.fetch import fetch_version
from weightcast.archive.pack import PackFile
from weightcast.config import MIB
from weightcast.devtools.cluster.local import WEIGHTCAST_COMMAND, LocalCluster
from weightcast.devtools.cluster.process import ServerProcess
from weightcast.errors import (
    ChecksumMismatchError,
    VersionUnavailableError,
)
from weightcast.format.digest import hash_chunk
from weightcast.format.manifest import ChunkLayout
from weightcast.log.client import LogClient
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

ELEMENT_COUNT = MIB  # 2 MiB of weights.
Weights = dict[str, np.ndarray]


def create_record(version: int, token_ids: list[int], max_tokens: int = 16) -> str:
    response = {
        "weight_version": version,
        "engine_parameters": {"engine": "standin", "step_read_bytes": 65536},
        "choices": [{"token_ids": token_ids, "finish_reason": "length"}],
    }
    request = {"prompt": "", "max_tokens": max_tokens}
    return json.dumps({"request": request, "response": response}) + "\n"


class Archive:
    """Origins alone, with a publisher and the weights of every version that it published."""

    def __init__(self, cluster: LocalCluster, publisher: weightcast.Publisher, directory: Path):
        self.cluster = cluster
        self.origins = cluster.origins
        self.publisher = publisher
        self.directory = directory
        self.weights: dict[int, Weights] = {}

    def publish(self, weights: Weights, **options: Any) -> weightcast.PublishedVersion:
        published = self.publisher.publish(weights, timeout_seconds=90, **options)
        self.weights[published.version] = weights
        return published

    def publish_dense(self, count: int = 1) -> None:
        for _ in range(count):
            generator = np.random.default_rng(len(self.weights))
            self.publish({"w": generator.integers(0, 1 << 16, ELEMENT_COUNT, np.uint16)})

    def publish_sparse(self, count: int = 1) -> None:
        for _ in range(count):
            version = len(self.weights)
            previous = self.weights[version]
            self.publish({name: perturb_words(previous[name], 0.01, version) for name in previous})

    def fetch(self, version: int) -> Path:
        directory = self.directory / "fetched"
        asyncio.run(fetch_version(self.cluster.config, version, directory, overwrite=True))
        return directory

    def assert_fetchable(self, *versions: int) -> None:
        for version in versions or self.weights:
            actual = safetensors.numpy.load_file(self.fetch(version) / "model.safetensors")
            np.testing.assert_equal(actual, self.weights[version])

    def call_origin(self, origin: ServerProcess, message: Any, reply_type: type) -> Any:
        async def call() -> Any:
            async with OriginConnections(self.cluster.config, Role.FLEET) as origins:
                connection = origins[self.origins.index(origin)]
                return await connection.call(message, reply_type, timeout_seconds=60)

        return asyncio.run(call())

    def read_state(self, origin: ServerProcess) -> messages.ArchiveState:
        return self.call_origin(origin, messages.ReadArchiveState(), messages.ArchiveState)

    def read_update_id(self, version: int) -> str:
        async def read() -> str:
            async with OriginConnections(self.cluster.config, Role.FLEET) as origins:
                return (await LogClient(origins).read_entry(version, timeout_seconds=60)).update_id

        return asyncio.run(read())

    def read_chain_length(self, origin: ServerProcess, version: int) -> int:
        request = messages.ReadChain(self.read_update_id(version))
        return len(self.call_origin(origin, request, messages.PackChain).packs)

    def get_pack_path(self, origin: ServerProcess, version: int) -> Path:
        return origin.data_directory / "archive" / f"{self.read_update_id(version)}.pack"

    def wait_for_packs(self, *versions: int) -> None:
        versions = versions or tuple(self.weights)
        packs = [(o, self.get_pack_path(o, item)) for o in self.origins for item in versions]
        wait_until(lambda: all(path.exists() for _, path in packs))
        wait_until(lambda: not any(self._is_being_sealed(*pack) for pack in packs))

    def _is_being_sealed(self, origin: ServerProcess, path: Path) -> bool:
        """A pack has its name before its directory is synced, and enters the catalog after that."""
        try:
            self.call_origin(origin, messages.ReadChain(path.stem), messages.PackChain)
        except (ChecksumMismatchError, VersionUnavailableError) as error:
            return f"update_id={path.stem} is not in the archive" in str(error) and path.exists()
        return False

    def corrupt_chunk(
        self, origin: ServerProcess, version: int, index: int, part="payload"
    ) -> None:
        """Flip a bit in the payload, the record or the row's checksum of a chunk."""
        path = self.get_pack_path(origin, version)
        with PackFile(path) as file:
            chunk_count = ChunkLayout(file.read_summary().manifest).chunk_count
            header, payload = file.open_payload(index, chunk_count)
        os.close(payload.descriptor)
        content = bytearray(path.read_bytes())
        marker = header.digest if part == "record" else header.row.checksum
        offset = (
            payload.offset + payload.length // 2 if part == "payload" else content.index(marker)
        )
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(bytes([content[offset] ^ 1]))

    def is_pack_intact(self, origin: ServerProcess, version: int) -> bool:
        with suppress(ChecksumMismatchError), PackFile(self.get_pack_path(origin, version)) as file:
            file.read_table()
            count = ChunkLayout(file.read_summary().manifest).chunk_count
            return all(
                hash_chunk(read_payload_bytes(payload)) == header.digest
                for header, payload in (file.open_payload(index, count) for index in range(count))
            )
        return False

    def add_host(self, *arguments: str) -> ServerProcess:
        return self.cluster.add_agent(*arguments, worker_count=0)

    def wait_for_hosts(self, version: int) -> None:
        for agent in self.cluster.agents:
            wait_until(
                lambda agent=agent: (
                    send_request(self.cluster, agent, "/health")
                    == (200, f"ok current_version={version}\n")
                ),
                timeout_seconds=120,
            )

    def wait_for_origins(self) -> None:
        for origin in self.origins:
            wait_until(lambda origin=origin: self.cluster.is_healthy(origin))

    def restart_with_delay(
        self, origin: ServerProcess, function: str, delay_seconds: float
    ) -> None:
        self.restart_with_statement(origin, function, f"time.sleep({delay_seconds})")

    def restart_with_stall(self, origin: ServerProcess, function: str) -> Path:
        """Calls of `os.<function>` block while the returned path exists."""
        path = self.directory / "stall"
        statement = f"while os.path.exists({str(path)!r}): time.sleep(0.05)"
        self.restart_with_statement(origin, function, statement)
        return path

    def restart_with_statement(self, origin: ServerProcess, function: str, statement: str) -> None:
        """Run `statement` before each call of `os.<function>`."""
        program = (
            "import os, time\n"
            f"def wrapper(*arguments, function=os.{function}):\n"
            f"    {statement}\n"
            "    return function(*arguments)\n"
            f"os.{function} = wrapper\n"
        )
        self.restart_with_program(origin, program)

    def restart_with_program(self, origin: ServerProcess, program: str) -> None:
        """Run `program` in the origin's process before the origin starts."""
        program += "from weightcast.cli.main import main; main()"
        origin.command[: len(WEIGHTCAST_COMMAND)] = [sys.executable, "-c", program]
        origin.restart()
        self.wait_for_origins()


def read_process_field(process: ServerProcess, file_name: str, field: str) -> int:
    text = Path(f"/proc/{process.pid}/{file_name}").read_text()
    return int(re.search(rf"^{field}:\s*(\d+)", text, re.MULTILINE)[1])
