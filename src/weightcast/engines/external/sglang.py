"""SGLang's routes. Each reports a failure with status 400."""

from pathlib import Path

import msgspec

from weightcast.engines.external.server_api import ReloadableServerApi, ServerApi


class _ModelInfo(msgspec.Struct):
    weight_version: str | None = None


class _RankChecksums(msgspec.Struct):
    checksums: dict[str, str]


class _ChecksumReply(msgspec.Struct):
    ranks: list[_RankChecksums]


class SglangApi(ReloadableServerApi):
    adapter_route_prefix = ""
    reserved_fields = ServerApi.reserved_fields | {
        "bootstrap_host",
        "bootstrap_port",
        "bootstrap_room",
        "custom_logit_processor",
        "lora_path",
        "rid",
        "session_id",
        "session_params",
    }
    stateful_fields = ServerApi.stateful_fields | {
        "ebnf",
        "json_schema",
        "regex",
        "repetition_penalty",
        "stop_regex",
    }

    async def read_label(self) -> str:
        return (await self.client.get("/model_info", _ModelInfo)).weight_version or ""

    async def write_label(self, label: str) -> None:
        body = {"new_version": label, "abort_all_requests": False}  # The default is true.
        await self.client.run_command("/update_weight_version", body)

    async def pause_generation(self) -> None:
        await self.client.run_command("/pause_generation", {"mode": "abort"})

    async def resume_generation(self) -> None:
        await self.client.run_command("/continue_generation", {})

    async def reload_weights(self, directory: Path) -> None:
        await self.client.run_command("/update_weights_from_disk", {"model_path": str(directory)})

    async def clear_prefix_cache(self) -> None:
        await self.client.run_command("/flush_cache")

    async def reset_weights(self) -> None:
        await self.client.run_command("/weights_checker", {"action": "reset_tensors"})

    async def read_checksums(self) -> dict[str, str]:
        return await self._check_weights({"action": "checksum"})

    async def read_sha256_digests(
        self, checksums: dict[str, str], names: set[str]
    ) -> dict[str, str]:
        # A name that one rank lacks is an error, as under pipeline parallelism.
        rank_indexes = {key.partition(":")[0] for key in checksums}
        common_names = [n for n in names if all(f"{i}:{n}" in checksums for i in rank_indexes)]
        return await self._check_weights({"action": "raw_checksum", "names": common_names})

    def select_adapter(self, name: str) -> str:
        return f"default:{name}"  # The server ignores the part before the colon.

    async def _check_weights(self, body: dict[str, object]) -> dict[str, str]:
        body = body | {"selector": "target"}
        reply = await self.client.post("/weights_checker", body, _ChecksumReply, has_timeout=False)
        return {
            f"{rank_index}:{name}": checksum
            for rank_index, rank in enumerate(reply.ranks)
            for name, checksum in rank.checksums.items()
        }
