"""What a leader concludes from the reports of two hosts. tests/real_vllm has real ranks."""

import inspect
import json
from pathlib import Path
from unittest import mock

import pytest

from tests.support.mock_server import CONFIGURATION, create_weights, encode_files
from weightcast.engines.expected_weights import ExpectedWeights, map_stored_tensors
from weightcast.engines.external.checks.initial_checkpoint import check_initial_checkpoint
from weightcast.engines.external.client import ServerClient, ServerError
from weightcast.engines.external.ranks.hosts import MemberRankHost
from weightcast.engines.external.ranks.weights import Transition
from weightcast.engines.external.servers.vllm.weights import VllmWeightControl
from weightcast.engines.rank_protocol import RankReport, write_report
from weightcast.errors import InvalidWeightsError
from weightcast.replica.group_pin import GroupPin

WEIGHTS = create_weights(1)
FIRST_NAME, *OTHER_NAMES = sorted(WEIGHTS)


def write_directory(directory, files):
    directory.mkdir()
    for name, content in files.items():
        (directory / name).write_bytes(content)
    return directory


async def check_server(tmp_path, used_names_by_rank, member_checkpoint=None):
    """Both hosts have the whole version. Rank i is on host i, and reads only the given tensors."""
    directories = [write_directory(tmp_path / str(i), encode_files(WEIGHTS)) for i in range(2)]
    member_pin = mock.Mock(directory=directories[1])
    member = MemberRankHost(member_pin, str(tmp_path / "member"), (), check_initial_checkpoint)
    await member.load()

    async def call_members(payloads):
        reply = member.handle_call(payloads[1])
        return {1: await reply if inspect.isawaitable(reply) else reply}

    async def send_query(payload):
        for rank, used_names in enumerate(used_names_by_rank):
            request = payload["hosts"][rank]
            assert request.directory == str(directories[rank])
            report = RankReport(rank, checkpoint_directory=str(member_checkpoint or directories[1]))
            report.unused_names = list(
                map_stored_tensors(Path(request.directory)).keys() - used_names
            )
            write_report(request, report)

    pin = mock.Mock(GroupPin, directory=directories[0], host_count=2, call_members=call_members)
    control = VllmWeightControl(ServerClient("", 60, socket_path=str(tmp_path / "leader")))
    control.send_query, control.read_rank_count = send_query, mock.AsyncMock(return_value=2)
    try:
        expected = ExpectedWeights(directories[0], ())
        await control.check_reloadable(expected, Transition(pin, "id"), is_known_server=False)
    finally:
        assert not list(tmp_path.glob("*.reports-*"))


async def test_tensor_needs_a_rank_on_only_one_host(tmp_path):
    await check_server(tmp_path, [{FIRST_NAME}, set(OTHER_NAMES)])


async def test_tensor_that_no_host_reads_is_named(tmp_path):
    with pytest.raises(InvalidWeightsError, match=f"does not use.* {FIRST_NAME}"):
        await check_server(tmp_path, [set(OTHER_NAMES)] * 2)


async def test_rank_without_a_report_is_refused(tmp_path):
    with pytest.raises(ServerError, match=r"ranks_by_host=\[\[0\], \[\]\], expected rank_count=2"):
        await check_server(tmp_path, [set(WEIGHTS)])


async def test_member_that_started_on_another_configuration_is_refused(tmp_path):
    files = {"config.json": json.dumps(CONFIGURATION | {"vocab_size": 7}).encode()}
    with pytest.raises(InvalidWeightsError, match="server's checkpoint in vocab_size"):
        await check_server(tmp_path, [set(WEIGHTS)] * 2, write_directory(tmp_path / "start", files))
