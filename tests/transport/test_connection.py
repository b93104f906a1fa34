import asyncio
import contextlib
import dataclasses
import gc
import random
import socket

import aiohttp
import msgspec
import pytest
import trustme
import uvloop
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.cluster import wait_until_async
from weightcast.config import ClusterConfig, TlsConfig, parse_address
from weightcast.devtools.cluster.network import LoopbackNetwork
from weightcast.errors import (
    AuthenticationError,
    ConfigurationError,
    ConnectionFailedError,
    LimitExceededError,
    ModelNotFoundError,
    OperationTimeoutError,
    ProtocolError,
    PublisherFencedError,
)
from weightcast.system.tasks import cancel_tasks
from weightcast.transport import handshake
from weightcast.transport.connection import Connection, Empty, dial
from weightcast.transport.framing import MAX_FRAME_SIZE, FrameDecoder, FrameEncoder
from weightcast.transport.persistent import PersistentConnection
from weightcast.transport.router import Role, Router
from weightcast.transport.server import HttpResponse, Server

TLS_FAILURE_ALERT = b"\x15\x03\x03\x00\x02\x02\x28"
CONFIG = ClusterConfig((), "fleet-token-for-tests", "publish-token-for-tests")


class Echo(msgspec.Struct, frozen=True):
    value: bytes


class Administer(msgspec.Struct, frozen=True):
    pass


class Hang(msgspec.Struct, frozen=True):
    pass


@pytest.fixture
def address():
    network = LoopbackNetwork()
    return network.allocate_address(network.local_host)


def create_server(address, config=CONFIG):
    def raise_fenced(connection, message):
        raise PublisherFencedError("epoch=1 is fenced")

    router = Router()
    router.add(Echo, lambda connection, message: message)
    router.add(Administer, raise_fenced, Role.PUBLISH)
    router.add(Hang, lambda connection, message: asyncio.sleep(1))
    server = Server(config, address, router)
    server.http_routes["/health"] = lambda: HttpResponse(200, "text/plain", b"ok")
    return server


async def assert_echoes(connection, value=b"value"):
    assert await connection.call(Echo(value), Echo, timeout_seconds=30) == Echo(value)


async def open_unauthenticated_connection(address):
    connection = Connection(address, Router())
    await asyncio.get_running_loop().create_connection(lambda: connection, *parse_address(address))
    connection.transport.write(handshake.CONTROL_MARKER)
    return connection


async def test_calls_keep_values_error_classes_and_limits(address):
    async with create_server(address):
        connection = await dial(address, CONFIG, Role.PUBLISH)
        await assert_echoes(connection, random.Random(1).randbytes(3_000_000))
        with pytest.raises(PublisherFencedError, match="epoch=1"):
            await connection.call(Administer(), Empty, timeout_seconds=30)
        with pytest.raises(OperationTimeoutError, match="Hang"):
            await connection.call(Hang(), Empty, timeout_seconds=0.01)
        with pytest.raises(LimitExceededError, match="frame_size"):
            await assert_echoes(connection, bytes(MAX_FRAME_SIZE))
        await assert_echoes(connection)


async def test_fleet_token_cannot_call_a_publish_handler(address):
    async with create_server(address):
        connection = await dial(address, CONFIG, Role.FLEET)
        with pytest.raises(AuthenticationError, match="needs the publish token"):
            await connection.call(Administer(), Empty, timeout_seconds=30)


@pytest.mark.parametrize("role", [Role.FLEET, Role.PUBLISH])
async def test_wrong_token_is_named(address, role):
    config = dataclasses.replace(CONFIG, **{f"{role}_token": "another-token-of-valid-length"})
    async with create_server(address):
        with pytest.raises(AuthenticationError, match=f"WEIGHTCAST_{role.upper()}_TOKEN"):
            await dial(address, config, role)


async def test_no_handler_runs_before_the_handshake(address):
    async with create_server(address):
        with pytest.raises(ProtocolError, match="does not handle"):
            await assert_echoes(await open_unauthenticated_connection(address))


