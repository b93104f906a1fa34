"""Loads a version into a Hugging Face model that has exactly the published tensors.

`from_pretrained` on a directory selects files by name, applies an adapter only if peft is
installed, casts, and merely warns about missing and unused tensors. It therefore gets the tensors
from memory, and its result is compared with them.
"""

import hashlib
import operator
import re
from collections import Counter
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Any, NamedTuple

import torch
import transformers
from transformers.core_model_loading import revert_weight_conversion

from weightcast.engines.checkpoint_settings import Settings, read_settings
from weightcast.engines.transformers.config import (
    list_unused_attention_settings,
    refuse_noncausal_model,
    refuse_quantized_model,
)
from weightcast.engines.transformers.template import (
    NetworkTemplate,
    assign_tensors,
    create_template,
    list_network_tensors,
)
from weightcast.errors import InsufficientSpaceError, InvalidWeightsError
from weightcast.format.model_files import decode_configuration, format_names, is_legacy_buffer
from weightcast.format.model_settings import list_eos_token_ids
from weightcast.format.safetensors import SAFETENSORS_SUFFIX
from weightcast.patcher.checkpoint import Checkpoint
from weightcast.patcher.tensor_copy import TensorCopy
from weightcast.system.available_memory import MemoryLimitError
from weightcast.system.memory_reservation import reserve_memory

_COMPUTE_DTYPES = (torch.bfloat16, torch.float16, torch.float32)
_LOCAL_OPTIONS: dict[str, Any] = {"local_files_only": True, "trust_remote_code": False}
_VISION_PATTERN = r"^(vision_model|multi_modal_projector)\."  # Requests with images are refused.
_EXPERT_PATTERN = re.compile(r"\.experts\.\d+\.")

Tensors = dict[str, torch.Tensor]


class LoadedModel(NamedTuple):
    network: Any
    tokenizer: Any
    settings: Settings
    copy: TensorCopy | None = None


class ModelLoader:
    """Loads version directories. It never runs their code or unpickles their files.

    With a `device`, each model has a private copy there. Otherwise it runs on the mapped files.
    `run_exclusively(function)` must keep every forward pass from overlapping `function`, because
    `from_pretrained` changes torch's global default dtype.
    """

    def __init__(
        self,
        device: torch.device | None = None,
        run_exclusively: Callable[[Callable[[], Any]], Any] = operator.call,
    ) -> None:
        self._device = device
        self._run_exclusively = run_exclusively
        self._other_files_digest = b""
        self._tokenizer: Any = None
        self._settings: Settings = {}
        self._template: NetworkTemplate | None = None
        self._spare_copy: TensorCopy | None = None
        transformers.utils.logging.disable_progress_bar()  # type: ignore[no-untyped-call]

    def release_model(self, model: LoadedModel) -> None:
        """The model will run no more, so the next load may patch its copy."""
        self._spare_copy = model.copy

    def load_model(self, directory: Path) -> LoadedModel:
        if (directory / "adapter_config.json").exists():
            raise InvalidWeightsError(
                "the version has adapter_config.json, but names no base version: publish the "
                "adapter with base=(MODEL, VERSION), or publish the merged model"
            )
        for pattern in ("config.json", "tokenizer*"):
            if not any(directory.glob(pattern)):
                raise InvalidWeightsError(
                    f"the version has no {pattern}: publish a Hugging Face model directory, "
                    "or pass one as extra_files"
                )
        refuse_quantized_model(directory)
        try:
            if (digest := _hash_other_files(directory)) != self._other_files_digest:
                self._tokenizer, self._template = _load_tokenizer(directory), None
                self._settings, self._other_files_digest = read_settings(directory), digest
            network = self._load_network(checkpoint := Checkpoint(directory))
            if self._device is None:
                return LoadedModel(network, self._tokenizer, self._settings)
            tensor_copy, self._spare_copy = self._spare_copy or TensorCopy(self._device), None
            tensor_copy.load_tensors(checkpoint, list_network_tensors(network))
            assign_tensors(network, tensor_copy.tensors)
            return LoadedModel(network, self._tokenizer, self._settings, tensor_copy)
        except InvalidWeightsError:
            raise
        except (MemoryLimitError, torch.OutOfMemoryError) as error:
            raise InsufficientSpaceError(
                f"the transformers engine cannot copy the weights: {error.args[-1]}"
            ) from error
        except Exception as error:  # transformers has no base class for its exceptions.
            raise InvalidWeightsError(f"transformers cannot load the version: {error}") from error

    def _load_network(self, checkpoint: Checkpoint) -> Any:
        published = dict(checkpoint.tensors)
        unaligned_names = [name for name in published if _is_unaligned(published[name])]
        with reserve_memory(sum(published[name].nbytes for name in unaligned_names)):
            published |= {name: published[name].clone() for name in unaligned_names}
        dtype = _select_dtypes(published)[0]
        if self._template is not None:
            with reserve_memory(_estimate_conversion_bytes(published, dtype)):
                network = self._template.create_network(published)
                if network is not None and not any(_compare_tensors(network, published).values()):
                    return network
            del network
        network = self._run_exclusively(lambda: _load_network(checkpoint.directory, published))
        _raise_for_names(network, {"changed by the load": _list_overwritten(checkpoint, published)})
        # Any other dtype was chosen for this version's values.
        self._template = create_template(network, published) if network.dtype == dtype else None
        return network


