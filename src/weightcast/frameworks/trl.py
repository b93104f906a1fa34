"""TRL's asynchronous GRPO trainer, with a weightcast fleet in place of one vLLM server."""

import contextlib
import copy
import os
import re
import tempfile
import uuid
from concurrent.futures import Future
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any
from unittest import mock
from urllib.parse import urlsplit

import torch
from torch.distributed.tensor import DTensor
from transformers.core_model_loading import revert_weight_conversion
from trl.trainer import async_grpo_trainer

from weightcast.config import load_config, read_variable
from weightcast.errors import ConfigurationError
from weightcast.frameworks.casting import NamedTensors, cast_tensors, parse_dtype
from weightcast.frameworks.trl_rollouts import WeightcastRolloutLoop
from weightcast.publisher.publisher import Publisher
from weightcast.system.redaction import redact_url
from weightcast.transport.plaintext import check_http_host

__all__ = ["WeightcastGRPOTrainer", "WeightcastRolloutLoop"]

START_FLEET_FRACTION = 0.5  # A few slow or failing workers must not keep training from starting.
# TRL needs the logprobs after these transformations, and the gateway's are those before.
_REQUIRED_SAMPLING_VALUES = {"temperature": 1.0, "top_p": 1.0, "top_k": 0}


class WeightcastGRPOTrainer(async_grpo_trainer.AsyncGRPOTrainer):  # type: ignore[misc]
    """Publishes each weight sync as a version, and samples through a gateway without pausing it.

    `gateway_url` defaults to WEIGHTCAST_GATEWAY_URL. `publish_dtype` defaults to the dtype of mixed
    precision, or else the model's. Each request and response is appended to `audit_path`.
    `publisher` is used instead of a new Publisher, and is not closed. Other arguments are TRL's.
    """

    loop_cls = WeightcastRolloutLoop
    _rollout_loop_kwargs: dict[str, Any]

    def __init__(
        self,
        *arguments: Any,
        gateway_url: str | None = None,
        publish_dtype: str | None = None,
        audit_path: str | os.PathLike[str] | None = None,
        publisher: Publisher | None = None,
        **options: Any,
    ) -> None:
        gateway_url = read_variable("WEIGHTCAST_GATEWAY_URL", gateway_url)
        if not (gateway_url or "").startswith(("http://", "https://")):
            gateway_url = gateway_url and redact_url(gateway_url)
            raise ConfigurationError(
                f"{gateway_url=} is not an HTTP or HTTPS URL; set WEIGHTCAST_GATEWAY_URL"
            )
        if not issubclass(self.loop_cls, WeightcastRolloutLoop):
            raise ConfigurationError(f"loop_cls={self.loop_cls} is no WeightcastRolloutLoop")
        config = load_config()  # The rollout process reads the same variables.
        config.require_origins()
        config.require_secret("publish_token")
        config.require_secret("api_key")
        if (url := urlsplit(str(gateway_url))).scheme == "http":
            check_http_host(config, url.geturl(), url.hostname or "")
        if audit_path is not None:
            audit_path = Path(audit_path).absolute()
            audit_path.parent.mkdir(parents=True, exist_ok=True)
        self._rollout_loop_kwargs = {**self._rollout_loop_kwargs, "audit_path": audit_path}
        self._transfer = transfer = _WeightTransfer(self, publisher, publish_dtype)
        # TRL has no argument for this object, and its own class cannot be created without vLLM.
        with mock.patch.object(async_grpo_trainer, "WeightTransferClient", lambda **_: transfer):
            super().__init__(*arguments, **options)
        for name, expected in _REQUIRED_SAMPLING_VALUES.items():
            if (value := getattr(self.args, name)) != expected:
                raise ConfigurationError(
                    f"{name}={value} is not supported, expected {expected}: the gateway's logprobs "
                    "precede temperature and truncation, so importance ratios would be wrong"
                )
        if any("trainable_tokens_delta" in name for name, _ in self.model.named_parameters()):
            raise ConfigurationError(
                "trainable_token_indices is not supported: TRL does not merge those rows into the "
                "embedding that it publishes; use modules_to_save"
            )
        self.args.vllm_server_base_url = gateway_url
        if self.args.token_budget is None:  # TRL would ask vLLM, whose default this is.
            self.args.token_budget = self.model.config.get_text_config().max_position_embeddings

    def get_train_dataloader(self) -> Any:
        dataloader = super().get_train_dataloader()
        if self._rollout_dataset is not None:
            self._rollout_dataset.model_version_fn = self._get_published_model_version
            self._rollout_dataset.check_health_fn = self._check_sync_and_worker
        return dataloader

    def _check_sync_and_worker(self, timeout_seconds: float) -> None:
        """TRL calls it while no sample arrives."""
        self._transfer.raise_if_failed()
        self.rollout_worker.check_health(timeout_seconds)

    def _get_published_model_version(self) -> int:
        """TRL calls it for each sample. After a failed sync, no other may follow."""
        self._transfer.raise_if_failed()
        return int(self.model_version)

    def _init_lora_sync(self, model: object) -> bool:
        """Publish the merged model instead of loading an adapter through vLLM's routes."""
        return False

    def _streaming_iter(self) -> NamedTensors:
        """TRL yields a shared parameter once, as the embedding. Every process runs this."""
        yield from super()._streaming_iter()
        model = self.accelerator.unwrap_model(self.model)
        head = model.get_output_embeddings()
        if _is_untied_by_adapter(model) and not hasattr(head, "modules_to_save"):
            modules = model.get_base_model().named_modules()
            name = next(name for name, module in modules if module is head)
            weight = head.weight.detach().to(self.accelerator.device)
            yield f"{name}.weight", weight.full_tensor() if isinstance(weight, DTensor) else weight


