"""Open bugs of publisher epochs. Each test asserts the correct behavior."""

import numpy
import pytest

import weightcast
from tests.known_issues.test_storage_issues import start_archive  # noqa: F401
from tests.storage.test_archive_consistency import back_up_origins, restore_origins


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only entries archive epochs")
def test_a_restore_keeps_the_fence_of_a_repeated_request(start_archive):  # noqa: F811
    archive = start_archive()
    weights = {"w": numpy.arange(1000, dtype=numpy.uint16)}
    archive.publisher.publish(weights, request_id="first")
    back_up_origins(archive)
    with weightcast.Publisher() as new_publisher:
        assert new_publisher.publish(weights, request_id="first").version == 1
        for origin in archive.origins:
            origin.kill()
        restore_origins(archive)
        with pytest.raises(weightcast.PublisherFencedError):
            archive.publisher.publish({"w": weights["w"] + 1})
        assert new_publisher.publish({"w": weights["w"] + 2}).version == 2
