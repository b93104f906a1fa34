"""Open bugs of publisher epochs."""

from unittest.mock import AsyncMock, Mock

import pytest

from tests.storage.test_storage_recovery import create_object_archive
from weightcast.archive.retention import PinHorizon
from weightcast.errors import StorageUnavailableError


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the next heartbeat is 3 s later")
async def test_epoch_is_archived_just_after_an_outage_of_the_storage(tmp_path):
    log = Mock(wait_for_heartbeat=AsyncMock())
    archive = create_object_archive(tmp_path, log, PinHorizon())
    archive._heartbeat_error = StorageUnavailableError("the outage has ended since")
    await log.archive_epoch()
    log.wait_for_heartbeat.assert_awaited()
