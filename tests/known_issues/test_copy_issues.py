"""Open bugs of a backup that starts at its original's addresses, in another network."""

import pytest

from tests.storage.test_copy_fence import bucket, write_heartbeat  # noqa: F401
from weightcast.archive.objects.catalog import ObjectCatalog
from weightcast.errors import ConfigurationError, InsufficientSpaceError
from weightcast.origin import copy_fence
from weightcast.origin.copy_fence import CopyFence


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it watches only its index")
async def test_copy_is_refused_while_its_counterpart_alone_is_down(bucket):  # noqa: F811
    copy_fence.asyncio.sleep.side_effect = lambda _: [write_heartbeat(bucket, i) for i in (1, 2)]
    with pytest.raises(ConfigurationError):
        await CopyFence(ObjectCatalog(bucket), "cluster", "abc", "copy").take_ownership()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a reboot looks the same")
async def test_copy_at_the_same_addresses_waits_for_a_full_storage(bucket, monkeypatch):  # noqa: F811
    def refuse_write(*_):
        raise InsufficientSpaceError("the storage is full")

    monkeypatch.setattr(bucket, "write_object", refuse_write)
    with pytest.raises((ConfigurationError, InsufficientSpaceError)):
        await CopyFence(ObjectCatalog(bucket), "cluster", "abc", "copy").take_ownership()
