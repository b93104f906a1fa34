"""The settings of a model directory besides its weights: configuration, tokenizer and templates.

Saving a model rewrites these files, and adds or moves defaults, so their bytes are not comparable.
"""

from pathlib import Path
from typing import Any

from weightcast.engines.default_settings import list_changed_defaults
from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import decode_configuration, format_names
from weightcast.format.model_settings import flatten_settings, list_different_settings

Settings = dict[str, Any]

# Any other file or tokenizer setting that one side omits is taken to be the same on both.
_REQUIRED_SETTINGS = ("chat template", "config.json", "vocabulary")
_QUANTIZATION_FILE_NAMES = ("hf_quant_config.json", "quant_config.json", "quantize_config.json")
_CONFIGURATION_KEY = "content of config.json"
_RELEASE_KEY = "transformers_version"
_RELEASE_SPECIFIC_KEY = "release-specific"  # Settings that only one release saves in one form.


def _read_object(path: Path) -> dict[str, Any]:
    try:
        return decode_configuration(path.read_bytes(), str(path)) if path.exists() else {}
    except OSError as error:
        raise InvalidWeightsError(f"cannot read {str(path)!r}: {error}") from error


def read_settings(directory: Path) -> Settings:
    settings: Settings = {}
    tokenizer = _read_object(directory / "tokenizer.json")
    if (path := directory / "config.json").exists():
        configuration = _read_object(path)
        flattened = dict(flatten_settings(configuration))
        settings = {"config.json": True, _CONFIGURATION_KEY: configuration, **flattened}
        settings[_RELEASE_KEY] = configuration.get(_RELEASE_KEY)
        # Only `model.save_pretrained` writes the architectures, and a Trainer rewrites token IDs.
        settings[_RELEASE_SPECIFIC_KEY] = {
            name: value
            for name, value in flattened.items()
            if not name.endswith(("architectures", "_token_id"))
        } | {name: tokenizer.get(name) for name in ("normalizer", "pre_tokenizer", "decoder")}
    eos = _read_object(directory / "generation_config.json").get("eos_token_id")
    if (eos := settings.get("eos_token_id") if eos is None else eos) is not None:
        settings["eos_token_id"] = sorted(eos) if isinstance(eos, list) else [eos]
    for name in _QUANTIZATION_FILE_NAMES:
        if quantization := _read_object(directory / name):
            settings[name] = quantization
    return settings | _read_tokenizer_settings(directory, tokenizer)


def _read_chat_templates(directory: Path, configuration: dict[str, Any]) -> dict[str, Any]:
    """Return them by name. As in transformers, files replace those of the configuration."""
    paths = {path.stem: path for path in directory.glob("additional_chat_templates/*.jinja")}
    if (path := directory / "chat_template.jinja").exists():
        paths["default"] = path
    if paths:
        return {name: path.read_text(errors="replace") for name, path in paths.items()}
    if isinstance(templates := configuration.get("chat_template") or {}, list):
        return {item.get("name"): item.get("template") for item in templates}
    return templates if isinstance(templates, dict) else {"default": templates}


def _read_tokenizer_settings(directory: Path, tokenizer: dict[str, Any]) -> Settings:
    configuration = _read_object(directory / "tokenizer_config.json")
    settings: Settings = {
        name: token.get("content") if isinstance(token, dict) else token
        for name in ("bos_token", "eos_token", "add_bos_token", "add_eos_token")
        if (token := configuration.get(name)) is not None
    }
    if templates := _read_chat_templates(directory, configuration):
        settings["chat template"] = templates
    for name in ("chat_template.json", "tekken.json"):
        if content := _read_object(directory / name):
            settings[name] = content
    if not tokenizer:
        paths = [path for name in ("*.model", "vocab*", "merges*") for path in directory.glob(name)]
        return settings | {path.name: path.read_bytes() for path in paths}
    model = tokenizer.get("model", {})
    added_tokens = {
        token.get("id"): (token.get("content"), bool(token.get("special")))
        for token in tokenizer.get("added_tokens", ())
    }
    merges = [pair if isinstance(pair, str) else " ".join(pair) for pair in model.get("merges", ())]
    settings["vocabulary"] = (model.get("vocab"), added_tokens, merges)
    post_processor = tokenizer.get("post_processor") or {}
    settings["tokens around a prompt"] = [
        item["SpecialToken"].get("id")
        for processor in post_processor.get("processors", [post_processor])
        for item in processor.get("single", ())
        if "SpecialToken" in item
    ]
    return settings


def list_changed_names(expected: Settings, actual: Settings) -> set[str]:
    """This blocks."""
    names = set(list_different_settings(expected, actual, _REQUIRED_SETTINGS))
    names -= {_CONFIGURATION_KEY, _RELEASE_KEY, _RELEASE_SPECIFIC_KEY}
    if expected.get(_RELEASE_KEY) and expected[_RELEASE_KEY] == actual.get(_RELEASE_KEY):
        first, second = expected[_RELEASE_SPECIFIC_KEY], actual[_RELEASE_SPECIFIC_KEY]
        names |= {name for name in first | second if first.get(name) != second.get(name)}
    elif not names and _CONFIGURATION_KEY in expected:
        names = list_changed_defaults(expected[_CONFIGURATION_KEY], actual[_CONFIGURATION_KEY])
    return names


def read_configuration_file(directory: Path) -> dict[str, Any]:
    return _read_object(directory / "config.json")


def check_adapter_settings(directory: Path, base_settings: Settings) -> None:
    """A trainer saves its tokenizer with an adapter, but requests get the base model's."""
    if names := list_changed_names(read_settings(directory), base_settings):
        raise InvalidWeightsError(
            f"the adapter differs from its base model in {format_names(names)}, which an adapter "
            "cannot change: publish the base model with these files"
        )
