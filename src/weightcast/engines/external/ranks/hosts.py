"""Passes a request to a server's ranks through the worker on each rank's host.

A worker names its own copy of the version, and collects the reports of its own ranks. A member
replies only if its pin is still valid afterward, so the reports cover the pinned bytes.
"""

import asyncio
import contextlib
import shutil
import tempfile
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from weightcast.engines.expected_weights import ExpectedWeights
from weightcast.engines.external.client import ServerError
from weightcast.engines.rank_protocol import REPORT_PATTERN, RankReport, RankRequest
from weightcast.replica.group_pin import GroupPin
from weightcast.replica.member import PartitionModel
from weightcast.system.directories import select_temporary_directory
from weightcast.versions.pin import VersionPin

# Gets the payload `{"hosts": [RankRequest, ...]}`, and returns once every rank has handled it.
Broadcast = Callable[[dict[str, list[RankRequest]]], Awaitable[None]]
_REPORT_POLL_SECONDS = 0.002


class _OpenCall(msgspec.Struct, tag=True):
    request: RankRequest


class ReportOptions(msgspec.Struct):
    rank_count: int  # Of each host.
    timeout_seconds: float  # For reports that follow the server's reply.
    checks_names: bool
    checks_checkpoint: bool  # Members compare their ranks' configuration with the version's.


class _CollectCall(msgspec.Struct, tag=True):
    report_directory: str
    options: ReportOptions


class HostReply(msgspec.Struct):
    reports: list[RankReport]
    # With `checks_names`, the host's tensors that a rank reads, and the required other ones.
    used_names: set[str] = set()
    unused_names: set[str] = set()


_encode = msgspec.msgpack.Encoder().encode
_call_decoder = msgspec.msgpack.Decoder[_OpenCall | _CollectCall](_OpenCall | _CollectCall)


class RankHost:
    """One host's side. `socket_path` is the server's on the leader, and empty for TCP."""

    def __init__(self, socket_path: str) -> None:
        self._socket_path = Path(socket_path) if socket_path else None
        self._report_directories: dict[str, tempfile.TemporaryDirectory[str]] = {}

    def open_request(self, request: RankRequest) -> RankRequest:
        path = self._socket_path
        parent, name = (path.parent, path.name) if path else (select_temporary_directory(), "")
        try:
            directory = tempfile.TemporaryDirectory(
                prefix=f"{name or 'weightcast'}.reports-", dir=parent, ignore_cleanup_errors=True
            )
            if path:  # The server may run as another user, who can write there.
                shutil.copymode(parent, directory.name)
        except OSError as error:
            raise ServerError(
                f"cannot create a directory for the ranks' reports: {error}"
            ) from error
        self._report_directories[directory.name] = directory
        return replace(request, report_directory=directory.name)

    async def collect_reports(
        self, call: _CollectCall, expected: ExpectedWeights | None
    ) -> HostReply:
        directory, options = Path(call.report_directory), call.options
        with contextlib.suppress(TimeoutError):  # The leader names the missing ranks.
            async with asyncio.timeout(options.timeout_seconds):
                while call.report_directory in self._report_directories and (
                    len(list(directory.glob(REPORT_PATTERN))) < options.rank_count
                ):
                    await asyncio.sleep(_REPORT_POLL_SECONDS)
        with self._report_directories.pop(call.report_directory, contextlib.nullcontext()):
            try:
                contents = [path.read_bytes() for path in directory.glob(REPORT_PATTERN)]
                reports = [msgspec.json.decode(content, type=RankReport) for content in contents]
            except (OSError, msgspec.DecodeError) as error:
                raise ServerError(f"cannot read the reports in {directory}: {error!r}") from error
        if expected is None or not (options.checks_names and reports):
            return HostReply(reports)
        unused_names = set.intersection(*(set(report.unused_names) for report in reports))
        used_names = set(expected.names) - unused_names
        return HostReply(reports, used_names, expected.exclude_optional(unused_names))

    def close(self) -> None:
        while self._report_directories:
            self._report_directories.popitem()[1].cleanup()


class MemberRankHost(PartitionModel):
    """Answers the leader's `exchange_request` for one pinned version."""

    def __init__(
        self,
        pin: VersionPin,
        socket_path: str,
        ignored_patterns: Sequence[str],
        check_checkpoint: Callable[[str, Path], None],
    ) -> None:
        self._directory = pin.directory
        self._host = RankHost(socket_path)
        self._ignored_patterns = ignored_patterns
        self._check_checkpoint = check_checkpoint

    async def load(self) -> None:
        self._expected = await asyncio.to_thread(
            ExpectedWeights, self._directory, self._ignored_patterns
        )

    def handle_call(self, payload: bytes) -> bytes | Awaitable[bytes]:
        call = _call_decoder.decode(payload)
        if isinstance(call, _CollectCall):
            return self._collect_reports(call)
        request = replace(call.request, directory=str(self._directory))
        return _encode(self._host.open_request(request))

    async def close(self) -> None:
        self._host.close()

    async def _collect_reports(self, call: _CollectCall) -> bytes:
        reply = await self._host.collect_reports(call, self._expected)
        if call.options.checks_checkpoint:
            for checkpoint in {report.checkpoint_directory for report in reply.reports}:
                await asyncio.to_thread(self._check_checkpoint, checkpoint, self._directory)
        return _encode(reply)


def count_hosts(pin: VersionPin | None) -> int:
    return pin.host_count if isinstance(pin, GroupPin) else 1


async def exchange_request(
    broadcast: Broadcast,
    request: RankRequest,
    options: ReportOptions,
    socket_path: str,
    pin: VersionPin | None,
    expected: ExpectedWeights | None,
) -> list[HostReply]:
    """Return each host's reply, by partition index. `request` and `expected` are this host's."""

    async def call_members(calls: Sequence[_OpenCall | _CollectCall]) -> list[bytes]:
        if not isinstance(pin, GroupPin):
            return []
        payloads = {index: _encode(call) for index, call in enumerate(calls, 1)}
        return list((await pin.call_members(payloads)).values())

    with contextlib.closing(RankHost(socket_path)) as host:
        replies = await call_members([_OpenCall(request)] * (count_hosts(pin) - 1))
        requests = [host.open_request(request)]
        requests += [msgspec.msgpack.decode(reply, type=RankRequest) for reply in replies]
        await broadcast({"hosts": requests})
        own_call, *calls = [_CollectCall(item.report_directory, options) for item in requests]
        own_reply = await host.collect_reports(own_call, expected)
        replies = await call_members(calls)
        return [own_reply, *(msgspec.msgpack.decode(reply, type=HostReply) for reply in replies)]