def _is_untied_by_adapter(model: Any) -> bool:
    """Return whether PEFT trains a tied embedding or output head apart from the other."""
    if not async_grpo_trainer.is_peft_model(model):
        return False
    embedding, head = model.get_input_embeddings(), model.get_output_embeddings()
    base_weights = [getattr(item, "original_module", item).weight for item in (embedding, head)]
    has_lora = hasattr(embedding, "base_layer")  # TRL refuses LoRA on the output head.
    return base_weights[0] is base_weights[1] and (has_lora or embedding.weight is not head.weight)


def _list_float32_patterns(model: Any, dtype: torch.dtype | None) -> set[str]:
    """Match the tensors that transformers keeps in float32, also under their checkpoint names."""
    kept_modules = [*(model._keep_in_fp32_modules_strict or ())]
    if dtype == torch.float16:
        kept_modules += model._keep_in_fp32_modules or ()
    patterns = {f"*{name}*" for name in kept_modules}
    base_model = model.get_base_model() if async_grpo_trainer.is_peft_model(model) else model
    checkpoint_names: list[str] = []
    for name, tensor in async_grpo_trainer._iter_vllm_named_params(model):
        if any(fnmatchcase(name, pattern) for pattern in patterns):
            placeholder = torch.empty(tensor.shape, device="meta")
            checkpoint_names += revert_weight_conversion(base_model, {name: placeholder})
    # One pattern covers every layer, because each tensor is matched against each pattern.
    return patterns | {re.sub(r"\.\d+\.", ".*[0-9].", name) for name in checkpoint_names}


class _WeightTransfer:
    """The trainer's `weight_transfer`. TRL calls it on the main process only."""

    def __init__(self, trainer: Any, publisher: Publisher | None, dtype: str | None) -> None:
        self._trainer = trainer
        self._given_publisher = publisher
        self._dtype = parse_dtype(dtype)
        self._resources = contextlib.ExitStack()
        self._future: Future[Any] | None = None  # Of the last sync.

    def init_weight_transfer(self) -> None:
        """Start a run: one call of `train`."""
        trainer, resources = self._trainer, self._resources
        self._run_id = trainer.rollout_worker._loop_kwargs["run_id"] = uuid.uuid4().hex
        self._has_published = False
        self._model_files = resources.enter_context(tempfile.TemporaryDirectory())
        self._publisher = self._given_publisher or resources.enter_context(Publisher())
        mixed_dtype = "bfloat16" if trainer.args.bf16 else "float16" if trainer.args.fp16 else None
        self._dtype = self._dtype or parse_dtype(mixed_dtype)
        model = trainer.accelerator.unwrap_model(trainer.model)
        self._keep_patterns = _list_float32_patterns(model, self._dtype)
        configuration = copy.deepcopy(model.config)
        configuration.dtype = self._dtype or model.dtype
        if _is_untied_by_adapter(model):
            configuration.tie_word_embeddings = False
            configuration.get_text_config().tie_word_embeddings = False
        for component in (configuration, model.generation_config, trainer.processing_class):
            component.save_pretrained(self._model_files)

    def send_weights(self, iterator: NamedTensors) -> None:
        trainer = self._trainer
        metadata = {
            "run_id": self._run_id,
            "global_step": trainer.state.global_step,
            "model_version": trainer.model_version,
        }
        tensors = cast_tensors(iterator, self._dtype, self._keep_patterns)
        self._future = future = self._publisher.publish_async(
            tensors, metadata, extra_files=self._model_files
        )
        if not self._has_published:
            self._publisher.wait_for_fleet(
                future.result().version, START_FLEET_FRACTION, trainer.args.vllm_server_timeout
            )
            self._has_published = True

    def raise_if_failed(self) -> None:
        if self._future is not None and self._future.done():
            future, self._future = self._future, None
            future.result()

    def pause(self) -> None:
        """Requests in flight continue on their own version."""

    def resume(self) -> None:
        """Nothing was paused."""

    def destroy(self) -> None:
        self._resources.close()