def _hash_other_files(directory: Path) -> bytes:
    hasher = hashlib.sha256()
    for path in sorted(directory.rglob("*")):
        if path.is_file() and path.suffix != SAFETENSORS_SUFFIX:
            with path.open("rb") as file:
                digest = hashlib.file_digest(file, "sha256").digest()
            hasher.update(bytes(path.relative_to(directory)) + b"\0" + digest)
    return hasher.digest()


def _load_tokenizer(directory: Path) -> Any:
    tokenizer = transformers.AutoTokenizer.from_pretrained(directory, **_LOCAL_OPTIONS)
    # Without its files, a tokenizer is created with special tokens only.
    file_names = sorted(tokenizer.vocab_files_names.values())
    if file_names and not any((directory / n).exists() for n in ("tokenizer.json", *file_names)):
        raise InvalidWeightsError(f"the version has no vocabulary: expected one of {file_names}")
    return tokenizer


def _load_network(directory: Path, published: Tensors) -> Any:
    for dtype in _select_dtypes(published):
        with reserve_memory(_estimate_conversion_bytes(published, dtype)):
            network, report = _create_network(directory, published, dtype)
            unused_names = {n for n in report["unexpected_keys"] if not _is_ignorable(network, n)}
            _raise_for_names(
                network,
                {
                    "unused": unused_names,
                    "missing": report["missing_keys"],
                    "of another shape": [
                        f"{name} is {list(shape)}, expected {list(expected_shape)}"
                        for name, shape, expected_shape in report["mismatched_keys"]
                    ],
                },
            )
            differences = _compare_tensors(network, published)
        if not any(differences.values()):
            break
    _raise_for_names(network, differences)
    return network


def _list_overwritten(checkpoint: Checkpoint, published: Tensors) -> list[str]:
    """Parameters share the memory of `published`, so only a second mapping shows a write."""
    stored = Checkpoint(checkpoint.directory).tensors
    return [name for name, tensor in published.items() if not _is_equal(tensor, stored[name])]


def _is_unaligned(tensor: torch.Tensor) -> bool:
    return tensor.data_ptr() % tensor.element_size() != 0


def _estimate_conversion_bytes(published: Tensors, dtype: torch.dtype) -> int:
    """A cast makes one copy. Experts are fused in one, and `_compare_tensors` splits them again."""
    return dtype.itemsize * sum(
        tensor.numel() * (2 if _EXPERT_PATTERN.search(name) else tensor.dtype != dtype)
        for name, tensor in published.items()
        if tensor.is_floating_point()
    )


def _select_dtypes(published: Tensors) -> list[torch.dtype]:
    """Return the main stored dtype, which needs no copy, then one that rounds no other."""
    byte_counts: Counter[torch.dtype] = Counter()
    for tensor in published.values():
        if tensor.dtype in _COMPUTE_DTYPES:
            byte_counts[tensor.dtype] += tensor.nbytes
    if not byte_counts:
        raise InvalidWeightsError(f"the version has no tensor with a dtype in {_COMPUTE_DTYPES}")
    return list(dict.fromkeys([byte_counts.most_common(1)[0][0], torch.float32]))


