"""Settings that every process shares: the origin list, the three secrets and TLS."""

import os
import re
import socket
import ssl
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path
from typing import Literal, Self

from weightcast.errors import ConfigurationError

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30

MAX_VERSION_LAG = 3
MAX_LIVE_PIN_SECONDS = 6 * 3600.0  # For `weightcast config set max_pin_seconds`.
# An evaluation's version stays pinned this long, while its requests or its hosts reconnect.
EVALUATION_GRACE_SECONDS = 30.0
DEFAULT_MIN_LEASE_SECONDS = 8.0  # A host then admits through any stall of up to 5.8 s.
MIN_SECRET_LENGTH = 16
ALLOW_PLAINTEXT_VARIABLE = "WEIGHTCAST_ALLOW_PLAINTEXT"
DEFAULT_MODEL = "default"
DEFAULT_ADAPTER_CACHE_BYTES = 2 * GIB
MODELS_DIRECTORY_NAME = "models"
MAX_MODEL_NAME_LENGTH = 64
MAX_MODEL_COUNT = 1024  # In one cluster.

SecretName = Literal["fleet_token", "publish_token", "api_key"]


def read_variable(name: str, override: str | None = None) -> str | None:
    """Return `override`, else the environment variable `name`, or None if the value is blank.

    Surrounding whitespace is removed: a value that was read from a file often ends in a newline.
    """
    return (override or os.environ.get(name, "")).strip() or None


def read_plaintext_setting() -> bool:
    if (value := read_variable(ALLOW_PLAINTEXT_VARIABLE)) not in (None, "0", "1"):
        raise ConfigurationError(f"{ALLOW_PLAINTEXT_VARIABLE}={value!r} is neither 0 nor 1")
    return value == "1"


def is_model_name(model: object) -> bool:
    """Such a name needs no escaping in a path, a URL or a metric label."""
    return (
        isinstance(model, str)
        and len(model) <= MAX_MODEL_NAME_LENGTH
        and re.fullmatch(r"[A-Za-z0-9]([A-Za-z0-9._-]*[A-Za-z0-9])?", model) is not None
    )


def check_model_name(model: str) -> str:
    if not is_model_name(model):
        raise ConfigurationError(
            f"model name {model!r:.100} is invalid: use 1 to {MAX_MODEL_NAME_LENGTH} ASCII "
            "letters, digits, '.', '_' and '-', with a letter or a digit at each end"
        )
    return model


def get_model_directory(directory: Path, model: str) -> Path:
    """Return the directory of `model` within an origin's or an agent's data directory."""
    if model == DEFAULT_MODEL:
        return directory
    return directory / MODELS_DIRECTORY_NAME / check_model_name(model)


def get_model_url(archive_url: str, model: str) -> str:
    """Return the URL of the archive of `model` within a cluster's `archive_url`."""
    if model == DEFAULT_MODEL:
        return archive_url
    return f"{archive_url.rstrip('/')}/{MODELS_DIRECTORY_NAME}/{check_model_name(model)}"


def parse_address(address: str) -> tuple[str, int]:
    """Split `HOST:PORT` or `[IPV6]:PORT`. An empty host means loopback."""
    host, separator, port = address.rpartition(":")
    is_port_valid = port.isdecimal() and len(port) < 10 and 0 < int(port) < 65536
    if not (separator and is_port_valid and host.isprintable() and " " not in host):
        raise ConfigurationError(f"address {address!r} is not HOST:PORT with a port of 1 to 65535")
    return host.strip("[]") or "127.0.0.1", int(port)


def select_advertised_address(listen_address: str, advertised_address: str | None) -> str:
    """Return the address that peers dial. On a wildcard address, that is this host's name."""
    host, port = parse_address(advertised_address or listen_address)
    if host in ("0.0.0.0", "::"):
        return f"{socket.gethostname()}:{port}"
    return advertised_address or listen_address


