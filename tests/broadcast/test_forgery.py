"""A holder of the fleet token controls one peer, and cannot change what another serves."""

import pytest
from xxhash import xxh3_128_digest

from tests.support.cluster import wait_until_async
from tests.support.forgery import ForgedSource, create_checksum_collision
from tests.support.swarm import Swarm, assert_downloaded, encode_upload, wait_for_end
from tests.support.weights import encode_chunk
from weightcast.broadcast import streams
from weightcast.broadcast.messages import LinkPurpose, OpenLink
from weightcast.broadcast.node import NodeKind
from weightcast.errors import AuthenticationError
from weightcast.format.chunk_table import ChunkRow
from weightcast.format.digest import hash_chunk
from weightcast.format.encoding import Encoding
from weightcast.store.interface import PayloadHeader
from weightcast.transport.bulk import BulkTicket
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

INDEX = 3


def encode_collision(swarm, upload, encoding):
    """Return other content for chunk INDEX with the same XXH3, and a payload of it."""
    data = swarm.versions.copy_data(upload)
    content = data.get_chunk(INDEX)
    content[:] = create_checksum_collision(content)
    if encoding is Encoding.RAW:
        return content, bytes(content)
    chunk = encode_chunk(data, INDEX, upload.base, compress=False)
    assert chunk.encoding is encoding
    return content, chunk.payload


def forge_all_columns(swarm, upload, encoding):
    content, payload = encode_collision(swarm, upload, encoding)
    row = ChunkRow.from_content(content)._replace(payload_digest=hash_chunk(payload))
    return PayloadHeader(encoding, hash_chunk(payload), row), payload


def forge_payload_digest(swarm, upload, encoding):
    """The row names this payload, and the result has the row's checksum."""
    header, payload = forge_all_columns(swarm, upload, encoding)
    row = upload.table.get_row(INDEX)._replace(payload_digest=header.digest)
    return header._replace(row=row), payload


def forge_checksum_and_payload_digest(swarm, upload, encoding):
    data = swarm.versions.copy_data(upload)
    data.get_chunk(INDEX)[100] ^= 1
    payload = encode_chunk(data, INDEX, upload.base, compress=False).payload
    row = upload.table.get_row(INDEX)
    row = ChunkRow(row.digest, xxh3_128_digest(data.get_chunk(INDEX)), hash_chunk(payload))
    return PayloadHeader(encoding, row.payload_digest, row), payload


def forge_checksum_of_right_content(swarm, upload, encoding):
    """The background recheck would revoke the version with this row."""
    row = upload.table.get_row(INDEX)._replace(checksum=bytes(range(16)))
    return PayloadHeader(encoding, row.digest, row), bytes(upload.data.get_chunk(INDEX))


def forge_payload_digest_of_right_content(swarm, upload, encoding):
    """The version digest stays right, so only the table digest shows the forgery."""
    row = upload.table.get_row(INDEX)._replace(payload_digest=bytes(range(32)))
    return PayloadHeader(encoding, row.digest, row), bytes(upload.data.get_chunk(INDEX))


def forge_payload(swarm, upload, encoding):
    header, payload = forge_all_columns(swarm, upload, encoding)
    return header._replace(row=upload.table.get_row(INDEX)), payload


def forge_payload_with_the_original_digest(swarm, upload, encoding):
    row = upload.table.get_row(INDEX)
    digest = row.digest if encoding is Encoding.RAW else row.payload_digest
    return PayloadHeader(encoding, digest, row), encode_collision(swarm, upload, encoding)[1]


def forge_undecodable_payload(swarm, upload, encoding):
    return PayloadHeader(encoding, hash_chunk(b"junk"), upload.table.get_row(INDEX)), b"junk"


def use_delta_of_another_base(swarm, upload, encoding):
    other_base = swarm.create_upload(7, upload)
    payload = encode_chunk(upload.data, INDEX, other_base.data, compress=False).payload
    return PayloadHeader(encoding, hash_chunk(payload), upload.table.get_row(INDEX)), payload


async def start_forged_download(swarm, forge, encoding, changed_share=0.01):
    """The forger is the only parent, and sends the same forgery whatever it is asked for."""
    base = swarm.create_upload(0)
    upload = swarm.create_upload(1, base, changed_share=changed_share)
    forger, origin = await swarm.add_peer(), await swarm.add_peer(NodeKind.ORIGIN)
    forger.serve_upload(ForgedSource(upload, {INDEX: forge(swarm, upload, encoding)}))
    origin.serve_upload(upload)
    receiver = await swarm.add_peer(parents=[forger])
    return upload, receiver, receiver.start_download(upload, base.data)


@pytest.mark.parametrize("changed_share", [0.01, 0.0], ids=["changed", "frozen"])
@pytest.mark.parametrize(
    ("forge", "encoding"),
    [
        (forge_all_columns, Encoding.RAW),
        (forge_all_columns, Encoding.DELTA),
        (forge_checksum_of_right_content, Encoding.RAW),
        (forge_payload_digest_of_right_content, Encoding.RAW),
    ],
)
async def test_trusted_table_replaces_self_consistent_wrong_rows(
    swarm, forge, encoding, changed_share
):
    upload, receiver, download = await start_forged_download(swarm, forge, encoding, changed_share)
    await wait_for_end(download)
    assert download.sink.table.compute_digests() != upload.table.compute_digests()
    download.require_table(upload.table)
    assert download.transfer.required_mask ^ download.transfer.received == 1 << INDEX
    receiver.node.set_origin_fallback(True)
    await assert_downloaded(upload, download)


