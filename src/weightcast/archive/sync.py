"""Waits until one origin's data directory has all that the cluster has confirmed, for a backup."""

import time

from weightcast.archive.messages import ConfirmStoredState
from weightcast.catalog.client import read_catalog
from weightcast.config import ClusterConfig
from weightcast.errors import ConfigurationError
from weightcast.log.driver import run_operation
from weightcast.log.entry import get_version
from weightcast.log.reads import read_head, read_majority_tails, read_settings
from weightcast.log.rounds import Backoff, Operation, Quorum, run_round
from weightcast.transport.connection import Empty
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role


async def sync_origin(
    config: ClusterConfig, origin_index: int, timeout_seconds: float
) -> dict[str, int]:
    """Return the head version of each model at the start, which the origin has then fsynced."""
    deadline, head_versions = time.monotonic() + timeout_seconds, {}
    async with OriginConnections(config, Role.FLEET) as origins:
        catalog = await read_catalog(origins, timeout_seconds)
    for name in (summary.name for summary in catalog.models):
        async with OriginConnections(config.select_model(name), Role.FLEET) as origins:
            head_versions[name] = await run_operation(
                origins,
                _confirm_stored_state(len(origins), origin_index),
                f"confirm that {config.origins[origin_index]} has stored model {name}",
                deadline - time.monotonic(),
            )
    return head_versions


def _confirm_stored_state(origin_count: int, origin_index: int) -> Operation[int]:
    quorum = Quorum((yield from read_settings(origin_count)))
    if url := quorum.settings.archive_url:
        raise ConfigurationError(f"the archive {url} has the log, so the origins need no backup")
    head = yield from read_head(quorum)
    tails = yield from read_majority_tails(quorum)
    request = ConfirmStoredState(
        get_version(head),
        sorted({version for tail in tails for version in tail.revoked_versions}),
        max(tail.registry_ballot for tail in tails),
    )
    while not (yield from run_round(request, Empty, [origin_index], bool)):
        yield Backoff("")
    return request.head_version
