"""The weight-transfer backend: updates one rank from the host's slots, and verifies its memory."""

from typing import Any

import torch
import torch._inductor.config
from vllm.distributed.weight_transfer.base import WeightTransferEngine
from vllm.lora.layers import BaseLayerWithLoRA

from weightcast.engines.rank.handler import RankHandler, list_unwrapped_names
from weightcast.engines.rank.mapping import WeightMapping
from weightcast.engines.rank_protocol import RankReport, select_request, write_report
from weightcast.engines.vllm_plugin.loader import pending_loads
from weightcast.engines.vllm_plugin.model_settings import check_model_settings
from weightcast.engines.vllm_plugin.protocol import PLUGIN_NAME, PluginRequest
from weightcast.errors import ConfigurationError


class VllmRankHandler(RankHandler):
    def __init__(self, model: Any, vllm_config: Any, mapping: WeightMapping | None) -> None:
        super().__init__()
        self._model, self._config, self._mapping = model, vllm_config, mapping

    def get_mapping(self) -> WeightMapping:
        if self._mapping is None:
            raise ConfigurationError(f"start vLLM with --load-format {PLUGIN_NAME}")
        return self._mapping

    def check_engine(self, is_update: bool) -> None:
        if self._config.parallel_config.enable_eplb:
            raise ConfigurationError("start vLLM without --enable-eplb, which moves experts")
        if is_update:
            self._check_updatable()
        else:
            check_model_settings(self._model, self._config.model_config)

    def list_unadapted_names(self) -> list[str]:
        mapping = self.get_mapping()
        names = list_unwrapped_names(self._model, BaseLayerWithLoRA)
        names += mapping.duplicated_tensor_names  # vLLM adapts only one part.
        names.append("lm_head.weight")  # See `isolate_adapters`.
        if self._config.model_config.use_mla:  # Its attention uses copies of the base weight.
            names += (name for name in mapping.parameter_names if ".kv_b_proj." in name)
        return names

    def _check_updatable(self) -> None:
        settings = self._config.compilation_config.inductor_compile_config
        is_cpu = self._config.device_config.device.type == "cpu"
        is_frozen = settings.get("freezing", torch._inductor.config.freezing)
        if is_frozen or (is_cpu and settings.get("max_autotune")):
            raise ConfigurationError(
                "compiled kernels keep their own weights: start vLLM without "
                "TORCHINDUCTOR_FREEZING, and on the CPU without max_autotune"
            )


class SlotTransferEngine(WeightTransferEngine):  # type: ignore[misc]
    init_info_cls = update_info_cls = PluginRequest
    supports_draft_weight_update = False  # One update covers the target and its draft.
    _has_open_update = False

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        mapping = pending_loads.pop().finish() if pending_loads else None
        self._handler = VllmRankHandler(self.model, self.vllm_config, mapping)

    def init_transfer_engine(self, init_info: PluginRequest) -> None:
        self._answer_request(init_info, is_update=False)

    def start_weight_update(self) -> None:
        self._has_open_update = True

    def receive_weights(self, update_info: PluginRequest) -> None:
        self._answer_request(update_info, is_update=True)

    def finish_weight_update(self) -> None:
        self._has_open_update = False

    def shutdown(self) -> None:
        self._handler.discard_preparation()

    def _answer_request(self, payload: PluginRequest, is_update: bool) -> None:
        config = self.parallel_config
        if (request := select_request(payload.hosts, config.node_rank)) is None:
            return
        rank = config.data_parallel_index * config.world_size + config.rank % config.world_size
        report = RankReport(rank, has_open_update=self._has_open_update)
        report.checkpoint_directory = self.model_config.model
        self._handler.answer_request(request, is_update, report)
        write_report(request, report)
