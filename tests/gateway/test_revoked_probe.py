"""A new session names no version, so it gets an admissible one or a refusal."""

from types import SimpleNamespace
from unittest import mock

import pytest

from weightcast.api.requests import SessionRequest
from weightcast.errors import RequestRefusedError
from weightcast.gateway.dispatcher import Dispatcher
from weightcast.gateway.limits import RoutingLimits

REVOKED_VERSION = 2


def create_dispatcher(serving_versions):
    """Its workers admit these versions, and are tried in this order."""
    workers = [mock.Mock(serving_version=version) for version in serving_versions]

    def choose_worker(keys, version, excluded):
        return next((worker for worker in workers if worker not in excluded), None)

    def get_link(worker):
        async def run_attempt(trajectory, is_probe, wait_seconds, on_admission):
            trajectory.set_source(worker.serving_version, "digest", {})

        return SimpleNamespace(run_attempt=run_attempt)

    limits = RoutingLimits(admission_timeout_seconds=0)
    with mock.patch("weightcast.gateway.dispatcher.LinkPool"):
        dispatcher = Dispatcher(mock.MagicMock(), mock.MagicMock(), limits)
    dispatcher.view = mock.Mock(revoked_versions={REVOKED_VERSION})
    dispatcher.affinity.choose_worker, dispatcher.links.get_link = choose_worker, get_link
    dispatcher.sessions._client = mock.AsyncMock()
    return dispatcher


async def test_new_session_skips_a_worker_that_serves_a_revoked_version():
    dispatcher = create_dispatcher([REVOKED_VERSION, 3])
    await dispatcher.create_session(SessionRequest())
    assert dispatcher.sessions._client.create_session.call_args.args[0] == 3


async def test_new_session_is_refused_if_every_worker_serves_a_revoked_version():
    with pytest.raises(RequestRefusedError, match="revoked version=2"):
        await create_dispatcher([REVOKED_VERSION]).create_session(SessionRequest())
