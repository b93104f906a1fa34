"""Engines by name. Each module is imported on first use, because some import torch."""

import importlib
from dataclasses import dataclass
from pathlib import Path
from types import ModuleType
from typing import Any

from weightcast.engines.interface import Engine, Recomputer
from weightcast.errors import ConfigurationError

# Each module defines create_engine(options). All but "external" define open_recomputer.
ENGINE_MODULES = {
    "standin": "weightcast.engines.standin",
    "transformers": "weightcast.engines.transformers.engine",
    "external": "weightcast.engines.external.engine",
}
DEFAULT_RELOAD_DEADLINE_SECONDS = 30.0  # P4.
DEFAULT_MAX_LOADED_ADAPTERS = 16


@dataclass(frozen=True)
class ServerOptions:
    """The options of the external engine; `cli/worker.py` describes them."""

    server_type: str = ""
    command: str = ""
    url: str = ""
    loads_adapters: bool = False
    timeout_seconds: float = 120.0
    load_timeout_seconds: float = 600.0
    ignored_weights: tuple[str, ...] = ()


@dataclass(frozen=True)
class EngineOptions:
    """The worker's command-line options. Each engine reads those that apply to it."""

    step_interval_seconds: float = 0.0
    step_read_bytes: int = 65536
    load_seconds: float = 0.0
    prefill_seconds_per_token: float = 0.0
    max_loaded_versions: int | None = None
    max_loaded_adapters: int = DEFAULT_MAX_LOADED_ADAPTERS
    device: str = "cpu"
    drain_seconds: float = 10.0
    server: ServerOptions = ServerOptions()


def _import_engine(name: object) -> ModuleType:
    if not isinstance(name, str) or name not in ENGINE_MODULES:
        raise ConfigurationError(f"engine={name!r} is not one of {', '.join(ENGINE_MODULES)}")
    try:
        return importlib.import_module(ENGINE_MODULES[name])
    except ModuleNotFoundError as error:
        raise ConfigurationError(
            f"engine={name!r} needs the module {error.name}: install weightcast[{name}]"
        ) from error


def create_engine(name: str, options: EngineOptions) -> Engine:
    if options.device != "cpu" and name != "transformers":
        raise ConfigurationError(f"--device {options.device} needs --engine transformers")
    engine: Engine = _import_engine(name).create_engine(options)
    engine.handoff_window_seconds = options.drain_seconds
    return engine


def open_recomputer(engine_parameters: dict[str, Any], directory: Path) -> Recomputer:
    """Return the function that recomputes outputs from the version's files in `directory`."""
    module = _import_engine(engine_parameters.get("engine"))
    recomputer: Recomputer = module.open_recomputer(engine_parameters, directory)
    return recomputer
