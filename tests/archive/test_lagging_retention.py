"""An origin whose log lags cannot tell a committed pack from an abandoned one."""

from unittest.mock import AsyncMock, Mock

import numpy

import weightcast
from tests.archive.test_retention import FakeLog, create_retention, store_upload
from tests.support.packs import create_random_version, open_store
from weightcast.archive.messages import BeginUpload
from weightcast.config import MIB
from weightcast.origin.content.disk.upload_receiver import UploadReceiver
from weightcast.publisher import origin_upload


async def test_unnamed_pack_yields_only_if_the_origin_has_the_publishers_head(tmp_path):
    store = open_store(tmp_path)
    retention = create_retention(FakeLog(), store)
    receiver = UploadReceiver(Mock(), Mock(), store, retention, Mock(), Mock())
    receiver._start_upload = AsyncMock()
    update_id, manifest = await store_upload(store), create_random_version(MIB).manifest
    for head_version, expected_ids in ((1, [update_id]), (0, [])):
        await receiver.begin_upload(Mock(), BeginUpload(manifest, 1, head_version))
        await retention.free_space(1 << 60)
        assert list(store.packs) == expected_ids


def test_publisher_reports_the_head_with_each_upload(start_cluster, monkeypatch):
    start_cluster(origin_count=1, agent_count=0, gateway_count=0)
    monkeypatch.setattr(origin_upload, "BeginUpload", create_message := Mock(wraps=BeginUpload))
    with weightcast.Publisher() as publisher:
        for head_version in range(3):
            publisher.publish({"weight": numpy.full(8, head_version)})
            assert create_message.call_args.args[2] == head_version