async def test_other_protocol_version_is_refused(address):
    async with create_server(address):
        connection = await open_unauthenticated_connection(address)
        hello = handshake.Hello(handshake.PROTOCOL_VERSION + 1, Role.FLEET, b"")
        with pytest.raises(ProtocolError, match="run the same release"):
            await connection.call(hello, handshake.Challenge, timeout_seconds=30)


async def test_used_port_and_unreachable_peer_are_named(address):
    with pytest.raises(ConnectionFailedError, match=f"{address}: Connection refused"):
        await dial(address, CONFIG, Role.FLEET)
    async with create_server(address):
        with pytest.raises(ConfigurationError, match=f"{address}: Address already in use"):
            await create_server(address).__aenter__()


async def test_persistent_connection_survives_a_server_restart(address):
    persistent = PersistentConnection(address, CONFIG, Role.FLEET)
    for _ in range(2):
        async with create_server(address):
            await assert_echoes(persistent)
        await wait_until_async(lambda: persistent.connection is None)
    persistent.close()


async def test_same_port_answers_http(address):
    async with create_server(address), aiohttp.ClientSession() as session:
        for path, expected_status in (("/health?x=1", 200), ("/other", 404)):
            async with session.get(f"http://{address}{path}") as response:
                assert response.status == expected_status


@pytest.mark.parametrize("iteration_count", range(10))
def test_dial_that_is_cancelled_as_its_tls_handshake_fails_logs_nothing(
    address, caplog, iteration_count
):
    async def cancel_dial(listener: socket.socket) -> None:
        config = dataclasses.replace(CONFIG, tls=TlsConfig())
        task = asyncio.create_task(dial(address, config, Role.FLEET))
        for _ in range(iteration_count):
            await asyncio.sleep(0)
            with contextlib.suppress(BlockingIOError), listener.accept()[0] as accepted_socket:
                accepted_socket.sendall(TLS_FAILURE_ALERT)
        await cancel_tasks([task])

    with socket.create_server(parse_address(address)) as listener:
        listener.setblocking(False)
        uvloop.run(cancel_dial(listener))
    gc.collect()

    assert "never retrieved" not in caplog.text


async def test_tls_refuses_wrong_and_missing_certificates(address, tmp_path):
    def create_config(name, host_name):
        authority = trustme.CA()
        ca_file, certificate_file = tmp_path / f"{name}-ca.pem", tmp_path / f"{name}.pem"
        authority.cert_pem.write_to_path(ca_file)
        certificate = authority.issue_cert(host_name)
        certificate.private_key_and_cert_chain_pem.write_to_path(certificate_file)
        return dataclasses.replace(CONFIG, tls=TlsConfig(str(ca_file), str(certificate_file)))

    config = create_config("valid", parse_address(address)[0])
    other_config = create_config("other", "other.example")
    async with create_server(address, config):
        await assert_echoes(await dial(address, config, Role.FLEET))
        with pytest.raises(AuthenticationError, match="certificate verify failed"):
            await dial(address, other_config, Role.FLEET)
        with pytest.raises(AuthenticationError, match="requires TLS"):
            await dial(address, CONFIG, Role.FLEET)
    async with create_server(address, other_config):
        with pytest.raises(AuthenticationError, match="mismatch"):
            await dial(address, other_config, Role.FLEET)
    async with create_server(address):
        with pytest.raises(AuthenticationError, match="TLS handshake"):
            await dial(address, config, Role.FLEET)
    with pytest.raises(ConfigurationError, match="WEIGHTCAST_TLS_CERTIFICATE_FILE"):
        create_server(address, dataclasses.replace(CONFIG, tls=TlsConfig(config.tls.ca_file)))


async def test_corrupt_tls_handshake_is_no_authentication_error(address):
    """A caller repeats a dial only after other errors."""
    bad_record_mac_alert = bytes([0x15, 3, 3, 0, 2, 2, 20])

    async def send_alert(reader, writer):
        with contextlib.closing(writer):
            await reader.read(1)
            writer.write(bad_record_mac_alert)
            await reader.read()

    async with await asyncio.start_server(send_alert, *parse_address(address)):
        with pytest.raises(ConnectionFailedError, match="TLS handshake") as raised:
            await dial(address, dataclasses.replace(CONFIG, tls=TlsConfig()), Role.FLEET)
    assert not isinstance(raised.value, AuthenticationError)