@dataclass(frozen=True)
class TlsConfig:
    """PEM files. A process that only dials needs `ca_file` alone."""

    ca_file: str | None = None
    certificate_file: str | None = None
    key_file: str | None = None

    @cached_property
    def client_context(self) -> ssl.SSLContext:
        try:
            return ssl.create_default_context(cafile=self.ca_file)
        except OSError as error:
            raise ConfigurationError(f"cannot load TLS ca_file={self.ca_file}: {error}") from error

    @cached_property
    def server_context(self) -> ssl.SSLContext:
        if self.certificate_file is None:
            raise ConfigurationError(
                "TLS is enabled but WEIGHTCAST_TLS_CERTIFICATE_FILE is not set; a server needs it"
            )
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.num_tickets = 0  # Bulk connections are read in one direction only.
        try:
            context.load_cert_chain(self.certificate_file, self.key_file)
        except OSError as error:
            raise ConfigurationError(
                f"cannot load TLS certificate_file={self.certificate_file} "
                f"with key_file={self.key_file}: {error}"
            ) from error
        return context


@dataclass(frozen=True)
class ClusterConfig:
    """How to reach a cluster. A process holds only the secrets that its role needs."""

    origins: tuple[str, ...]
    fleet_token: str | None = field(default=None, repr=False)
    publish_token: str | None = field(default=None, repr=False)
    api_key: str | None = field(default=None, repr=False)
    tls: TlsConfig | None = None
    # Whether traffic may leave loopback if `tls` is None.
    allows_plaintext: bool = field(default_factory=read_plaintext_setting)
    model: str = DEFAULT_MODEL  # Every connection from this config reaches this model's services.

    def __post_init__(self) -> None:
        check_model_name(self.model)

    def select_model(self, model: str) -> Self:
        return replace(self, model=model)

    @property
    def majority_count(self) -> int:
        return len(self.origins) // 2 + 1

    def require_origins(self) -> tuple[str, ...]:
        if not self.origins:
            raise ConfigurationError(
                "no origins are configured: set WEIGHTCAST_ORIGINS or pass --origins HOST:PORT,..."
            )
        return self.origins

    def require_secret(self, name: SecretName) -> str:
        variable = f"WEIGHTCAST_{name.upper()}"
        secret: str | None = getattr(self, name)
        if not secret:
            raise ConfigurationError(f"{variable} is not set")
        if len(secret) < MIN_SECRET_LENGTH:
            raise ConfigurationError(
                f"{variable} has {len(secret)} characters; the minimum is {MIN_SECRET_LENGTH}"
            )
        if name == "api_key" and re.search(r"[\x00-\x1f\x7f]", secret):
            raise ConfigurationError(
                f"{variable} contains a line break or another control character, "
                "which an HTTP header cannot carry"
            )
        if name == "publish_token" and secret in (self.fleet_token, self.api_key):
            raise ConfigurationError(
                f"{variable} equals another secret, so rollout hosts would be able to publish"
            )
        return secret


def load_config(
    origins: str | Sequence[str] | None = None,
    *,
    fleet_token: str | None = None,
    publish_token: str | None = None,
    api_key: str | None = None,
    tls: TlsConfig | None = None,
    model: str | None = None,
) -> ClusterConfig:
    """Read the `WEIGHTCAST_*` environment variables; arguments override them."""
    if origins is None:
        origins = read_variable("WEIGHTCAST_ORIGINS") or ""
    if isinstance(origins, str):
        origins = origins.split(",")
    addresses = tuple(address.strip() for address in origins if address.strip())
    if len({parse_address(address) for address in addresses}) != len(addresses):
        raise ConfigurationError(f"the origin list {','.join(addresses)} repeats an address")
    tls_files = [
        read_variable(f"WEIGHTCAST_TLS_{name}_FILE") for name in ("CA", "CERTIFICATE", "KEY")
    ]
    return ClusterConfig(
        origins=addresses,
        fleet_token=read_variable("WEIGHTCAST_FLEET_TOKEN", fleet_token),
        publish_token=read_variable("WEIGHTCAST_PUBLISH_TOKEN", publish_token),
        api_key=read_variable("WEIGHTCAST_API_KEY", api_key),
        tls=tls or (TlsConfig(*tls_files) if any(tls_files) else None),
        model=DEFAULT_MODEL if model is None else model,
    )
