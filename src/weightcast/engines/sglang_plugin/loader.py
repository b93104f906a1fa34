"""Loads a directory or the host's slot through SGLang's own loader, and records the mapping."""

import contextlib
import os
from collections.abc import Callable, Iterable
from typing import Any

import torch
from sglang.srt.layers.linear import LinearBase
from sglang.srt.layers.moe.fused_moe_triton import FusedMoE
from sglang.srt.model_executor.forward_batch_info import ForwardMode
from sglang.srt.model_loader.loader import DefaultModelLoader, ModelOptModelLoader
from sglang.srt.model_loader.utils import set_default_torch_dtype
from sglang.srt.runtime_context import get_forward, get_model, get_parallel

from weightcast.engines.rank.extensions import record_extensions
from weightcast.engines.rank.mapping import WeightMapping, choose_thread_count
from weightcast.engines.rank.peer_monitor import start_peer_monitor
from weightcast.engines.rank.proof import record_layer_outputs
from weightcast.engines.rank.start_version import find_draft_subdirectory, open_start_directory
from weightcast.engines.rank.tracing import replace_attribute, suspend_tracing
from weightcast.engines.sglang_plugin.protocol import AGENT_DIRECTORY_VARIABLE
from weightcast.engines.sglang_plugin.windows import align_layer_windows

_TOKEN_COUNT = 16
# They use numpy, or an extension that registers no operator. Any other is found and refused.
_PURE_FUNCTIONS = {
    "sglang.srt.layers.quantization.utils": ("pack_cols", "unpack_cols"),
    "deep_gemm": ("transform_sf_into_required_layout",),
}


class RankLoader:
    """A rank's trace lasts from the target's load until its first runner warms up."""

    def __init__(self) -> None:
        self.mapping: WeightMapping | None = None  # None with another --load-format.
        self._agent_directory = os.environ.get(AGENT_DIRECTORY_VARIABLE)
        self._trace_scope: contextlib.ExitStack | None = None

    def load_weights(
        self,
        original: Callable[..., Any],
        loader: Any,
        *,
        model: Any,
        model_config: Any,
        device_config: Any,
    ) -> Any:
        if not model_config.is_draft_model:
            align_layer_windows(model)
        subdirectory = find_draft_subdirectory(model_config.model_path, get_model().model_path)
        is_supported = type(loader) in (DefaultModelLoader, ModelOptModelLoader)
        if is_supported and not model_config.is_draft_model and self.mapping is None:
            self._start_trace(model_config)
        if not (is_supported and self.mapping and self._trace_scope) or subdirectory is None:
            with suspend_tracing():
                return original(
                    loader, model=model, model_config=model_config, device_config=device_config
                )
        device = torch.device(device_config.device)

        def load_tensors(tensors: Iterable[tuple[str, torch.Tensor]]) -> None:
            if (draft_index := loader.load_config.draft_model_idx) is not None:
                tensors = loader._filter_mtp_weights(tensors, "", draft_index)
            loader.load_weights_only(model, tensors, device)

        with set_default_torch_dtype(model_config.dtype):
            self.mapping.load_model(model, load_tensors, self._directory, subdirectory)
            loader.postprocess_weights(model, device)
        return model.eval()

    def warm_up_runner(self, original: Callable[[Any], None], runner: Any) -> None:
        """Drafts share the target's tensors by now, and no graph has been captured."""
        if self.mapping and self._trace_scope and not runner.model_runner.is_draft_worker:
            with self._trace_scope:
                self._trace_scope = None
                # A server on a checkpoint of its own may never be updated, and needs no proof.
                run = _prepare_forward_pass(runner, self.mapping) if self._agent_directory else None
                self.mapping.finish_load(run, ("sglang",))
        original(runner)

    def _start_trace(self, model_config: Any) -> None:
        start_peer_monitor()
        self.mapping = WeightMapping(choose_thread_count(count_ranks() // get_parallel().nnodes))
        record_extensions(self.mapping.tracer, "sglang", _PURE_FUNCTIONS)
        self._trace_scope = contextlib.ExitStack()
        self._directory = self._trace_scope.enter_context(
            open_start_directory(
                self._agent_directory, model_config.model_path, model_config.revision
            )
        )


def count_ranks() -> int:
    """Each data-parallel replica has a process group of its own."""
    return int(get_parallel().dp_size * torch.distributed.get_world_size())


def _prepare_forward_pass(
    runner: Any, mapping: WeightMapping
) -> Callable[[], dict[str, torch.Tensor]]:
    """Return a function that runs the prefill with which SGLang warms its kernels up."""
    backend = runner.model_runner.attn_backend
    # The CPU's backend lacks this value, which a prefill ignores.
    with replace_attribute(backend, "get_cuda_graph_seq_len_fill_value", lambda: 1):
        buffers = runner._alloc_dummy_decode_buffers(1, num_tokens_per_req=_TOKEN_COUNT)

    @torch.no_grad()
    def compute_outputs() -> dict[str, torch.Tensor]:
        layer_types = (LinearBase, FusedMoE)
        with runner.model_context(), record_layer_outputs(mapping.models, layer_types) as outputs:
            runner._dummy_run(
                1,
                get_forward().scoped(is_extend_in_batch=True),
                ForwardMode.EXTEND,
                buffers=buffers,
                extend_num_tokens_per_req=_TOKEN_COUNT,
            )
        return outputs

    return compute_outputs
