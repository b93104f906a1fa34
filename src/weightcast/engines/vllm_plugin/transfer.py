"""The weight-transfer backend: updates one rank from the host's slots, and verifies its memory."""

import logging

import torch
import torch._inductor.config
from vllm.distributed.weight_transfer.base import WeightTransferEngine
from vllm.lora.layers import BaseLayerWithLoRA

from weightcast.engines.vllm_plugin.layers import reload_layers
from weightcast.engines.vllm_plugin.mapping import ModelUpdate, WeightMapping, map_torch_tensors
from weightcast.engines.vllm_plugin.model_settings import check_model_settings
from weightcast.engines.vllm_plugin.protocol import (
    PLUGIN_NAME,
    PluginRequest,
    RankReport,
    write_report,
)
from weightcast.errors import ConfigurationError

logger = logging.getLogger(__name__)


def _list_unadapted_names(model: torch.nn.Module) -> list[str]:
    prefixes = tuple(
        f"{path}."
        for path, module in model.named_modules(remove_duplicate=False)
        if isinstance(module, BaseLayerWithLoRA)
    )
    names = (name for name, _ in model.named_parameters(remove_duplicate=False))
    return [name for name in names if not name.startswith(prefixes)]


class SlotTransferEngine(WeightTransferEngine):  # type: ignore[misc]
    init_info_cls = update_info_cls = PluginRequest
    supports_draft_weight_update = False
    _has_open_update = False
    _preparation: tuple[str, ModelUpdate] = ("", [])

    def init_transfer_engine(self, init_info: PluginRequest) -> None:
        self._answer_request(init_info, is_update=False)

    def start_weight_update(self) -> None:
        self._has_open_update = True

    def receive_weights(self, update_info: PluginRequest) -> None:
        self._answer_request(update_info, is_update=True)

    def finish_weight_update(self) -> None:
        self._has_open_update = False

    def shutdown(self) -> None:
        self._discard_preparation()

    def _discard_preparation(self) -> None:
        for future in self._preparation[1]:
            future.cancel()
        self._preparation = ("", [])

    def _answer_request(self, request: PluginRequest, is_update: bool) -> None:
        config = self.parallel_config
        rank = config.data_parallel_index * config.world_size + config.rank % config.world_size
        report = RankReport(rank, has_open_update=self._has_open_update)
        try:
            with torch.no_grad():
                self._run_request(request, is_update, report)
        except Exception as error:
            logger.exception("cannot answer request=%s", request)
            report.error = f"{type(error).__name__}: {error}"
        if request.compares_values:
            self._discard_preparation()
        write_report(request.report_prefix, report)

    def _run_request(self, request: PluginRequest, is_update: bool, report: RankReport) -> None:
        mapping: WeightMapping | None = getattr(self.model, "weightcast_mapping", None)
        if mapping is None:
            raise ConfigurationError(f"start vLLM with --load-format {PLUGIN_NAME}")
        if self.parallel_config.enable_eplb:
            raise ConfigurationError("start vLLM without --enable-eplb, which moves experts")
        if not is_update:
            check_model_settings(self.model, self.model_config)
        report.parameter_names = mapping.parameter_names
        report.incomplete_names = sorted(mapping.incomplete_names)
        report.unverified_names = sorted(mapping.unverified_names)
        if request.directory is None:
            report.unadapted_names = _list_unadapted_names(self.model)
            report.unadapted_names += mapping.duplicated_tensor_names  # vLLM adapts only one part.
            if self.model_config.use_mla:  # Its attention uses copies of the base weight.
                report.unadapted_names += (n for n in mapping.parameter_names if ".kv_b_proj." in n)
            return
        tensors, report.missing_names, report.unused_names = mapping.match_tensors(
            map_torch_tensors(request.directory)
        )
        if report.missing_names or not (request.compares_values or request.preparation_id):
            return
        if not request.preparation_id or request.preparation_id != self._preparation[0]:
            self._discard_preparation()
            base_tensors = None
            if request.base_directory is not None and mapping.is_patchable:
                base_tensors = mapping.match_tensors(map_torch_tensors(request.base_directory))[0]
            update = mapping.prepare_update(tensors, base_tensors)
            self._preparation = (request.preparation_id, update)
        update = self._preparation[1]
        if is_update:
            self._check_updatable(mapping)
            mapping.check_forward_copies(update)
            if mapping.is_patchable:
                report.written_bytes = mapping.apply_update(update)
            else:
                reload_layers(self.model, self.model_config, mapping, request.directory)
                report.written_bytes = sum(p.nbytes for p in self.model.parameters())
        if request.compares_values:
            report.different_names = sorted(mapping.find_different_names(update))
            report.verified_bytes = mapping.verified_bytes

    def _check_updatable(self, mapping: WeightMapping) -> None:
        settings = self.vllm_config.compilation_config.inductor_compile_config
        is_cpu_autotuned = self.device.type == "cpu" and settings.get("max_autotune")
        if is_cpu_autotuned or settings.get("freezing", torch._inductor.config.freezing):
            raise ConfigurationError(
                "compiled kernels keep their own weights: start vLLM without "
                "TORCHINDUCTOR_FREEZING, and on the CPU without max_autotune"
            )
        if not (mapping.is_patchable or mapping.is_reload_checked):
            raise ConfigurationError(
                "vLLM transforms this model's parameters, so its reload must be checked at the "
                "start: start it with `weightcast vllm`"
            )
