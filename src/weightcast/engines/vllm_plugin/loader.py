"""`--load-format weightcast`: loads a directory or the host's slot, and records the mapping."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import vllm
from vllm.model_executor.layers.quantization.kv_cache import BaseKVCacheMethod
from vllm.model_executor.model_loader.base_loader import BaseModelLoader

from weightcast.engines.external.vllm import VllmApi
from weightcast.engines.vllm_plugin.layers import disable_packed_weights, reload_layers
from weightcast.engines.vllm_plugin.mapping import WeightMapping, map_torch_tensors
from weightcast.errors import ConfigurationError
from weightcast.system.control_group import get_core_count
from weightcast.tensors.base_model import find_model_directory
from weightcast.versions.local import LocalVersions

_MAX_THREAD_COUNT = 8


@contextlib.contextmanager
def _open_directory(agent_directory: str | None, model_config: Any) -> Iterator[Path]:
    if agent_directory:
        with LocalVersions(agent_directory) as versions:
            versions.wait_for_version()
            with versions.pin_current_version() as pin:
                yield pin.directory
    elif directory := find_model_directory(model_config.model, model_config.revision):
        yield directory
    else:
        raise ConfigurationError(f"model={model_config.model!r} is no directory or cached model")


class SlotModelLoader(BaseModelLoader):  # type: ignore[misc]
    """With `agent_directory` in its extra configuration, it loads that host's current version."""

    def download_model(self, model_config: Any) -> None:
        """The files are local."""

    def load_model(self, vllm_config: Any, model_config: Any, prefix: str = "") -> Any:
        VllmApi.check_release(vllm.__version__)
        # Half of the cores remain for the engine, which serves while an update is prepared.
        self._thread_count = max(1, get_core_count() // 2 // vllm_config.parallel_config.world_size)
        self._thread_count = min(self._thread_count, _MAX_THREAD_COUNT)
        agent_directory = self.load_config.model_loader_extra_config.get("agent_directory")
        with _open_directory(agent_directory, model_config) as directory:
            self._tensors = map_torch_tensors(directory)
            # vLLM calls `load_weights`, and then processes the parameters.
            with contextlib.ExitStack() as self._processing_scope:
                model = super().load_model(vllm_config, model_config, prefix)
            del self._tensors  # A loader may have changed its private copy of their pages.
            disable_packed_weights(model)
            mapping, tensors = model.weightcast_mapping, map_torch_tensors(directory)
            mapping.finish_processing(tensors)
            if agent_directory and not mapping.is_patchable:
                mapping.check_reload(lambda: reload_layers(model, model_config, mapping, directory))
        return model

    def load_weights(self, model: Any, model_config: Any) -> None:
        disable_packed_weights(model)
        model.weightcast_mapping = mapping = WeightMapping(
            model, model.load_weights, self._tensors, self._thread_count
        )
        for path, module in model.named_modules():
            if isinstance(getattr(module, "quant_method", None), BaseKVCacheMethod):
                # The scales of the KV cache are optional.
                mapping.incomplete_names -= dict(module.named_parameters(path)).keys()
        if model_config.quantization is None:  # Quantizers can bypass the dispatcher.
            self._processing_scope.enter_context(mapping.trace_processing())
