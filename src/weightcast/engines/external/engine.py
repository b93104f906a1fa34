"""The external engine: serves versions through a llama.cpp, vLLM or SGLang server."""

import contextlib
from urllib.parse import urlsplit

from weightcast.config import load_config, read_variable
from weightcast.engines.external.client import UNIX_SOCKET_URL, ServerClient
from weightcast.engines.external.modes.adapter_mode import AdapterEngine
from weightcast.engines.external.modes.process_mode import ProcessEngine
from weightcast.engines.external.modes.reload_mode import ReloadEngine
from weightcast.engines.external.server_api import ReloadableServerApi, ServerApi
from weightcast.engines.external.servers.llama_cpp.api import LlamaCppApi
from weightcast.engines.external.servers.sglang.api import SglangApi
from weightcast.engines.external.servers.vllm.api import VllmApi
from weightcast.engines.interface import Engine
from weightcast.engines.registry import EngineOptions
from weightcast.errors import ConfigurationError
from weightcast.system.redaction import redact_url
from weightcast.transport.plaintext import check_http_host

API_KEY_VARIABLE = "WEIGHTCAST_SERVER_API_KEY"
_API_CLASSES: dict[str, type[ServerApi]] = {
    "llama.cpp": LlamaCppApi,
    "vllm": VllmApi,
    "sglang": SglangApi,
}


def create_engine(options: EngineOptions) -> Engine:
    server = options.server
    if (api_class := _API_CLASSES.get(server.server_type)) is None:
        raise ConfigurationError(
            f"--server-type {server.server_type!r} is not one of {', '.join(_API_CLASSES)}"
        )
    if bool(server.command) == bool(server.url):
        raise ConfigurationError("--engine external needs either --server-command or --server-url")
    if server.loads_adapters and not server.url:
        raise ConfigurationError("--server-adapters needs --server-url")
    engine = (
        ProcessEngine(api_class, options) if server.command else _connect_engine(api_class, options)
    )
    engine.max_loaded_versions = engine.max_loaded_versions or options.max_loaded_versions
    engine.load_timeout_seconds = server.load_timeout_seconds
    return engine


def _parse_server_url(url: str) -> tuple[str, str]:
    """Return the base URL, and the path of a Unix socket or an empty string."""
    with contextlib.suppress(ValueError):
        parts = urlsplit(url)
        if parts.scheme == "unix" and parts.path.startswith("/") and not parts.netloc:
            return UNIX_SOCKET_URL, parts.path
        if parts.scheme in ("http", "https") and parts.hostname and parts.port != 0:
            if parts.scheme == "http":
                check_http_host(load_config(origins=()), url, parts.hostname)
            return url.rstrip("/").removesuffix("/v1"), ""
    url = redact_url(url)
    raise ConfigurationError(f"--server-url {url!r} is not http://HOST:PORT or unix:/PATH")


def _connect_engine(api_class: type[ServerApi], options: EngineOptions) -> Engine:
    server = options.server
    if not issubclass(api_class, ReloadableServerApi):
        raise ConfigurationError(f"{server.server_type} cannot reload: use --server-command")
    url, socket_path = _parse_server_url(server.url)
    api_key = read_variable(API_KEY_VARIABLE) or ""
    api = api_class(ServerClient(url, server.timeout_seconds, api_key, socket_path))
    if server.loads_adapters:
        return AdapterEngine(api, server)
    return ReloadEngine(api, server, options.max_loaded_adapters)
