"""A worker that is too far behind starts no evaluation (P5)."""

import pytest
from msgspec.structs import replace

from tests.support.host import (
    RecordingSink,
    install_version,
    open_host,
    run_executor,
    wait_for_serving_version,
)
from weightcast.engines.interface import GenerationRequest
from weightcast.engines.standin import StandinEngine
from weightcast.errors import RequestRefusedError


async def test_worker_that_is_too_far_behind_refuses_a_new_evaluation(tmp_path):
    async with open_host(tmp_path) as host, run_executor(tmp_path, StandinEngine()) as executor:
        entry = await install_version(host, 1)
        await wait_for_serving_version(executor, 1)
        host.set_admission(0.0, "version_lag_exceeded")
        request = GenerationRequest(
            "a", 2, version=1, digest=entry.digest, can_hand_off=True, is_evaluation=True
        )
        with pytest.raises(RequestRefusedError) as raised:
            executor.start(replace(request, needs_admission=True), RecordingSink())
        assert raised.value.code == "version_lag_exceeded"
        assert executor.start(request, RecordingSink()).version == 1  # Such as a session's turn.
