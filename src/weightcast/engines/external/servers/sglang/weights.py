"""SGLang's weight checker, whose route reaches the plugin in each of its ranks."""

import msgspec

from weightcast.engines.external.client import ServerError
from weightcast.engines.external.ranks.weights import RankWeightControl
from weightcast.engines.rank_protocol import RankRequest
from weightcast.engines.sglang_plugin.protocol import (
    PLUGIN_NAME,
    QUERY_ACTION,
    SELECTION_VARIABLE,
    UPDATE_ACTION,
)

_PATH = "/weights_checker"


class _Reply(msgspec.Struct):
    message: str  # The rank count, once from each data-parallel replica.


class SglangWeightControl(RankWeightControl):
    has_late_reports = True  # The first pipeline stage replies.

    async def send_query(self, payload: dict[str, list[RankRequest]]) -> None:
        await self._send_requests(QUERY_ACTION, payload["hosts"])

    async def send_update(self, payload: dict[str, list[RankRequest]]) -> None:
        await self._send_requests(UPDATE_ACTION, payload["hosts"])

    async def close_update(self) -> None:
        """An update is one request, so none stays open."""

    async def read_rank_count(self) -> int:
        try:
            reply = await self.client.post(_PATH, {"action": QUERY_ACTION}, _Reply)
        except ServerError as error:
            if error.status != 400:
                raise
            raise ServerError(
                "install this release of weightcast in SGLang's environment, and start SGLang "
                f"with {SELECTION_VARIABLE}={PLUGIN_NAME}: {error}"
            ) from error
        return int(reply.message.split()[0])

    async def _send_requests(self, action: str, requests: list[RankRequest]) -> None:
        names = [msgspec.json.encode(request).decode() for request in requests]
        await self.client.run_command(_PATH, {"action": action, "names": names})
