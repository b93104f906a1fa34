"""Answers a worker's requests in one rank's scheduler, between two forward passes."""

from collections.abc import Callable
from typing import Any

import msgspec
import torch
from sglang.srt.distributed.communication_op import control_request_barrier
from sglang.srt.lora.backend.lmhead_mixing import LoRABackendLmHeadMixing
from sglang.srt.lora.layers import BaseLayerWithLoRA
from sglang.srt.managers.io_struct import CheckWeightsReqOutput
from sglang.srt.runtime_context import get_exec, get_model, get_parallel, get_spec
from sglang.srt.utils import is_hip, is_xpu

from weightcast.engines.rank.handler import RankHandler, list_unwrapped_names
from weightcast.engines.rank.mapping import WeightMapping
from weightcast.engines.rank.start_version import find_draft_subdirectory
from weightcast.engines.rank_protocol import RankReport, select_request, write_report
from weightcast.engines.sglang_plugin.loader import RankLoader, count_ranks
from weightcast.engines.sglang_plugin.model_settings import check_model_settings
from weightcast.engines.sglang_plugin.protocol import QUERY_ACTION, UPDATE_ACTION
from weightcast.errors import ConfigurationError


def _get_rank() -> int:
    parallel = get_parallel()
    replica_index = parallel.dp_rank if parallel.dp_size > 1 else 0
    return int(replica_index * torch.distributed.get_world_size() + torch.distributed.get_rank())


def _has_head_batches(backend: Any) -> bool:
    """Without them, a prefill gives one request's `lm_head` factors to the other requests."""
    method = type(backend)._prepare_lm_head_batch_info
    return method is not LoRABackendLmHeadMixing._prepare_lm_head_batch_info


def _list_padded_names(model: Any, config: Any) -> list[str]:
    """On the CPU, SGLang pads these layers but not their factors, and its scheduler then ends."""
    sizes, modules = vars(config), set()
    head_count = sizes.get("original_num_attention_heads")
    if head_count is not None and head_count != config.num_attention_heads:
        modules |= {"kv_b_proj", "o_proj", "q_b_proj", "q_proj", "qkv_proj"}
    if any(name.startswith("original_") and "intermediate_size" in name for name in sizes):
        modules |= {"down_proj", "gate_up_proj"}
    return [name for name, _ in model.named_parameters() if modules.intersection(name.split("."))]


class SglangHandler(RankHandler):
    def __init__(self, loader: RankLoader) -> None:
        super().__init__()
        self._loader = loader

    def check_weights(self, original: Callable[..., Any], updater: Any, recv_req: Any) -> Any:
        """`names` has each host's request as JSON. The reply's message is the number of ranks."""
        if recv_req.action not in (QUERY_ACTION, UPDATE_ACTION):
            return original(updater, recv_req)
        hosts = list(map(msgspec.json.decode, recv_req.names or ()))
        if request := select_request(hosts, get_parallel().node_rank):
            self._updater = updater
            report = RankReport(_get_rank(), checkpoint_directory=get_model().model_path)
            updater.scheduler.wait_for_launched_forward()
            self.answer_request(request, recv_req.action == UPDATE_ACTION, report)
            write_report(request, report)
        control_request_barrier()  # Only the first rank replies.
        return CheckWeightsReqOutput(success=True, message=str(count_ranks()))

    def get_mapping(self) -> WeightMapping:
        if self._loader.mapping is None:
            raise ConfigurationError(
                "start SGLang with its default --load-format, without a weight cache and without "
                "overlapping the load with the graph capture"
            )
        return self._loader.mapping

    def list_unadapted_names(self) -> list[str]:
        runner = self._updater.tp_worker.model_runner
        model = runner.model
        names = list_unwrapped_names(model, BaseLayerWithLoRA)
        names += _list_padded_names(model, runner.model_config.hf_text_config)
        layers = (module for module in model.modules() if isinstance(module, BaseLayerWithLoRA))
        if not all(_has_head_batches(layer.lora_backend) for layer in layers):
            names.append("lm_head.weight")
        return names

    def check_engine(self, is_update: bool) -> None:
        speculation = get_spec()
        if speculation.speculative_algorithm and (
            is_xpu() or (is_hip() and not speculation.speculative_use_rejection_sampling)
        ):
            raise ConfigurationError(
                "on this accelerator --speculative-algorithm decodes greedily at any temperature: "
                "start SGLang without it, or on ROCm with --speculative-use-rejection-sampling"
            )
        if not is_update:
            runner = self._updater.tp_worker.model_runner
            check_model_settings(runner.model, runner.model_config)
            return
        if get_exec().moe.enable_eplb:
            raise ConfigurationError("start SGLang without --enable-eplb, which moves experts")
        for role, runner in self._updater._select_runners():
            # SGLang knows some caches of derived weights that it fills later.
            if cause := runner.weight_updater.load_rejection("weightcast"):
                raise ConfigurationError(cause)
            path = runner.model_config.model_path
            is_in_version = find_draft_subdirectory(path, get_model().model_path) is not None
            if is_in_version and runner.model not in self.get_mapping().models.values():
                raise ConfigurationError(f"SGLang has loaded its {role} model without the plugin")
