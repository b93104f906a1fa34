"""The schema check waits through an outage while it reads the head's generation configuration."""

import numpy
import pytest

import weightcast
from tests.support import s3
from tests.support.cluster import wait_until


def test_check_for_lost_eos_tokens_waits_through_an_outage(start_archive, proxy, tmp_path):
    start_archive(origin_count=1)
    (directory := tmp_path / "files").mkdir()
    for name in ("config.json", "generation_config.json"):
        (directory / name).write_text('{"eos_token_id": 2}')
    weights, paths = {"weight": numpy.ones(4)}, []
    with weightcast.Publisher() as publisher:
        publisher.publish(weights, extra_files=directory)
        (directory / "generation_config.json").unlink()
        proxy.fault = lambda request, forward: paths.append(request.path) or s3.SLOW_DOWN
        with pytest.raises(weightcast.OperationTimeoutError):
            publisher.publish(weights, extra_files=directory, timeout_seconds=1)
        paths.clear()
        future = publisher.publish_async(weights, extra_files=directory, timeout_seconds=120)
        wait_until(lambda: future.done() or len(paths) > 12)  # Beyond the library's retries.
        proxy.fault = s3.forward_request
        assert future.result().version == 2
