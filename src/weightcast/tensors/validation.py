"""Checks that stop a version which an engine would load wrongly, or only in part."""

import re
from collections.abc import Callable, Container, Mapping
from typing import Any, TypeVar

from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import (
    ADAPTER_CONFIGURATION_NAME,
    ADAPTER_STEM,
    CONFIGURATION_NAME,
    INDEX_SUFFIX,
    decode_configuration,
    decode_shard_index,
    format_names,
)
from weightcast.format.safetensors import MAX_HEADER_SIZE, TensorSpec, build_schema, get_name_prefix
from weightcast.tensors.source import (
    SegmentSlice,
    Source,
    SourceFile,
    are_segments_equal,
    read_segment,
)
from weightcast.tensors.tied_tensors import is_embedding_name

ContentT = TypeVar("ContentT")

ADAPTER_PREFIX = "base_model.model."  # PEFT puts it before every name.
# What torch.compile, activation checkpointing and FSDP add at any depth, and DDP at the start.
WRAPPER_NAME = re.compile(
    r"\b_(?:orig_mod|checkpoint_wrapped_module|fsdp_wrapped_module)\.|^module\."
)
_UNMERGED_NAME = re.compile(r"^base_model\.model\.|\b_flat_param$")
# `add_adapter` of transformers injects PEFT's layers without a prefix.
_INJECTED_NAME = re.compile(rf"{_UNMERGED_NAME.pattern}|\.base_layer\.|\.lora_[AB]\.")
_PEFT_CODE = re.compile(rb"peft|base_layer|lora_[AB]\b")
# PEFT nests the factors of a module's several fused parameters under `base_layer`.
_NAMED_ADAPTER_NAME = re.compile(
    r"\.base_layer\.(?!base_layer\.|lora_[AB]\.weight$)|\.lora_[AB]\.\w+\.weight$"
)
_OUTPUT_HEAD_NAME = "lm_head.weight"
_TORCH_INDEX_NAME = "pytorch_model.bin.index.json"
_SHARD_NAME = re.compile(
    r"(.*)-(\d{5})-of-(\d{5})\.(safetensors|gguf|(?<=pytorch_model-\d{5}-of-\d{5}\.)bin)"
)


def check_model_layout(source: Source) -> None:
    """Raise if a Hugging Face model or adapter is incomplete, or has names that no loader reads."""
    if len(source.headers) > 1:
        build_schema(source.headers)  # Refuses a tensor that is in two shards.
    file_names = {file.name for file in source.files}
    for file in source.files:
        if file.name.endswith(INDEX_SUFFIX):
            _check_index(file, source.headers.keys(), source)
        elif file.name.endswith(_TORCH_INDEX_NAME):
            # Loaders prefer a single file to the index, which `save_pretrained` may leave behind.
            if file.name.removesuffix(".index.json") not in file_names:
                _check_index(file, file_names, source)
        elif file.name.endswith("config.json") and "/" not in file.name and source.headers:
            settings = read_configuration(file)
            if file.name == CONFIGURATION_NAME and settings.get("tie_word_embeddings") is True:
                _check_tied_output_head(source)
        elif file.name == "tokenizer.json" and source.headers:
            _check_last_character(file)
    _check_tensor_names(source)
    shard_numbers: dict[tuple[str, int, str], set[int]] = {}
    for file in source.files:
        if match := _SHARD_NAME.fullmatch(file.name):
            shard_numbers.setdefault((match[1], int(match[3]), match[4]), set()).add(int(match[2]))
    for (stem, shard_count, suffix), numbers in shard_numbers.items():
        if len(numbers) < shard_count:
            missing_number = min(set(range(1, shard_count + 1)) - numbers)
            raise InvalidWeightsError(
                f"shard {stem}-{missing_number:05}-of-{shard_count:05}.{suffix} is missing"
            )
        prefix, single_name = get_name_prefix(stem), f"{stem}.{suffix}"
        if (
            single_name.removeprefix(prefix) in ("model.safetensors", "pytorch_model.bin")
            and prefix + CONFIGURATION_NAME in file_names
            and file_names.isdisjoint({single_name, f"{single_name}.index.json"})
        ):
            raise InvalidWeightsError(
                f"{single_name}.index.json is missing, without which loaders do not find the shards"
            )


def read_configuration(file: SourceFile) -> dict[str, Any]:
    return decode_configuration(read_segment(file, MAX_HEADER_SIZE), file.name)


def _check_last_character(file: SourceFile) -> None:
    """Detect a JSON object that is still being written, without parsing megabytes."""
    end = bytearray(min(file.length, 16))
    file.copy_to(file.length - len(end), memoryview(end))
    if not end.rstrip().endswith(b"}"):
        raise InvalidWeightsError(f"{file.name} is not valid JSON: it does not end with a brace")


