"""Recognizes the entries of a directory that model loaders read."""

import fnmatch
import re
from collections.abc import Set
from pathlib import Path

from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import (
    ADAPTER_CONFIGURATION_NAME,
    ADAPTER_STEM,
    CONFIGURATION_NAME,
    INDEX_SUFFIX,
    decode_configuration,
    decode_shard_index,
)
from weightcast.format.safetensors import MAX_HEADER_SIZE


def compile_patterns(patterns: str) -> re.Pattern[str]:
    """Match a name against any of the whitespace-separated shell `patterns`, ignoring case."""
    return re.compile("|".join(map(fnmatch.translate, patterns.split())), re.IGNORECASE)


# No `*_config.json`: trainers save their own settings under such names.
_SETTINGS_NAME = compile_patterns("""
    config.json generation_config.json adapter_config.json base_model.json
    quantize_config.json quant_config.json quantization_config.json hf_quant_config.json
    preprocessor_config.json video_preprocessor_config.json processor_config.json
    audio_tokenizer_config.json model_index.json scheduler_config.json
    tokenizer.json tokenizer_config.json special_tokens_map.json added_tokens.json normalizer.json
    vocab.json vocab.txt vocab.bpe merges.txt tekken.json *.model tokenizer.model.* *.tiktoken *.spm
    chat_template.json *.jinja
""")
_SETTINGS_DIRECTORY_NAME = compile_patterns(
    "additional_chat_templates tokenizer tokenizer_[0-9] processor feature_extractor scheduler"
)
_WEIGHT_NAME = compile_patterns("""
    *.safetensors *.index.json *.index.*.json *.bin *.pt *.pth *.ckpt *.ckpt.* *.distcp *.pkl *.npy
    *.npz *.gguf *.ggml *.onnx *.onnx_data *.onnx.data *.h5 *.hdf5 *.keras *.pb *.tflite *.msgpack
    *.ot *.mlmodel *.nemo *.pdparams *.engine
""")
# In order of preference. Data sets and rollouts also use the other suffixes of `_WEIGHT_NAME`.
_CHECKPOINT_FORMATS = (
    compile_patterns(f"*.safetensors *{INDEX_SUFFIX} *.safetensors.index.*.json *.gguf"),
    compile_patterns(f"pytorch_model*.bin pytorch_model.bin.index.json {ADAPTER_STEM}.bin"),
)
_MODEL_NAME = compile_patterns("""
    *model* *weight* *param* *checkpoint* *ckpt* consolidated* policy* actor* critic*
    *.distcp *.ggml *.onnx* *.keras *.tflite *.nemo *.engine
""")
# Data sets and rollouts are saved as safetensors too, so that suffix alone identifies no model.
_LOADER_WEIGHT_NAME = re.compile(
    r"(((adapter_|(diffusion_)?pytorch_)?model|consolidated)([.].*|-\d.*)?"
    r"[.](safetensors|bin)|.*[.]gguf|.*[.]safetensors[.]index[.].*json)",
    re.IGNORECASE,
)
_COMPONENT_NAME = re.compile(r"(policy|value|actor|critic)(_head)?|(.*[-_])?model", re.IGNORECASE)
_MODEL_TYPE_KEYS = frozenset({"model_type", "architectures", "_class_name"})
_PIPELINE_INDEX_NAME = "model_index.json"
_STEP_DIRECTORY_NAME = re.compile(r"(checkpoint|ckpt|(global_)?step|epoch|iter)[-_]?\d+")
_SHARD_NAME = re.compile(r"model-\d+-of-\d+\.safetensors")
# The `.fp16` of `model.fp16.safetensors`, `model.fp16-00001-of-00002.safetensors` and their index.
_VARIANT_INFIX = re.compile(r"\.(fp8|fp16|bf16|fp32|ema|non_ema)(?=[-.])")
_SINGLE_FILE_NAME = "model.safetensors"
_INDEX_NAME = f"model{INDEX_SUFFIX}"
_RELATIVE_IMPORT = re.compile(r"^\s*from\s+\.(\w+|\s+import\s+(?:\([^)]*|.*))", re.MULTILINE)


def is_weight_file(name: str) -> bool:
    return _WEIGHT_NAME.match(name) is not None and not name.startswith(("tokenizer", "vocab"))


def may_belong_to_model(name: str) -> bool:
    """Return whether `name` is that of a model's weights, settings, code or component."""
    return bool(
        is_weight_file(name)
        or _SETTINGS_NAME.match(name)
        or _SETTINGS_DIRECTORY_NAME.match(name)
        or _COMPONENT_NAME.fullmatch(name)
        or name == "params.json"
        or name.endswith(".py")
    )