@pytest.mark.parametrize(
    ("forge", "encoding"),
    [
        (forge_payload, Encoding.RAW),
        (forge_payload, Encoding.DELTA),
        (forge_payload_with_the_original_digest, Encoding.RAW),
        (forge_payload_with_the_original_digest, Encoding.DELTA),
        (forge_undecodable_payload, Encoding.DELTA),
        (forge_undecodable_payload, Encoding.COMPRESSED),
        (use_delta_of_another_base, Encoding.DELTA),
    ],
)
async def test_wrong_payload_with_the_right_row_is_rejected(swarm, forge, encoding):
    upload, receiver, download = await start_forged_download(swarm, forge, encoding)
    await wait_until_async(lambda: receiver.node.rejected_chunk_count >= 2)
    assert not download.transfer.verified >> INDEX & 1
    receiver.node.set_origin_fallback(True)
    await assert_downloaded(upload, download)


@pytest.mark.parametrize("changed_share", [0.01, 0.0], ids=["changed", "frozen"])
@pytest.mark.parametrize("forge", [forge_payload_digest, forge_checksum_and_payload_digest])
async def test_wrong_payload_that_its_row_names_is_rejected(swarm, forge, changed_share):
    upload, receiver, download = await start_forged_download(
        swarm, forge, Encoding.DELTA, changed_share
    )
    await wait_until_async(lambda: receiver.node.rejected_chunk_count)
    assert not download.transfer.verified >> INDEX & 1
    receiver.node.set_origin_fallback(True)
    await assert_downloaded(upload, download)


async def test_collision_left_in_a_slot_is_not_taken_for_a_frozen_chunk(swarm):
    """An abandoned download leaves a forger's bytes in the slot that the next one gets."""
    base = swarm.create_upload(0)
    upload, source = swarm.create_upload(1, base, changed_share=0.0), await swarm.add_peer()
    source.serve_upload(upload)
    data = swarm.versions.copy_data(upload)
    data.get_chunk(INDEX)[:] = create_checksum_collision(data.get_chunk(INDEX))
    receiver = await swarm.add_peer(parents=[source])
    await assert_downloaded(upload, receiver.relay.start_download(data, base.data))


async def test_forged_version_that_has_spread_is_replaced_on_every_host(swarm):
    upload, forger = swarm.create_upload(1), await swarm.add_peer()
    forgery = encode_upload(swarm.versions.allocate_data(upload.manifest))
    forger.serve_upload(forgery)
    (await swarm.add_peer(NodeKind.ORIGIN)).serve_upload(upload)
    peers = [forger]
    for _ in range(3):
        peers.append(await swarm.add_peer(parents=peers[-1:]))
    downloads = [peer.start_download(upload) for peer in peers[1:]]
    await assert_downloaded(forgery, *downloads)
    for download in downloads:
        download.require_table(upload.table)
    peers[1].node.set_origin_fallback(True)
    await assert_downloaded(upload, *downloads)


async def test_payloads_after_the_end_change_nothing(swarm):
    upload, source = swarm.create_upload(1), await swarm.add_peer()
    source.serve_upload(upload)
    receiver = await swarm.add_peer(parents=[source])
    await assert_downloaded(upload, download := receiver.start_download(upload))
    header, payload = forge_all_columns(swarm, upload, Encoding.RAW)
    for index in (INDEX, upload.data.layout.chunk_count):
        receiver.node.handle_payload(None, download.update_id, index, header, memoryview(payload))
    await assert_downloaded(upload, download)


@pytest.mark.parametrize("field_index", [1, 2, 3], ids=["checksum", "length", "encoding"])
async def test_invalid_header_closes_the_link_and_the_download_continues(swarm, field_index):
    upload, source = swarm.create_upload(1), await swarm.add_peer()
    receiver = await swarm.add_peer(parents=[source])
    download = receiver.start_download(upload)
    fields = [bytes.fromhex(download.update_id), 0, 10, 0, b"", b""]
    if field_index > 1:
        fields[field_index] = {2: 2**32 - 1, 3: 255}[field_index]
    header = streams._HEADER.pack(*fields)
    (bulk_socket,) = await wait_until_async(source.node.list_sending_sockets)
    bulk_socket.sendall(header + streams._compute_crc(header if field_index > 1 else b""))
    await wait_until_async(lambda: bulk_socket.fileno() < 0)
    source.serve_upload(upload)
    await assert_downloaded(upload, download)


async def test_fleet_token_cannot_open_an_upload_link():
    async with Swarm(origin_count=1) as swarm:
        await swarm.add_peer(NodeKind.ORIGIN)
        async with OriginConnections(swarm.config, Role.FLEET) as origins:
            await origins[0].wait_connected(60)
            with pytest.raises(AuthenticationError, match="publish token"):
                await origins[0].call(OpenLink(LinkPurpose.UPLOAD), BulkTicket, timeout_seconds=60)
