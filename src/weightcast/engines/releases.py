"""The oldest supported release of each server, for its worker and for its plugin."""

import re

from weightcast.errors import ConfigurationError

MINIMUM_RELEASES = {"vLLM": (0, 32, 0), "SGLang": (1, 0, 2)}


def check_release(
    server_name: str, release: str, error_type: type[Exception] = ConfigurationError
) -> None:
    if tuple(map(int, re.findall(r"\d+", release)[:3])) < MINIMUM_RELEASES[server_name]:
        minimum = ".".join(map(str, MINIMUM_RELEASES[server_name]))
        raise error_type(f"{server_name} has {release=}; upgrade it to {minimum} or later")