def select_model_names(directory: Path, names: Set[str], *, skips_weights: bool) -> set[str]:
    """Return those of the entry `names` of `directory` that belong to a model. Raises OSError."""
    directory_names = {name for name in names if (directory / name).is_dir()}
    file_names = names - directory_names
    selected = set(filter(_SETTINGS_NAME.match, file_names))
    selected |= _select_code_names(directory, file_names, selected)
    selected.update(filter(_SETTINGS_DIRECTORY_NAME.match, directory_names))
    if skips_weights:
        return selected
    weight_names = _select_weight_names(directory, file_names)
    if not any(map(_is_model_name, weight_names)) and any(
        _is_model_name(path.name)
        for name in directory_names
        for path in (directory / name).iterdir()
    ):
        weight_names = set()  # A run's directory, whose own files are data.
    elif (
        weight_names
        and not any(map(_MODEL_NAME.match, weight_names))
        and not _has_model_layout(directory, file_names)
        and any(_has_model(directory / name) for name in directory_names)
    ):
        if _PIPELINE_INDEX_NAME not in file_names:
            raise InvalidWeightsError(
                f"{directory} has a model in a subdirectory, and {min(weight_names)!r} may be "
                "data: pass the directory of one checkpoint, or omit one of the two with "
                "exclude=PATTERN or --exclude"
            )
        weight_names = set()
    if any(name.startswith("consolidated") for name in weight_names):
        selected |= file_names & {"params.json"}  # The configuration of that layout.
    # Without weights of its own, a model has components, such as `policy/` and `value/`.
    return selected | (weight_names or {n for n in directory_names if _is_component(directory / n)})


def _is_model_name(name: str) -> bool:
    patterns = (*_CHECKPOINT_FORMATS, _MODEL_NAME)
    return is_weight_file(name) and any(pattern.match(name) for pattern in patterns)


def _is_component(directory: Path) -> bool:
    return not _STEP_DIRECTORY_NAME.fullmatch(directory.name) and _has_model(directory)


def _has_model(directory: Path) -> bool:
    """Return whether a name or a configuration identifies files of `directory` as weights."""
    names = {path.name for path in directory.iterdir()}
    if not any(pattern.match(name) for name in names for pattern in _CHECKPOINT_FORMATS):
        return False
    return bool(_COMPONENT_NAME.fullmatch(directory.name)) or _has_model_layout(directory, names)


def _has_model_layout(directory: Path, names: Set[str]) -> bool:
    if any(map(_LOADER_WEIGHT_NAME.fullmatch, names)):
        return True
    path = directory / CONFIGURATION_NAME
    return path.is_file() and not _MODEL_TYPE_KEYS.isdisjoint(
        decode_configuration(_read_file(path), str(path))
    )


def _select_weight_names(directory: Path, names: Set[str]) -> set[str]:
    """Return one copy of the weights."""
    weight_names = set(filter(is_weight_file, names))
    for pattern in (*_CHECKPOINT_FORMATS, _MODEL_NAME):
        if format_names := set(filter(pattern.match, weight_names)):
            weight_names = format_names
            break
    if _SINGLE_FILE_NAME in names and names.isdisjoint(_read_shard_names(directory, names)):
        # `save_pretrained` leaves the index behind when it replaces shards with a single file.
        weight_names.discard(_INDEX_NAME)
    has_configuration = not names.isdisjoint({CONFIGURATION_NAME, ADAPTER_CONFIGURATION_NAME})
    if has_configuration and (loaded_names := _select_loaded_names(directory, weight_names)):
        return loaded_names | {name for name in weight_names if name.endswith(".gguf")}
    default_names = {name for name in weight_names if not _VARIANT_INFIX.search(name)}
    default_stems = set(map(_get_stem, default_names))
    return default_names | {name for name in weight_names if _get_stem(name) not in default_stems}


def _get_stem(name: str) -> str:
    return re.split(r"\.|-\d+-of-", name)[0]


def _select_loaded_names(directory: Path, names: Set[str]) -> set[str]:
    """Return the safetensors files that `from_pretrained` reads."""
    shard_names = _read_shard_names(directory, names) or filter(_SHARD_NAME.fullmatch, names)
    return {_SINGLE_FILE_NAME, _INDEX_NAME, f"{ADAPTER_STEM}.safetensors", *shard_names} & names


def _read_shard_names(directory: Path, names: Set[str]) -> set[str]:
    if _INDEX_NAME not in names:
        return set()
    return set(decode_shard_index(_read_file(directory / _INDEX_NAME), _INDEX_NAME).values())


def _select_code_names(directory: Path, names: Set[str], settings_names: Set[str]) -> set[str]:
    """Return the Python modules that an `auto_map` names, and those that they import."""
    candidates = {name for name in names if name.endswith(".py")}
    references = [
        str(decode_configuration(_read_file(directory / name), name).get("auto_map", ""))
        for name in settings_names
        if candidates and name.endswith(CONFIGURATION_NAME)
    ]
    selected: set[str] = set()
    while references:
        module_names = {f"{word}.py" for word in re.findall(r"\w+", references.pop())}
        for name in module_names & candidates - selected:
            selected.add(name)
            code = _read_file(directory / name).decode(errors="replace")
            references += _RELATIVE_IMPORT.findall(code)
    return selected


def _read_file(path: Path) -> bytes:
    if path.is_fifo():  # Opening it would block.
        return b""
    with path.open("rb") as file:
        return file.read(MAX_HEADER_SIZE)
