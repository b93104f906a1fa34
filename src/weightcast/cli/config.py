"""`weightcast config get` and `weightcast config set`."""

import json
from typing import Annotated, Any

import typer

from weightcast.cli.options import JsonOption, MajorityTimeoutOption, ModelOption, OriginsOption
from weightcast.cli.output import print_result
from weightcast.config import DEFAULT_MODEL
from weightcast.errors import ConfigurationError

_VALUE_TYPES = {"max_pin_seconds": (float, "a number"), "keep_every": (int, "an integer")}

run_config = typer.Typer(help="Read and change a running cluster's settings.", no_args_is_help=True)


def _format_value(value: object) -> str:
    return str(value).removesuffix(".0") if isinstance(value, float) else str(value)


@run_config.command("get")
def run_get(
    name: Annotated[str | None, typer.Argument(help="Default: every setting.")] = None,
    model: ModelOption = DEFAULT_MODEL,
    origins: OriginsOption = None,
    json_output: JsonOption = False,
    timeout_seconds: MajorityTimeoutOption = 15.0,
) -> None:
    """Print the settings, read from a majority of the origins."""
    from weightcast.publisher.settings import SETTING_NAMES, read_settings

    key = name and name.replace("-", "_")
    if key is not None and key not in SETTING_NAMES:
        raise ConfigurationError(f"NAME={name!r:.80} is none of {', '.join(SETTING_NAMES)}")
    settings = read_settings(model=model, timeout_seconds=timeout_seconds, origins=origins)
    if json_output:
        print(json.dumps(settings[key] if key else settings))
    elif key:
        print(_format_value(settings[key]))
    else:
        print("\n".join(f"{item}={_format_value(value)}" for item, value in settings.items()))


@run_config.command("set", context_settings={"ignore_unknown_options": True})  # As in "-1".
def run_set(
    name: Annotated[str, typer.Argument(help=" or ".join(_VALUE_TYPES))],
    value: Annotated[str, typer.Argument(help="The new value. keep_every 0 keeps no version.")],
    model: ModelOption = DEFAULT_MODEL,
    origins: OriginsOption = None,
    timeout_seconds: MajorityTimeoutOption = 30.0,
) -> None:
    """Change a setting. No process needs a restart."""
    from weightcast.publisher.settings import update_settings

    if (key := name.replace("-", "_")) not in _VALUE_TYPES:
        raise ConfigurationError(
            f"NAME={name!r:.80} is not a setting that can change: {' or '.join(_VALUE_TYPES)}"
        )
    value_type, description = _VALUE_TYPES[key]
    try:
        change: dict[str, Any] = {key: value_type(value)}
    except ValueError:
        raise ConfigurationError(f"{key}={value!r:.80} is not {description}") from None
    settings = update_settings(
        **change, model=model, timeout_seconds=timeout_seconds, origins=origins
    )
    print_result(f"{key}={_format_value(settings[key])}")
    if key == "max_pin_seconds" and (seconds := settings["enforced_pin_seconds"]) > settings[key]:
        print_result(
            f"It is enforced in {seconds:g} s, when the pins under the earlier limit have ended."
        )
