"""A worker with a permit to reload serves its version until the ranks have staged the next."""

import pytest

from tests.support.cluster import wait_until_async
from tests.support.external_engine import complete_request, start_request, wait_for_engine_error
from tests.support.host import install_version, run_executor, wait_for_serving_version
from tests.support.mock_server import compute_output, create_weights, encode_files
from tests.support.worker_targets import set_target
from weightcast.engines.registry import EngineOptions, ServerOptions, create_engine

STEP_INTERVAL_SECONDS = 0.01


@pytest.fixture
def deadline_seconds():
    return 1e6


@pytest.fixture
async def executor(tmp_path, host, server, deadline_seconds):
    """It runs a request on version 1, and its target permits each reload up to version 9."""
    options = EngineOptions(drain_seconds=0.05, server=ServerOptions("vllm", url=server.url))
    engine = create_engine("external", options)
    async with run_executor(tmp_path, engine, reload_deadline_seconds=deadline_seconds) as executor:
        await publish_version(host, 1)
        await wait_for_serving_version(executor, 1)
        await set_target(host, executor, 9)
        server.query_requests.clear()
        server.is_staged, server.step_interval_seconds = False, STEP_INTERVAL_SECONDS
        start_request(executor, [3], 1 << 20, can_hand_off=True)
        yield executor


async def publish_version(host, version: int) -> None:
    await install_version(host, version, encode_files(create_weights(version)))


async def check_service(executor, version: int) -> None:
    sink = await complete_request(executor, [1], 4)
    assert sink.token_ids == compute_output(create_weights(version), [1], 4)[0]


async def finish_reload(server, executor, version: int) -> None:
    await wait_until_async(lambda: executor.get_state().loading_version == version)
    assert (executor.get_refusal().code, server.pause_count) == ("not_ready", 1)
    server.is_staged = True
    await wait_for_serving_version(executor, version)
    await check_service(executor, version)


async def test_worker_admits_and_keeps_requests_until_the_ranks_have_staged(host, server, executor):
    await publish_version(host, 2)
    await wait_until_async(lambda: len(server.query_requests) >= 5)
    await check_service(executor, 1)
    assert (executor.get_state().counters.handoff_count, server.pause_count) == (0, 1)
    assert not any(request.staging_timeout_seconds for request in server.query_requests)
    server.is_staged = True
    await wait_for_serving_version(executor, 2)
    await check_service(executor, 2)
    assert executor.get_state().counters.handoff_count == 1
    assert server.update_requests[-1].preparation_id == server.query_requests[0].preparation_id


@pytest.mark.parametrize("deadline_seconds", [4.0])
async def test_preparation_that_hangs_is_continued_by_the_reload(host, server, executor):
    await publish_version(host, 2)
    await finish_reload(server, executor, 2)


async def test_further_publish_ends_the_wait(host, server, executor):
    await publish_version(host, 2)
    await wait_until_async(lambda: server.query_requests)
    await publish_version(host, 3)
    await finish_reload(server, executor, 3)
    assert server.update_requests[-1].preparation_id != server.query_requests[0].preparation_id


async def test_failed_preparation_ends_the_wait_and_the_load_reports_it(host, server, executor):
    server.query_error = "MemoryError"
    await publish_version(host, 2)
    await wait_for_engine_error(executor, "rank=0 failed: MemoryError")
    server.query_error, server.is_staged = "", True
    await wait_for_serving_version(executor, 2)
    await check_service(executor, 2)


async def test_superseded_preparation_sends_no_more_queries(host, server, executor):
    """A rank has one preparation, so two that poll would restart each other."""
    await set_target(host, executor, 2, 1, surplus_versions=(1,))
    await publish_version(host, 2)
    await wait_until_async(lambda: server.query_requests)
    await publish_version(host, 3)
    first_id = server.query_requests[0].preparation_id
    await wait_until_async(
        lambda: first_id not in {request.preparation_id for request in server.query_requests[-5:]}
    )
    await check_service(executor, 1)
