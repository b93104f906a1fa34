"""Replaces and verifies a server's weights through the plugin in each of its ranks."""

import logging
import re
from abc import ABC, abstractmethod
from typing import NamedTuple

from weightcast.engines.expected_weights import ExpectedWeights
from weightcast.engines.external.client import ServerClient, ServerError
from weightcast.engines.external.ranks.hosts import (
    Broadcast,
    ReportOptions,
    count_hosts,
    exchange_request,
)
from weightcast.engines.rank_protocol import RankReport, RankRequest
from weightcast.format.model_files import format_names
from weightcast.versions.pin import VersionPin

logger = logging.getLogger(__name__)

_STAGING_POLL_SECONDS = 1.0  # A rank returns as soon as it has staged the update.


class Transition(NamedTuple):
    """A change of the server's weights to the pinned version."""

    pin: VersionPin  # A `GroupPin` if the server's ranks are on the hosts of a replica.
    preparation_id: str  # Equal only while the version stays pinned.


class ServerTensors(NamedTuple):
    """The union of the ranks' fields of `RankReport`."""

    parameter_names: set[str]
    unadapted_names: set[str]
    shapes: dict[str, tuple[int, ...]]


def _create_request(transition: Transition) -> RankRequest:
    directory = str(transition.pin.directory)
    return RankRequest(directory=directory, preparation_id=transition.preparation_id)


class RankWeightControl(ABC):
    """A subclass has one server's routes. The ranks may be on the hosts of a replica.

    Each check raises ServerError or InvalidWeightsError, and names the tensors.
    """

    has_late_reports = False  # The server may reply before every rank has handled a request.

    def __init__(self, client: ServerClient) -> None:
        self.client = client
        self._logged_names: set[str] = set()

    @abstractmethod
    async def send_query(self, payload: dict[str, list[RankRequest]]) -> None:
        """Return once every rank has answered `payload` as a query. The server may be serving."""

    @abstractmethod
    async def send_update(self, payload: dict[str, list[RankRequest]]) -> None:
        """Return once every rank has answered `payload` as an update. The server is paused."""

    @abstractmethod
    async def close_update(self) -> None:
        """End the update that a rank reports as open, which an earlier worker has left."""

    @abstractmethod
    async def read_rank_count(self) -> int: ...

    async def describe_tensors(self) -> ServerTensors:
        """It leaves the preparation of an update as it is."""
        reports = await self._run_request(self.send_query, RankRequest(compares_values=False))
        return ServerTensors(
            {name for report in reports for name in report.parameter_names},
            {name for report in reports for name in report.unadapted_names},
            {name: shape for report in reports for name, shape in report.tensor_shapes.items()},
        )

    async def check_values(self, expected: ExpectedWeights) -> None:
        """Compare the server's weights with `expected`, while it may run requests."""
        request = RankRequest(directory=str(expected.directory))
        self._check_verified(await self._run_request(self.send_query, request))

    async def check_new_server(self, expected: ExpectedWeights) -> None:
        request = RankRequest(directory=str(expected.directory))
        self._check_verified(await self._run_request(self.send_query, request, expected=expected))

    async def check_reloadable(
        self, expected: ExpectedWeights, transition: Transition, is_known_server: bool
    ) -> None:
        """Finish the preparation, and change no weight.

        `is_known_server`: the server has run a version since its start.
        """
        request, pin = _create_request(transition), transition.pin
        request.compares_values, request.staging_timeout_seconds = False, _STAGING_POLL_SECONDS
        reports = await self._run_request(
            self.send_query, request, pin, expected, checks_checkpoint=not is_known_server
        )
        if any(report.has_open_update for report in reports):
            await self.close_update()
        while not all(report.is_staged for report in reports):
            reports = await self._run_request(self.send_query, request, pin)

    async def prepare_transition(self, transition: Transition) -> bool:
        """Start the part of `replace_weights` that needs no pause, and return whether it has ended.

        The ranks do not wait for it, because they run no step while they handle a request.
        """
        request = _create_request(transition)
        request.compares_values = False
        reports = await self._run_request(self.send_query, request, transition.pin)
        return all(report.is_staged for report in reports)

    async def replace_weights(self, transition: Transition) -> None:
        """Write and verify, after `check_reloadable`. The server is paused."""
        request = _create_request(transition)
        self._check_verified(await self._run_request(self.send_update, request, transition.pin))

    def _check_verified(self, reports: list[RankReport]) -> None:
        if names := {
            n for report in reports for n in report.different_names + report.missing_names
        }:
            raise ServerError(f"the server has other values in tensors {format_names(names)}")
        if ranks := [report.rank for report in reports if not report.verified_bytes]:
            raise ServerError(f"the server's {ranks=} have no parameter to compare with the files")
        names = {name for report in reports for name in report.unverified_names}
        logger.info(
            "verified the server: rank_count=%d written_bytes=%d verified_bytes=%d "
            "unverified_parameter_count=%d",
            len(reports),
            sum(report.written_bytes for report in reports),
            sum(report.verified_bytes for report in reports),
            len(names),
        )
        if names - self._logged_names:
            self._logged_names = names
            patterns = sorted({re.sub(r"\.\d+\.", ".*.", name) for name in names})
            logger.warning("cannot verify transformed parameters: %s", ", ".join(patterns))

    async def _run_request(
        self,
        broadcast: Broadcast,
        request: RankRequest,
        pin: VersionPin | None = None,
        expected: ExpectedWeights | None = None,
        *,
        checks_checkpoint: bool = False,
    ) -> list[RankReport]:
        """Return a report of every rank. With `expected`, require that the tensor names match."""
        client, rank_count = self.client, await self.read_rank_count()
        options = ReportOptions(
            rank_count // count_hosts(pin),
            client.timeout_seconds * self.has_late_reports,
            expected is not None,
            checks_checkpoint,
        )
        replies = await exchange_request(
            broadcast, request, options, client.socket_path, pin, expected
        )
        reports = [report for reply in replies for report in reply.reports]
        ranks_by_host = [sorted(report.rank for report in reply.reports) for reply in replies]
        if not all(ranks_by_host) or sorted(r.rank for r in reports) != list(range(rank_count)):
            raise ServerError(
                f"got the reports of {ranks_by_host=}, expected {rank_count=}: each of the "
                "server's nodes must be a host of this worker's replica, with its partition index "
                "as the node rank. It must share the socket's directory with its worker, or the "
                "temporary directory if it listens on TCP"
            )
        for report in reports:
            if report.error:
                raise ServerError(f"the server's rank={report.rank} failed: {report.error}")
        if expected is not None:
            incomplete_names = {name for report in reports for name in report.incomplete_names}
            missing_names = {name for report in reports for name in report.missing_names}
            unused_names = {name for reply in replies for name in reply.unused_names}
            expected.refuse_unmatched_names(
                missing_names | expected.exclude_ignored(incomplete_names),
                unused_names.difference(*(reply.used_names for reply in replies)),
            )
        return reports
