"""A named model that nobody uses still completes its writes to the storage."""

import asyncio
import time

import weightcast
from tests.models.test_named_models import publish_seed
from tests.support import s3
from tests.support.cluster import wait_until, wait_until_async
from weightcast.publisher.tag_commit import commit_tag
from weightcast.system.idle import IDLE_DELAY_SECONDS
from weightcast.system.tasks import cancel_tasks

ACCESS_DENIED = s3.Response(403, b"<Error><Code>AccessDenied</Code></Error>")


def test_a_tag_whose_client_has_left_is_archived_after_an_outage(start_archive, origin_proxy):
    archive, refused_requests = start_archive(origin_count=1), []
    publish_seed("policy", 1)

    def count_requests() -> int:
        return sum("policy" in request.path for request, _ in list(origin_proxy.exchanges))

    def is_idle() -> bool:
        request_count = count_requests()
        time.sleep(IDLE_DELAY_SECONDS)
        return count_requests() == request_count

    def refuse_registry(request, forward):
        if request.method == "PUT" and "/registry/" in request.path:
            refused_requests.append(request)
            return ACCESS_DENIED
        return forward()

    async def abandon_tag():
        config = archive.cluster.config.select_model("policy")
        task = asyncio.create_task(commit_tag(config, 1, "best"))
        await wait_until_async(lambda: refused_requests)
        await cancel_tasks([task])

    wait_until(is_idle)
    origin_proxy.fault = refuse_registry
    asyncio.run(abandon_tag())
    assert weightcast.list_tags(model="policy") == {"best": 1}
    origin_proxy.fault = s3.forward_request
    wait_until(lambda: weightcast.list_tags(model="policy", archive_url=archive.url))
