"""Refuses a release of an engine that has changed a function which its plugin calls or wraps."""

import inspect
import pkgutil
from collections.abc import Mapping
from types import ModuleType

from weightcast.errors import ConfigurationError


def check_signatures(package: ModuleType, signatures: Mapping[str, str], releases: str) -> None:
    """`signatures` has the first parameters of each `MODULE:FUNCTION` below `package`."""
    for name, parameters in signatures.items():
        try:
            function = pkgutil.resolve_name(f"{package.__name__}.{name}")
            actual = " ".join(inspect.signature(function).parameters)
        except (ImportError, AttributeError) as error:
            actual = repr(error)
        if not f"{actual} ".startswith(f"{parameters} "):
            raise ConfigurationError(
                f"{package.__name__} {package.__version__} has changed {name}: expected "
                f"{parameters=}, got {actual!r}. Install release {releases}, or a newer weightcast"
            )
