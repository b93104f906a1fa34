"""Replaces and verifies a vLLM server's weights through the plugin in each of its ranks."""

import glob
import logging
import re
import secrets
from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec

from weightcast.engines.external.client import ServerClient, ServerError
from weightcast.engines.external.expected_weights import ExpectedWeights
from weightcast.engines.external.weight_control import Transition, WeightControl
from weightcast.engines.vllm_plugin.protocol import PLUGIN_ARGUMENTS, PluginRequest, RankReport
from weightcast.format.model_files import format_names

logger = logging.getLogger(__name__)


class _WorldSize(msgspec.Struct):
    world_size: int


def _check_names(expected: ExpectedWeights, reports: list[RankReport]) -> None:
    incomplete_names = {name for report in reports for name in report.incomplete_names}
    missing_names = {name for report in reports for name in report.missing_names}
    unused_names = set.intersection(*(set(report.unused_names) for report in reports))
    expected.refuse_unmatched_names(
        missing_names | expected.exclude_ignored(incomplete_names),
        expected.exclude_optional(unused_names),
    )


class VllmWeightControl(WeightControl):
    def __init__(self, client: ServerClient) -> None:
        self._client = client
        self._logged_names: set[str] = set()

    async def list_tensor_names(self) -> set[str]:
        reports = await self._run_request(self._send_query, self._create_request())
        return {name for report in reports for name in report.parameter_names}

    async def list_unadapted_names(self) -> set[str]:
        reports = await self._run_request(self._send_query, self._create_request())
        return {name for report in reports for name in report.unadapted_names}

    async def check_values(self, expected: ExpectedWeights) -> None:
        reports = await self._run_request(self._send_query, self._create_request(expected))
        self._check_verified(reports)

    async def check_new_server(self, expected: ExpectedWeights, is_known_input: bool) -> None:
        reports = await self._run_request(self._send_query, self._create_request(expected))
        _check_names(expected, reports)
        self._check_verified(reports)

    async def check_reloadable(self, expected: ExpectedWeights, is_known_server: bool) -> set[str]:
        request = self._create_request(expected)
        request.compares_values = False
        reports = await self._run_request(self._send_query, request)
        if any(report.has_open_update for report in reports):  # An earlier worker has died.
            await self._client.run_command("/finish_weight_update", {})
        _check_names(expected, reports)
        return {name for report in reports for name in report.unverified_names}

    async def prepare_transition(self, transition: Transition) -> None:
        request = self._create_update_request(transition)
        request.compares_values = False
        await self._run_request(self._send_query, request)

    async def replace_weights(self, expected: ExpectedWeights, transition: Transition) -> None:
        request = self._create_update_request(transition)
        reports = await self._run_request(self._send_update, request)
        try:
            self._check_verified(reports)
        except ServerError as error:
            if transition.base_directory is None:
                raise
            logger.error("the patch failed, so whole blocks are copied: error=%r", str(error))
            await self.replace_weights(expected, Transition(transition.directory, None, ""))

    def _create_update_request(self, transition: Transition) -> PluginRequest:
        request = self._create_request()
        request.directory, request.preparation_id = (
            str(transition.directory),
            transition.preparation_id,
        )
        request.base_directory = str(base) if (base := transition.base_directory) else None
        return request

    def _create_request(self, expected: ExpectedWeights | None = None) -> PluginRequest:
        report_prefix = f"{self._client.socket_path}.report-{secrets.token_hex(8)}"
        return PluginRequest(report_prefix, str(expected.directory) if expected else None)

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
            logger.warning("cannot verify parameters that vLLM transforms: %s", ", ".join(patterns))

    async def _send_query(self, request: PluginRequest) -> None:
        try:
            await self._client.run_command("/init_weight_transfer_engine", {"init_info": request})
        except ServerError as error:
            if not error.status:
                raise
            raise ServerError(
                "install this release of weightcast in vLLM's environment, and start vLLM with "
                f"{' '.join(PLUGIN_ARGUMENTS)} and VLLM_SERVER_DEV_MODE=1: {error}"
            ) from error

    async def _send_update(self, request: PluginRequest) -> None:
        await self._client.run_command("/start_weight_update")
        await self._client.run_command("/update_weights", {"update_info": request})
        await self._client.run_command("/finish_weight_update", {})

    async def _run_request(
        self, send_request: Callable[[PluginRequest], Awaitable[None]], request: PluginRequest
    ) -> list[RankReport]:
        pattern = f"{glob.escape(request.report_prefix)}.*.json"
        try:
            await send_request(request)
            rank_count = (await self._client.get("/get_world_size", _WorldSize)).world_size
            if len(paths := glob.glob(pattern)) != rank_count:
                raise ServerError(
                    f"{len(paths)} reports match {pattern}, expected {rank_count=}: "
                    "every rank needs that directory at the same path"
                )
            reports = [msgspec.json.decode(Path(p).read_bytes(), type=RankReport) for p in paths]
        except (OSError, msgspec.DecodeError) as error:
            raise ServerError(f"cannot read each rank's report {pattern}: {error!r}") from error
        finally:
            for path in glob.glob(pattern):
                Path(path).unlink(missing_ok=True)
        for report in reports:
            if report.error:
                raise ServerError(f"the server's rank={report.rank} failed: {report.error}")
        return reports
