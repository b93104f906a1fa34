"""Lets vLLM exit after SIGTERM although a worker's check is in progress.

vLLM stops its engine before its listener. It never answers a `/weight_info` that arrives between
the two, and then waits without a timeout for that handler, even if the client disconnects.
"""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from weightcast.system.tasks import cancel_tasks

ENGINE_CHECK_SECONDS = 1.0


class StoppedEngineMiddleware:
    """ASGI middleware that fails `/weight_info` once the engine has stopped."""

    def __init__(self, app: Callable[..., Coroutine[Any, Any, None]]) -> None:
        self._app = app

    async def __call__(self, scope: dict[str, Any], receive: object, send: object) -> None:
        if scope.get("path") != "/weight_info":
            return await self._app(scope, receive, send)
        handler = asyncio.create_task(self._app(scope, receive, send))
        try:
            while not (await asyncio.wait([handler], timeout=ENGINE_CHECK_SECONDS))[0]:
                if (engine := scope["app"].state.engine_client).errored:
                    raise engine.dead_error
            return handler.result()
        finally:
            await cancel_tasks([handler])