def _create_network(directory: Path, published: Tensors, dtype: torch.dtype) -> tuple[Any, Any]:
    config = transformers.AutoConfig.from_pretrained(directory, **_LOCAL_OPTIONS)
    model_class: Any = transformers.MODEL_FOR_CAUSAL_LM_MAPPING.get(type(config), None)
    if model_class is None:
        raise InvalidWeightsError(
            f"config.json has model_type={config.model_type!r}, not a causal language model"
        )
    if model_class.config_class is config.sub_configs.get("text_config"):
        config = config.get_text_config()
    for name in list_unused_attention_settings(text_config := config.get_text_config()):
        # The cache would drop tokens that a forward pass attends to. Moshi's setter refuses None.
        vars(text_config)[name] = None
    network, report = model_class.from_pretrained(
        None,
        config=config,
        state_dict=dict(published),
        dtype=dtype,
        ignore_mismatched_sizes=True,  # Reports them, where the exception would name none.
        output_loading_info=True,
        **_LOCAL_OPTIONS,
    )
    refuse_noncausal_model(network.config.get_text_config())
    # The file's sampling defaults must not apply: a request means the same on every version.
    if not (has_own_file := (path := directory / "generation_config.json").exists()):
        path = directory / "config.json"
    end_ids = list_eos_token_ids(decode_configuration(path.read_bytes(), path.name))
    if end_ids or has_own_file:
        network.generation_config.eos_token_id = end_ids
    return network, report


def _is_ignorable(network: Any, name: str) -> bool:
    """Return whether the architecture declares that `name` has no part in generating text."""
    patterns = [_VISION_PATTERN, *(network._keys_to_ignore_on_load_unexpected or ())]
    return is_legacy_buffer(name) or any(re.search(pattern, name) for pattern in patterns)


def _compare_tensors(network: Any, published: Tensors) -> dict[str, Collection[str]]:
    """Return, by kind of difference, the names on which `network` and `published` disagree."""
    state: Tensors = network.state_dict()
    # Most tensors are the published memory itself, so nothing needs to be read.
    shared_keys = {*map(_identify, state.values())} & {*map(_identify, published.values())}
    prefix = f"{network.base_model_prefix}."

    def is_copied(tensor: torch.Tensor) -> bool:
        return _identify(tensor) not in shared_keys

    published_names = {name.removeprefix(prefix) for name in published}
    loaded = {name.removeprefix(prefix): tensor for name, tensor in state.items()}
    named_keys = {_identify(loaded[name]) for name in published_names & loaded.keys()}
    # The rest was renamed, fused or split. Converting it back gives the published names.
    converted = {
        name: tensor
        for name, tensor in state.items()
        if is_copied(tensor) and _identify(tensor) not in named_keys
    }
    reverted = revert_weight_conversion(network, converted) if converted else {}
    reverted = {name.removeprefix(prefix): tensor for name, tensor in reverted.items()}
    named_keys = {_identify(reverted[name]) for name in published_names & reverted.keys()}
    loaded |= reverted
    unused_names, changed_names = [], []
    for name, tensor in published.items():
        if (loaded_tensor := loaded.get(name.removeprefix(prefix))) is not None:
            if not _is_equal(loaded_tensor, tensor):
                changed_names.append(f"{name} of dtype={tensor.dtype}")
        elif is_copied(tensor) and not _is_ignorable(network, name):
            unused_names.append(name)
    missing_names = [name for name in reverted if _identify(reverted[name]) not in named_keys]
    return {"unused": unused_names, "missing": missing_names, "changed by the load": changed_names}


def _identify(tensor: torch.Tensor) -> tuple[object, ...]:
    return tensor.data_ptr(), tensor.dtype, tensor.numel()


def _is_equal(loaded: torch.Tensor, published: torch.Tensor) -> bool:
    """Compare bytes, so a cast passes only if it rounded nothing."""
    if loaded.is_contiguous() and _identify(loaded) == _identify(published):
        return True
    return loaded.shape == published.shape and torch.equal(
        loaded.to(published.dtype).flatten().view(torch.uint8),
        published.flatten().view(torch.uint8),
    )


def _raise_for_names(network: Any, names_by_kind: dict[str, Collection[str]]) -> None:
    differences = [
        f"{len(names)} {kind}: {format_names(names)}"
        for kind, names in names_by_kind.items()
        if names
    ]
    if differences:
        raise InvalidWeightsError(
            f"the version's tensors do not match {type(network).__name__}: {'; '.join(differences)}"
        )
