import asyncio

from weightcast.system.tasks import run_all


async def test_run_all_keeps_a_cancellation_that_arrives_with_an_error():
    async def cancel_parent_and_fail():
        parent.cancel()
        raise ConnectionError

    parent = asyncio.create_task(run_all([cancel_parent_and_fail()]))
    await asyncio.wait([parent])
    assert parent.cancelled()
