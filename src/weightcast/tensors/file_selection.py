"""Which files of a directory join a version. Every rollout host can read those that do."""

import fnmatch
import logging
import posixpath
import re
from collections.abc import Mapping
from functools import lru_cache

from weightcast.format.model_files import INDEX_SUFFIX, format_names
from weightcast.format.safetensors import Header, get_name_prefix
from weightcast.tensors.source import SourceFile
from weightcast.tensors.validation import read_shard_index

logger = logging.getLogger(__name__)

# Each pattern is matched against the name of one file or directory, ignoring case.
_CREDENTIAL_PATTERNS = """
    *.env *.pem *.key *.p12 *.pfx *.keytab id_rsa* id_dsa* id_ecdsa* id_ed25519* netrc kubeconfig
    credentials credentials.* *[-_]credentials.* secret secret.* secrets secrets.* client_secret*
    service[-_]account*.json token token.txt stored_tokens hf_token* api_key* wandb
"""
# Of the transformers Trainer, Accelerate, DeepSpeed and verl. The arguments may include tokens.
_TRAINING_STATE_PATTERNS = """
    optimizer optimizer.* optimizer_[0-9]* optim.* optim_world_size_* *_optim_states.pt
    extra_state_world_size_* scheduler.pt scheduler.bin scaler.pt rng_state* random_states_*
    training_args.bin trainer_state.json events.out.tfevents.*
"""
_SYSTEM_PATTERNS = "lost+found __pycache__"
_WEIGHT_PATTERNS = """
    *.safetensors *.index.json *.index.*.json *.bin *.pt *.pth *.ckpt *.ckpt.* *.distcp *.pkl *.npy
    *.npz *.gguf *.ggml *.onnx *.onnx_data *.onnx.data *.h5 *.hdf5 *.keras *.pb *.tflite *.msgpack
    *.ot *.mlmodel *.nemo *.pdparams *.engine
"""
# `model.fp16.safetensors`, `model.fp16-00001-of-00002.safetensors` and the like.
_SHARD_NUMBER = r"(?:-\d{5}-of-\d{5})?"
_VARIANT_NAME = re.compile(rf"([^.]+?){_SHARD_NUMBER}\.([^.]+?){_SHARD_NUMBER}\.safetensors")
_SHARD_SUFFIX = re.compile(rf"{_SHARD_NUMBER}\.safetensors$")


def _compile_patterns(*pattern_lists: str) -> re.Pattern[str]:
    patterns = " ".join(pattern_lists).split()
    return re.compile("|".join(map(fnmatch.translate, patterns)), re.IGNORECASE)


_PRIVATE_NAME = _compile_patterns(
    ".*", _CREDENTIAL_PATTERNS, _TRAINING_STATE_PATTERNS, _SYSTEM_PATTERNS
)
_WEIGHT_NAME = _compile_patterns(_WEIGHT_PATTERNS)


def is_private_name(name: str) -> bool:
    """Return whether a directory entry is hidden, a credential, or the state of a trainer."""
    return _PRIVATE_NAME.match(name) is not None


def is_weight_file(name: str) -> bool:
    return _WEIGHT_NAME.match(name) is not None and not name.startswith(("tokenizer", "vocab"))


def drop_superseded_files(files: list[SourceFile]) -> list[SourceFile]:
    """Omit the files that transformers ignores, because other loaders would read them."""
    headers = {file.name: file.header for file in files if file.header is not None}
    dropped_names = _find_variants(headers)
    for file in files:
        # `save_pretrained` leaves the index behind when it replaces shards with a single file.
        if (
            file.name.endswith(INDEX_SUFFIX)
            and file.name.removesuffix(".index.json") in headers
            and headers.keys().isdisjoint(read_shard_index(file))
        ):
            dropped_names.add(file.name)
    log_omitted_files(tuple(file.name for file in files if file.name in dropped_names))
    return [file for file in files if file.name not in dropped_names]


@lru_cache(maxsize=16)  # Successive versions omit the same files, which are logged once.
def log_omitted_files(names: tuple[str, ...]) -> None:
    if names:
        logger.warning("omitted from the version: %s", format_names(map(repr, names)))


def _find_variants(headers: Mapping[str, Header]) -> set[str]:
    """Return the files, and their indexes, that repeat the tensors of the default files."""
    variant_names = set()
    for name, header in headers.items():
        if match := _VARIANT_NAME.fullmatch(posixpath.basename(name)):
            stem = get_name_prefix(name) + match[1]
            tensor_names = {tensor.name for tensor in header.tensors}
            if any(
                tensor.name in tensor_names
                for other_name, other_header in headers.items()
                if _SHARD_SUFFIX.sub("", other_name) == stem
                for tensor in other_header.tensors
            ):
                variant_names |= {name, f"{stem}.safetensors.index.{match[2]}.json"}
    return variant_names