async def test_server_survives_malformed_authenticated_frames(address):
    generator = random.Random(2)
    valid_body = msgspec.msgpack.encode((1, 1, "Echo", Echo(b"value")))
    async with create_server(address):
        for _ in range(100):
            body = bytearray(valid_body)
            body[generator.randrange(len(body))] = generator.randrange(256)
            connection = await dial(address, CONFIG, Role.FLEET)
            connection.transport.write(connection.encoder.encode_frame(bytes(body)))
            connection.close()
        await assert_echoes(await dial(address, CONFIG, Role.FLEET))


@settings(derandomize=True, max_examples=300, deadline=None, database=None)
@given(st.lists(st.binary(max_size=50), min_size=1, max_size=4), st.data())
def test_frames_survive_any_split_and_no_flipped_bit_is_delivered(bodies, data):
    encoder = FrameEncoder()
    stream = bytearray(b"".join(map(encoder.encode_frame, bodies)))
    position = data.draw(st.integers(0, len(stream) - 1))
    decoder = FrameDecoder()
    parts = (bytes(stream[:position]), bytes(stream[position:]))
    assert [body for part in parts for body in decoder.decode_frames(part)] == bodies
    stream[position] ^= 1 << data.draw(st.integers(0, 7))
    delivered = []
    with pytest.raises(ProtocolError):
        for body in FrameDecoder().decode_frames(bytes(stream)):
            delivered.append(body)
    assert delivered == bodies[: len(delivered)]


def test_oversized_frame_is_refused_from_its_header_alone():
    header = (1 << 30).to_bytes(4, "little") + (~(1 << 30) & 0xFFFFFFFF).to_bytes(4, "little")
    with pytest.raises(ProtocolError, match="exceeds the limit"):
        list(FrameDecoder().decode_frames(header))


async def test_persistent_connection_redials_after_a_connect_callback_raises(address, caplog):
    connections = []

    def fail_once(connection):
        connections.append(connection)
        if len(connections) == 1:
            raise RuntimeError("injected")

    persistent = PersistentConnection(address, CONFIG, Role.FLEET)
    persistent.add_connect_callback(fail_once)
    async with create_server(address):
        await wait_until_async(lambda: len(connections) == 2)
        await assert_echoes(persistent)
    persistent.close()
    assert connections[0].is_closed
    assert "RuntimeError: injected" in caplog.text


async def test_persistent_connection_reports_and_survives_an_unexpected_dial_error(
    address, monkeypatch
):
    async def fail_to_dial(*arguments):
        raise UnicodeError("label empty or too long")

    with monkeypatch.context() as patch:
        patch.setattr("weightcast.transport.persistent.dial", fail_to_dial)
        persistent = PersistentConnection(address, CONFIG, Role.FLEET)
        with pytest.raises(ConnectionFailedError, match="label empty"):
            await persistent.wait_connected(0.2)
    async with create_server(address):
        await assert_echoes(persistent)
    persistent.close()


async def test_a_connection_reaches_only_its_model(address):
    config = CONFIG.select_model("Reward-1.5_b")
    async with create_server(address) as server:
        with pytest.raises(ModelNotFoundError, match=r"Reward-1\.5_b"):
            await dial(address, config, Role.FLEET)
        view = server.add_model(config.model)
        view.router.add(Echo, lambda connection, message: Echo(connection.model.encode()))
        connection = await dial(address, config, Role.FLEET)
        assert await connection.call(Echo(b""), Echo, timeout_seconds=30) == Echo(b"Reward-1.5_b")
        with pytest.raises(ProtocolError, match="Hang"):
            await connection.call(Hang(), Empty, timeout_seconds=30)
        default_connection = await dial(address, CONFIG, Role.FLEET)
        server.remove_model(config.model)
        await wait_until_async(lambda: connection.is_closed)
        await assert_echoes(default_connection)


@pytest.mark.parametrize(
    "model", ["", ".", "..", "org/name", "a b", "a:1", "a\n", "-a", "a.", "é", "a" * 65, 7]
)
def test_an_invalid_model_name_is_refused(model):
    with pytest.raises(ConfigurationError, match=r"model name .* is invalid"):
        CONFIG.select_model(model)
