"""vLLM's routes. Those for reloading exist only with VLLM_SERVER_DEV_MODE=1."""

from pathlib import Path

import msgspec

from weightcast.engines.external.client import ServerError
from weightcast.engines.external.server_api import ReloadableServerApi, ServerApi


class _WeightInfo(msgspec.Struct):
    weight_version: str


class _ResetReply(msgspec.Struct):
    success: bool


class _ChecksumReply(msgspec.Struct):
    checksums: dict[str, str]


class VllmApi(ReloadableServerApi):
    adapter_route_prefix = "/v1"
    reserved_fields = ServerApi.reserved_fields | {
        "ec_transfer_params",
        "kv_transfer_params",
        "prompt_embeds",
        "request_id",
        "session_id",
        "truncate_prompt_tokens",
        "use_beam_search",
    }
    stateful_fields = ServerApi.stateful_fields | {"structured_outputs", "thinking_token_budget"}

    async def read_label(self) -> str:
        try:
            return (await self.client.get("/weight_info", _WeightInfo)).weight_version
        except ServerError as error:
            if error.status == 404:
                raise ServerError(f"{error}; start vLLM with VLLM_SERVER_DEV_MODE=1") from error
            raise

    async def write_label(self, label: str) -> None:
        await self.client.run_command("/update_weight_version", {"new_version": label})

    async def pause_generation(self) -> None:
        await self.client.run_command("/pause?mode=abort")

    async def resume_generation(self) -> None:
        await self.client.run_command("/resume")

    async def reload_weights(self, directory: Path) -> None:
        body = {"method": "reload_weights", "kwargs": {"weights_path": str(directory)}}
        await self.client.run_command("/collective_rpc", body)

    async def clear_prefix_cache(self) -> None:
        path = "/reset_prefix_cache?reset_external=true"
        if not (await self.client.post(path, None, _ResetReply)).success:
            raise ServerError(f"{path} returned success=false")

    async def reset_weights(self) -> None:
        await self.client.run_command("/weight_checker", {"action": "reset"})

    async def read_checksums(self) -> dict[str, str]:
        body = {"action": "checksum"}
        reply = await self.client.post("/weight_checker", body, _ChecksumReply, has_timeout=False)
        return reply.checksums
