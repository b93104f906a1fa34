"""`--load-format weightcast`: loads a directory or the host's slot, and records the mapping."""

import contextlib
import functools
import traceback
from typing import Any

import vllm
from vllm.config import LoadConfig
from vllm.logger import init_logger
from vllm.model_executor.layers.quantization.kv_cache import BaseKVCacheMethod
from vllm.model_executor.model_loader import get_model_loader
from vllm.model_executor.model_loader.base_loader import BaseModelLoader
from vllm.v1.worker.worker_base import WorkerBase

from weightcast.engines.rank.mapping import WeightMapping, choose_thread_count
from weightcast.engines.rank.peer_monitor import start_peer_monitor
from weightcast.engines.rank.start_version import find_draft_subdirectory, open_start_directory
from weightcast.engines.rank.tracing import suspend_tracing
from weightcast.engines.releases import check_release
from weightcast.engines.vllm_plugin.hooks import check_hooks
from weightcast.engines.vllm_plugin.kernels import expose_kernel_weights
from weightcast.engines.vllm_plugin.outputs import compute_outputs
from weightcast.engines.vllm_plugin.protocol import PLUGIN_ARGUMENTS, PLUGIN_NAME
from weightcast.engines.vllm_plugin.seeds import rewind_generators_by_state
from weightcast.errors import ConfigurationError

logger = init_logger(f"vllm.{PLUGIN_NAME}")  # vLLM configures only its own loggers.


def _is_draft(vllm_config: Any, model_config: Any) -> bool:
    speculation = vllm_config.speculative_config
    return speculation is not None and (
        model_config is speculation.draft_model_config is not speculation.target_model_config
    )


def _find_draft_subdirectory(vllm_config: Any) -> str | None:
    speculation = vllm_config.speculative_config
    draft, target = speculation.draft_model_config, speculation.target_model_config
    return find_draft_subdirectory(draft.model, target.model)


def _find_model_runner() -> Any:
    """vLLM gives a plugin no reference to the worker whose `load_model` is calling it."""
    for frame, _ in traceback.walk_stack(None):
        if isinstance(worker := frame.f_locals.get("self"), WorkerBase):
            return worker.model_runner
    raise ConfigurationError(f"vLLM {vllm.__version__} loads its model outside its worker")


class RankLoad:
    """The load of one rank's models. It lasts until vLLM creates the weight-transfer backend."""

    def __init__(self, vllm_config: Any, agent_directory: str | None) -> None:
        if getattr(vllm_config.weight_transfer_config, "backend", None) != PLUGIN_NAME:
            raise ConfigurationError(f"start vLLM with {' '.join(PLUGIN_ARGUMENTS)}")
        self.mapping = WeightMapping(choose_thread_count(vllm_config.parallel_config.world_size))
        self._needs_proof = bool(agent_directory)  # Other servers may never be updated.
        self._scope = contextlib.ExitStack()
        config = vllm_config.model_config
        self.directory = self._scope.enter_context(
            open_start_directory(agent_directory, config.model, config.revision)
        )
        self._scope.enter_context(expose_kernel_weights(self.mapping))

    def finish(self) -> WeightMapping:
        with self._scope:
            rewind_generators_by_state(runner := _find_model_runner())
            run = functools.partial(compute_outputs, runner, self.mapping.models)
            self.mapping.finish_load(run if self._needs_proof else None, ("vllm",))
        logger.info(
            "weightcast has mapped the weights: verified_bytes=%d replayed_bytes=%d",
            self.mapping.verified_bytes,
            self.mapping.replayed_bytes,
        )
        return self.mapping


pending_loads: list[RankLoad] = []  # At most one.


class SlotModelLoader(BaseModelLoader):  # type: ignore[misc]
    """With `agent_directory` in its extra configuration, it loads that host's current version."""

    def download_model(self, model_config: Any) -> None:
        """The files are local."""

    def load_model(self, vllm_config: Any, model_config: Any, prefix: str = "") -> Any:
        self._subdirectory = ""
        if not _is_draft(vllm_config, model_config):  # A draft inherits the target's load format.
            check_release("vLLM", vllm.__version__)
            check_hooks()
            if vllm_config.lora_config is not None:
                from weightcast.engines.vllm_plugin.lora import isolate_adapters

                isolate_adapters()
            start_peer_monitor()
            agent_directory = self.load_config.model_loader_extra_config.get("agent_directory")
            pending_loads[:] = [RankLoad(vllm_config, agent_directory)]
        elif (subdirectory := _find_draft_subdirectory(vllm_config)) is not None:
            self._subdirectory = subdirectory
        else:
            with suspend_tracing():
                return get_model_loader(LoadConfig()).load_model(vllm_config, model_config, prefix)
        return super().load_model(vllm_config, model_config, prefix)

    def load_weights(self, model: Any, model_config: Any) -> None:
        (load,) = pending_loads
        load.mapping.load_model(model, model.load_weights, load.directory, self._subdirectory)
        for path, module in model.named_modules():
            if isinstance(getattr(module, "quant_method", None), BaseKVCacheMethod):
                # The scales of the KV cache are optional.
                load.mapping.incomplete_names -= dict(module.named_parameters(path)).keys()

    def get_all_weights(self, model_config: Any, model: Any) -> Any:
        raise ConfigurationError(
            "vLLM's own reload would serve weights that no worker has verified: publish a version"
        )
