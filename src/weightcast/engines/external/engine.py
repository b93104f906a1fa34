"""The external engine: serves versions through a llama.cpp, vLLM or SGLang server."""

import contextlib
from urllib.parse import urlsplit

from weightcast.config import read_variable
from weightcast.engines.external.adapter_mode import AdapterEngine
from weightcast.engines.external.client import UNIX_SOCKET_URL, ServerClient
from weightcast.engines.external.llama_cpp import LlamaCppApi
from weightcast.engines.external.process_mode import ProcessEngine
from weightcast.engines.external.reload_mode import ReloadEngine
from weightcast.engines.external.server_api import ReloadableServerApi, ServerApi
from weightcast.engines.external.sglang import SglangApi
from weightcast.engines.external.vllm import VllmApi
from weightcast.engines.interface import Engine
from weightcast.engines.registry import EngineOptions, ServerOptions
from weightcast.errors import ConfigurationError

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
        ProcessEngine(api_class, server) if server.command else _connect_engine(api_class, server)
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
            return url.rstrip("/").removesuffix("/v1"), ""
    raise ConfigurationError(f"--server-url {url!r} is not http://HOST:PORT or unix:/PATH")


def _connect_engine(api_class: type[ServerApi], server: ServerOptions) -> Engine:
    if not issubclass(api_class, ReloadableServerApi):
        raise ConfigurationError(f"{server.server_type} cannot reload: use --server-command")
    url, socket_path = _parse_server_url(server.url)
    api_key = read_variable(API_KEY_VARIABLE) or ""
    api = api_class(ServerClient(url, server.timeout_seconds, api_key, socket_path))
    if server.loads_adapters:
        return AdapterEngine(api, server)
    return ReloadEngine(api, server)
