"""Server processes that start slowly or never, on a host with the real retention cache."""

import asyncio
import shlex
import sys
from pathlib import Path

import pytest

from tests.support.cluster import wait_until_async
from tests.support.external_engine import complete_request, run_external_executor, start_request
from tests.support.host import install_version, open_host, wait_for_serving_version
from tests.support.mock_server import compute_output, create_weights, encode_files
from weightcast.agent import slot_cache
from weightcast.system.tasks import cancel_tasks

# The server of a version exits at once if that has a file `invalid`, and waits for the gate file.
SCRIPT = (
    'test -e "$1/invalid" && exit 7; until test -e "$0"; do sleep 0.02; done; '
    f'exec {sys.executable} -m tests.support.mock_server "$@" --step-interval-seconds 0.01'
)


@pytest.mark.parametrize("is_busy", [False, True])
async def test_version_serves_until_it_is_four_behind(tmp_path, monkeypatch, is_busy):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[3]))
    monkeypatch.setattr(slot_cache, "PLAN_DELAY_SECONDS", 0.0)
    (gate_path := tmp_path / "gate").touch()
    arguments = f"{gate_path} {{directory}} --uds {{socket}} --served-model-name {{name}}"
    options = {"server_type": "vllm", "command": f"sh -c {shlex.quote(SCRIPT)} {arguments}"}
    async with (
        open_host(directory := tmp_path / "agent") as host,
        run_external_executor(directory, max_loaded_versions=2, **options) as executor,
    ):

        async def publish_version(version: int, extra_files: dict[str, bytes]) -> None:
            await cache.free_slot()
            files = encode_files(create_weights(version)) | extra_files
            await install_version(host, version, files)

        async def check_service(version: int) -> None:
            await wait_until_async(lambda: host.get_state().workers[0].serving_version == version)
            assert not any(v.is_evicting for v in host.get_state().versions if v.version == version)
            sink = await complete_request(executor, [1], 4)
            assert sink.token_ids == compute_output(create_weights(version), [1], 4)[0]

        cache = slot_cache.SlotCache(host, fill_slot=None)
        task = asyncio.create_task(cache.run())
        try:
            await publish_version(1, {})
            await wait_for_serving_version(executor, 1)
            await check_service(1)
            gate_path.unlink()
            await publish_version(2, {})
            await wait_until_async(lambda: host.get_state().workers[0].loading_version == 2)
            await publish_version(3, {"invalid": b""})
            await check_service(1)
            gate_path.touch()
            await wait_for_serving_version(executor, 2)
            sinks = [start_request(executor, [2], 1 << 20)[1]] if is_busy else []
            for version in (3, 4, 5):
                cause = f"version={version}: the server ended with exit_status=7"
                await wait_until_async(lambda c=cause: c in executor.get_state().engine_error)
                await check_service(2)
                assert [sink.outcome for sink in sinks] == [None] * is_busy
                await publish_version(version + 1, {"invalid": b""})
            assert "exit_status=7" in str(executor.get_refusal())
            assert executor.get_state().serving_version == 2
            await publish_version(7, {})
            await check_service(7)
            assert executor.get_state().engine_error == ""
        finally:
            await cancel_tasks([task])
