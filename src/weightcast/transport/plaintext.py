"""Keeps traffic without TLS on loopback, unless the operator allows it to leave the machine."""

import ipaddress
from collections.abc import Iterable

from weightcast.config import ALLOW_PLAINTEXT_VARIABLE, ClusterConfig
from weightcast.errors import AuthenticationError, ConfigurationError
from weightcast.system.redaction import redact_url
from weightcast.transport.resolver import look_up_host, resolve_host

_EXPOSURE = "anyone on the network path could read the weights, the prompts and the API key"
_ALTERNATIVE = f"or set {ALLOW_PLAINTEXT_VARIABLE}=1 on a trusted network"
_SERVER_REMEDY = 'run eval "$(weightcast certificates DIRECTORY HOST...)" to turn TLS on'
_CLIENT_REMEDY = "set WEIGHTCAST_TLS_CA_FILE to the ca.pem of `weightcast certificates`"


def check_server_host(config: ClusterConfig, host: str, action: str) -> None:
    """Raise ConfigurationError unless a server may `action`, such as "listen on HOST:PORT"."""
    if _is_limited_to_loopback(config) and not _is_loopback_host(host):
        raise ConfigurationError(
            f"cannot {action} without TLS, because {_EXPOSURE}: {_SERVER_REMEDY}, {_ALTERNATIVE}"
        )


def check_peer_addresses(config: ClusterConfig, address: str, ip_addresses: Iterable[str]) -> None:
    """Raise AuthenticationError unless `address`, which has `ip_addresses`, may be dialed."""
    if _is_limited_to_loopback(config) and not all(map(_is_loopback, ip_addresses)):
        raise AuthenticationError(
            f"cannot connect to {address} without TLS, because {_EXPOSURE}: {_CLIENT_REMEDY}, "
            f"{_ALTERNATIVE}"
        )


async def check_peer_host(config: ClusterConfig, address: str, host: str) -> None:
    """Like `check_peer_addresses`. A lookup, if one is needed, can raise OSError."""
    if _is_limited_to_loopback(config):
        check_peer_addresses(config, address, await resolve_host(host))


def check_http_host(config: ClusterConfig, url: str, host: str) -> None:
    """Raise ConfigurationError unless the API key may go to `url`, which does not use HTTPS."""
    if not (config.allows_plaintext or _is_loopback_host(host)):
        raise ConfigurationError(
            f"cannot send requests to {redact_url(url)} without TLS, because {_EXPOSURE}: use an "
            f"https:// URL, {_ALTERNATIVE}"
        )


def _is_limited_to_loopback(config: ClusterConfig) -> bool:
    return config.tls is None and not config.allows_plaintext


def _is_loopback_host(host: str) -> bool:
    """A name without an address here may have one on another machine. The lookup blocks."""
    try:
        return all(map(_is_loopback, look_up_host(host)))
    except OSError:
        return False


def _is_loopback(ip_address: str) -> bool:
    address = ipaddress.ip_address(ip_address)
    return (getattr(address, "ipv4_mapped", None) or address).is_loopback
