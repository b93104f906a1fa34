"""Raw payloads that streams read straight into a slot."""

import asyncio

import pytest

from tests.support.cluster import wait_until_async
from tests.support.swarm import CHUNK_SIZE, assert_downloaded
from weightcast.broadcast import chunk_writer, streams
from weightcast.format.encoding import Encoding
from weightcast.format.version_data import VersionData
from weightcast.store.content import ContentStore
from weightcast.store.interface import PayloadHeader

INDEX = 3
HALF_SIZE = CHUNK_SIZE // 2


@pytest.fixture(autouse=True, params=[1, 4], ids=["on_the_stream", "on_the_pool"])
def set_verifier_count(request, monkeypatch):
    monkeypatch.setattr(chunk_writer, "get_decoder_count", lambda *_: request.param)
    monkeypatch.setattr(streams, "MAX_READ_BYTES", HALF_SIZE)


class StalledStream:
    """A source that has sent the first half of `content` as chunk INDEX."""

    async def start(self, swarm, upload, content):
        stalled_source, self.source = await swarm.add_peer(), await swarm.add_peer()
        self.receiver = await swarm.add_peer(parents=[stalled_source, self.source])
        self.download = self.receiver.start_download(upload)
        self.chunk, self._content = self.download.sink.data.get_chunk(INDEX), content
        (self._socket,) = await wait_until_async(stalled_source.node.list_sending_sockets)
        row = upload.table.get_row(INDEX)
        update_id = bytes.fromhex(self.download.update_id)
        fields = update_id, INDEX, CHUNK_SIZE, Encoding.RAW, row.digest, row.encode()
        header = streams._HEADER.pack(*fields)
        await self._send_bytes(header + streams._compute_crc(header) + content[:HALF_SIZE])
        await wait_until_async(lambda: bytes(self.chunk[:HALF_SIZE]) == content[:HALF_SIZE])
        return self

    async def send_second_half(self):
        """Return once the receiver has processed it: it then closes the link for a bad header."""
        await self._send_bytes(self._content[HALF_SIZE:] + bytes(streams._HEADER.size + 4))
        await wait_until_async(lambda: self._socket.fileno() < 0)

    async def _send_bytes(self, content):
        await asyncio.to_thread(self._socket.sendall, content)


async def test_chunk_is_received_only_once_it_is_whole_and_verified(swarm):
    upload = swarm.create_upload(1)
    stream = await StalledStream().start(swarm, upload, bytes(upload.data.get_chunk(INDEX)))
    assert stream.download.transfer.received == 0
    await stream.send_second_half()
    await wait_until_async(lambda: stream.download.transfer.verified == 1 << INDEX)
    assert bytes(stream.chunk) == bytes(upload.data.get_chunk(INDEX))


async def test_damaged_chunk_is_rejected_and_replaced(swarm, caplog):
    upload = swarm.create_upload(1)
    stream = await StalledStream().start(swarm, upload, b"x" * CHUNK_SIZE)
    await stream.send_second_half()
    await wait_until_async(lambda: "rejected chunk" in caplog.text)
    assert stream.download.transfer.received == 0
    stream.source.serve_upload(upload)
    await assert_downloaded(upload, stream.download)


async def test_late_stream_neither_delays_nor_changes_a_verified_chunk(swarm):
    upload = swarm.create_upload(1)
    stream = await StalledStream().start(swarm, upload, b"x" * CHUNK_SIZE)
    stream.source.serve_upload(upload)
    await assert_downloaded(upload, stream.download)
    await stream.send_second_half()
    await assert_downloaded(upload, stream.download)


async def test_stalled_stream_neither_delays_a_withdrawal_nor_writes_after_it(swarm):
    stream = await StalledStream().start(swarm, swarm.create_upload(1), b"x" * CHUNK_SIZE)
    async with asyncio.timeout(60):
        await stream.receiver.node.withdraw_version(stream.download.update_id)
    stream.chunk[:] = bytes(CHUNK_SIZE)
    await stream.send_second_half()
    assert bytes(stream.chunk) == bytes(CHUNK_SIZE)


async def test_revoked_stream_does_not_complete_a_chunk_that_is_missing_again(swarm):
    """The delta that revoked it has left other bytes in the chunk, and failed."""
    base = swarm.create_upload(0)
    upload, source = swarm.create_upload(1, base), await swarm.add_peer()
    receiver = await swarm.add_peer(parents=[source])
    download = receiver.start_download(upload, base.data)
    (link,) = receiver.node._links.sources.values()
    reservation = download.reserve_chunk(INDEX, CHUNK_SIZE)
    base.data.get_chunk(INDEX)[0] ^= 1
    download.handle_payload(link, INDEX, *upload.read_payload(INDEX, upload.base_update_id))
    await wait_until_async(lambda: receiver.node.rejected_chunk_count)
    row = upload.table.get_row(INDEX)
    download.handle_payload(link, INDEX, PayloadHeader(Encoding.RAW, row.digest, row), reservation)
    await wait_until_async(lambda: download._writer.duplicate_count)
    assert download.transfer.received == 0


async def test_only_a_missing_chunk_with_its_own_memory_and_length_is_reserved(swarm):
    base, peer = swarm.create_upload(0), await swarm.add_peer()
    upload = swarm.create_upload(1, base)
    download = peer.start_download(upload)
    assert download.reserve_chunk(INDEX, CHUNK_SIZE + 1) is None
    assert download.reserve_chunk(upload.data.layout.chunk_count, CHUNK_SIZE) is None
    assert download.reserve_chunk(INDEX, CHUNK_SIZE) is not None
    assert download.reserve_chunk(INDEX, CHUNK_SIZE) is None
    patched_base = ContentStore(VersionData(upload.manifest, base.data.files), base.data)
    assert patched_base.get_chunk_buffer(INDEX) is None
