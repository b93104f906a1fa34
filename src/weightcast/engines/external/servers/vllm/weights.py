"""vLLM's weight-transfer routes, which reach the plugin in each of its ranks."""

import msgspec

from weightcast.engines.external.client import ServerError
from weightcast.engines.external.ranks.weights import RankWeightControl
from weightcast.engines.rank_protocol import RankRequest
from weightcast.engines.vllm_plugin.protocol import PLUGIN_ARGUMENTS


class _WorldSize(msgspec.Struct):
    world_size: int


class VllmWeightControl(RankWeightControl):
    async def send_query(self, payload: dict[str, list[RankRequest]]) -> None:
        try:
            await self.client.run_command("/init_weight_transfer_engine", {"init_info": payload})
        except ServerError as error:
            if not error.status:
                raise
            raise ServerError(
                "install this release of weightcast in vLLM's environment, and start vLLM with "
                f"{' '.join(PLUGIN_ARGUMENTS)} and VLLM_SERVER_DEV_MODE=1: {error}"
            ) from error

    async def send_update(self, payload: dict[str, list[RankRequest]]) -> None:
        await self.client.run_command("/start_weight_update")
        await self.client.run_command("/update_weights", {"update_info": payload})
        await self.close_update()

    async def close_update(self) -> None:
        await self.client.run_command("/finish_weight_update", {})

    async def read_rank_count(self) -> int:
        return (await self.client.get("/get_world_size", _WorldSize)).world_size
