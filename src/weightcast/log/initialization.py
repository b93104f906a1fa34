"""Runs `weightcast init` against the origins: it creates the log, or completes a restore."""

import asyncio
from collections.abc import Callable

from weightcast.log.bootstrap import find_pending_restore, initialize_cluster
from weightcast.log.driver import run_operation
from weightcast.log.entry import ClusterSettings
from weightcast.transport.persistent import OriginConnections

_DESCRIPTION = "initialize the cluster"


async def run_initialization(
    origins: OriginConnections,
    proposed: ClusterSettings,
    accept_data_loss: bool,
    timeout_seconds: float,
    on_wait: Callable[[str], None] = lambda cause: None,
) -> tuple[ClusterSettings, bool]:
    """Return the cluster's settings, and whether this call has completed a restore.

    A restore first waits one lease, so no host admits an earlier version once it is visible (P5).
    """
    finding = find_pending_restore(len(origins))
    restored = await run_operation(origins, finding, _DESCRIPTION, timeout_seconds, on_wait)
    if restored is not None:
        await wait_for_earlier_leases(restored.lease_seconds, on_wait)
    operation = initialize_cluster(proposed, accept_data_loss, restored)
    settings = await run_operation(origins, operation, _DESCRIPTION, timeout_seconds, on_wait)
    return settings, restored is not None


async def wait_for_earlier_leases(remaining_seconds: float, on_wait: Callable[[str], None]) -> None:
    while remaining_seconds > 0:
        on_wait(f"the leases from before the restore expire in {remaining_seconds:.0f} s")
        await asyncio.sleep(min(remaining_seconds, 1.0))
        remaining_seconds -= 1.0
