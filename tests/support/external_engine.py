"""An executor with the external engine, and requests on it."""

import contextlib
from pathlib import Path
from typing import Any

from tests.support.cluster import wait_until_async
from tests.support.host import RecordingSink, run_executor
from weightcast.engines.interface import GenerationRequest
from weightcast.engines.registry import EngineOptions, ServerOptions, create_engine
from weightcast.worker.executor import Executor


def run_external_executor(
    directory: Path, drain_seconds=0.05, max_loaded_versions=None, **options: Any
) -> contextlib.AbstractAsyncContextManager[Executor]:
    engine_options = EngineOptions(
        drain_seconds=drain_seconds,
        max_loaded_versions=max_loaded_versions,
        server=ServerOptions(**options),
    )
    return run_executor(directory, create_engine("external", engine_options))


async def wait_for_engine_error(executor: Executor, cause: str = "") -> str:
    """Return the message of a failed load, once it contains `cause`."""

    def find_error() -> str:
        message = executor.get_state().engine_error or ""
        return message if cause in message else ""

    return await wait_until_async(find_error)


def start_request(
    executor: Executor, prompt: str | list[int], max_tokens: int, **fields: Any
) -> tuple[int, RecordingSink]:
    """Return the version and the sink. A field that GenerationRequest lacks is a parameter."""
    request_fields = {n: fields.pop(n) for n in GenerationRequest.__struct_fields__ if n in fields}
    parameters = {"logprobs": 0, "temperature": 0} | fields
    request = GenerationRequest(prompt, max_tokens, parameters=parameters, **request_fields)
    sink = RecordingSink()
    return executor.start(request, sink).version, sink


async def complete_request(
    executor: Executor, prompt: str | list[int], max_tokens: int, **fields: Any
) -> RecordingSink:
    _, sink = start_request(executor, prompt, max_tokens, **fields)
    await sink.wait_for_outcome()
    return sink