def _check_tied_output_head(source: Source) -> None:
    """A cast gives a tied head its own storage. Some loaders read it, and others the embedding."""
    if not all(file.is_local for file in source.files):
        return  # DistributedPublisher compares them once the ranks have exchanged their shards.
    contents = {
        tensor.name: SegmentSlice(source.files[file_index], tensor.offset, tensor.length)
        for file_index, tensor in locate_tied_tensors(source)
    }
    check_tied_contents(contents, are_segments_equal)


def locate_tied_tensors(source: Source) -> list[tuple[int, TensorSpec]]:
    """Return the output head and the embeddings of its type, each with the index of its file.

    The result is empty unless both are stored.
    """
    tensors = {
        tensor.name: (file_index, tensor)
        for file_index, file in enumerate(source.files)
        if file.header is not None and "/" not in file.name
        for tensor in file.header.tensors
        if ".layers." not in tensor.name
    }
    if _OUTPUT_HEAD_NAME not in tensors:
        return []
    _, head = tensors[_OUTPUT_HEAD_NAME]
    embeddings = [
        (file_index, tensor)
        for file_index, tensor in tensors.values()
        if (tensor.dtype, tensor.shape) == (head.dtype, head.shape)
        and is_embedding_name(tensor.name)
    ]
    return [tensors[_OUTPUT_HEAD_NAME], *embeddings] if embeddings else []


def check_tied_contents(
    contents: Mapping[str, ContentT], are_equal: Callable[[ContentT, ContentT], bool]
) -> None:
    """Raise unless the head equals an embedding. `contents` covers `locate_tied_tensors`."""
    names = [name for name in contents if name != _OUTPUT_HEAD_NAME]
    if names and not any(are_equal(contents[_OUTPUT_HEAD_NAME], contents[n]) for n in names):
        raise InvalidWeightsError(
            f"{CONFIGURATION_NAME} has tie_word_embeddings=true, but {_OUTPUT_HEAD_NAME} differs "
            f"from {format_names(names)}: set it to false, or tie them in the learner"
        )


def _may_create_peft_layers(files: Mapping[str, SourceFile]) -> bool:
    """Return whether the model's own code may, as Phi-4-multimodal's does."""
    if CONFIGURATION_NAME not in files:
        return False
    if (auto_map := read_configuration(files[CONFIGURATION_NAME]).get("auto_map")) is None:
        return False
    modules = [file for name, file in files.items() if name.endswith(".py")]
    is_elsewhere = not modules or "--" in str(auto_map)  # As in REPOSITORY--modeling.Class.
    return is_elsewhere or any(_PEFT_CODE.search(read_segment(m, MAX_HEADER_SIZE)) for m in modules)


def _check_tensor_names(source: Source) -> None:
    files = {file.name: file for file in source.files}
    has_own_layers = bool(source.headers) and _may_create_peft_layers(files)
    for file_name, header in source.headers.items():
        if file_name.startswith(ADAPTER_STEM) and ADAPTER_CONFIGURATION_NAME in files:
            pattern = _NAMED_ADAPTER_NAME
            remedy = (
                "publish peft.get_peft_model_state_dict(model), and pass "
                "save_embedding_layers=False to it or to save_pretrained"
            )
        elif "/" not in file_name and CONFIGURATION_NAME in files:
            pattern = _UNMERGED_NAME if has_own_layers else _INJECTED_NAME
            remedy = (
                "publish the state_dict of the plain or merged model, or an adapter with its "
                f"{ADAPTER_CONFIGURATION_NAME}"
            )
        else:
            continue
        if names := [
            tensor.name
            for tensor in header.tensors
            if pattern.search(tensor.name) or WRAPPER_NAME.search(tensor.name)
        ]:
            raise InvalidWeightsError(
                f"{file_name} has tensors with a training wrapper's names, which no loader reads: "
                f"{format_names(names)}; {remedy}"
            )


def _read_shard_index(file: SourceFile) -> dict[str, set[str]]:
    """Return the tensor names that an index assigns to each file of the version."""
    file_names = decode_shard_index(read_segment(file, MAX_HEADER_SIZE), file.name)
    names_by_shard: dict[str, set[str]] = {}
    for tensor_name, shard_name in file_names.items():
        names_by_shard.setdefault(get_name_prefix(file.name) + shard_name, set()).add(tensor_name)
    return names_by_shard


def _check_index(file: SourceFile, shard_names: Container[str], source: Source) -> None:
    for shard_name, expected_names in _read_shard_index(file).items():
        if shard_name not in shard_names:
            raise InvalidWeightsError(f"{file.name} refers to {shard_name!r}, which is missing")
        if (header := source.headers.get(shard_name)) is None:  # It is a `torch.save` file.
            continue
        missing_names = expected_names - {tensor.name for tensor in header.tensors}
        if missing_names := missing_names - header.aliases.keys():
            raise InvalidWeightsError(
                f"{shard_name} lacks tensors that {file.name} assigns to it: "
                f"{format_names(missing_names)}"
            )
