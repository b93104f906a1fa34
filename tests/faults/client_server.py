"""Serves one `weightcast.Client` over HTTP: python -m tests.faults.client_server HOST:PORT.

The load, the faults and the checker then treat the Python client as one more gateway. Only the
client's public interface is used, and each event is rebuilt from the fields of a `Completion`.
"""

import asyncio
import json
import os
import ssl
import sys
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, aclosing, suppress

from aiohttp import web
from aiohttp.typedefs import Handler

import weightcast
from tests.faults.clients import SESSION_HEADER

TASK_EXIT_TIMEOUT_SECONDS = 5.0

ERROR_STATUSES = {weightcast.RequestRefusedError: 503, weightcast.RequestAbortedError: 410}


def format_completion(completion: weightcast.Completion) -> dict:
    return {
        **{name: value for name, value in completion.response.items() if name.startswith("base_")},
        "weight_model": completion.weight_model,
        "weight_version": completion.weight_version,
        "weight_digest": completion.weight_digest,
        "seed": completion.response.get("seed"),
        "choices": [
            {
                "token_ids": completion.token_ids,
                "logprobs": completion.logprobs and {"token_logprobs": completion.logprobs},
                "finish_reason": completion.finish_reason,
            }
        ],
        "resume_token": completion.response["resume_token"],
    }


def format_error(error: weightcast.GenerationError) -> dict:
    return {"error": {"code": error.code, "message": str(error)}}


@web.middleware
async def convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except weightcast.GenerationError as error:
        statuses = [status for base, status in ERROR_STATUSES.items() if isinstance(error, base)]
        return web.json_response(format_error(error), status=statuses[0] if statuses else 400)


def is_client_task(task: asyncio.Task) -> bool:
    frames = task.get_stack(limit=1)
    return bool(frames) and frames[0].f_globals["__name__"].startswith("weightcast.")


class ClientServer:
    def __init__(self) -> None:
        self.has_listened = False
        self._client = weightcast.Client()
        self._session_blocks: dict[str, AsyncExitStack] = {}

    async def open_client(self, _: web.Application) -> AsyncIterator[None]:
        async with self._client:
            yield
        if tasks := list(filter(is_client_task, asyncio.all_tasks())):
            _, pending = await asyncio.wait(tasks, timeout=TASK_EXIT_TIMEOUT_SECONDS)
            assert not pending, f"the closed client left {pending=}"
        # Other gateways may still use the open sessions, and finalizing a block deletes its own.
        if self.has_listened:  # Otherwise the error of the start must be raised.
            os._exit(0)

    async def generate_completion(self, request: web.Request) -> web.StreamResponse:
        arguments = await request.json() | {"session": request.headers.get(SESSION_HEADER)}
        if not arguments.pop("stream"):
            return web.json_response(format_completion(await self._client.generate(**arguments)))
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})

        async def write_event(event: dict) -> None:
            await response.write(f"data: {json.dumps(event)}\n\n".encode())

        async with aclosing(self._client.stream(**arguments)) as batches:
            first_batch = await anext(batches)  # An earlier error gets a status of its own.
            with suppress(ConnectionError):
                await response.prepare(request)
                await write_event(format_completion(first_batch))
                try:
                    async for batch in batches:
                        await write_event(format_completion(batch))
                except weightcast.GenerationError as error:
                    await write_event(format_error(error))
        return response

    async def create_session(self, request: web.Request) -> web.Response:
        block, arguments = AsyncExitStack(), await request.json() if request.body_exists else {}
        session = await block.enter_async_context(self._client.open_session(**arguments))
        self._session_blocks[session.session_id] = block
        body = {"session_id": session.session_id, "weight_version": session.weight_version}
        return web.json_response(body)

    async def delete_session(self, request: web.Request) -> web.Response:
        """`open_session` does not report whether its deletion succeeded, so none is confirmed."""
        if block := self._session_blocks.pop(request.match_info["session_id"], None):
            await block.aclose()
        return web.Response(status=404)


def run_server(address: str) -> None:
    server = ClientServer()
    application = web.Application(middlewares=[convert_errors])
    application.cleanup_ctx.append(server.open_client)
    application.router.add_post("/v1/completions", server.generate_completion)
    application.router.add_post("/v1/sessions", server.create_session)
    application.router.add_delete("/v1/sessions/{session_id}", server.delete_session)
    tls_context = None
    if certificate_file := os.environ.get("WEIGHTCAST_TLS_CERTIFICATE_FILE"):
        tls_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        tls_context.load_cert_chain(certificate_file, os.environ.get("WEIGHTCAST_TLS_KEY_FILE"))
    host, _, port = address.rpartition(":")
    web.run_app(
        application,
        host=host,
        port=int(port),
        ssl_context=tls_context,
        shutdown_timeout=1.0,
        handler_cancellation=True,
        backlog=4096,
        print=lambda _: setattr(server, "has_listened", True),
    )


if __name__ == "__main__":
    run_server(sys.argv[1])
