"""Serves SGLang's routes on a Unix socket too. Its private directory replaces the admin key."""

import os
import socket
from collections.abc import Callable
from typing import Any

from sglang.srt.runtime_context import get_serving

from weightcast.engines.sglang_plugin.protocol import SOCKET_VARIABLE


def add_unix_listener(original: Callable[..., Any], config: Any, reserved_socket: Any) -> Any:
    """Return the sockets of the uvicorn server that has `config`."""
    application, socket_path = config.app, os.environ[SOCKET_VARIABLE]
    authorization = (b"authorization", f"Bearer {get_serving().admin_api_key}".encode())

    async def authorize_request(scope: Any, receive: Any, send: Any) -> None:
        if scope["type"] == "http" and scope["server"] == (socket_path, None):
            scope["headers"] = [authorization, *scope["headers"]]
        await application(scope, receive, send)

    config.app = authorize_request
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(socket_path)
    os.chmod(socket_path, 0o666)  # As uvicorn does.
    return [*(original(config, reserved_socket) or ()), listener]
