"""An origin's health, for `/health` and `weightcast status`."""

from weightcast.fleet.messages import OriginHealth
from weightcast.log.entry import get_version
from weightcast.origin.content.service import ContentService
from weightcast.origin.fleet.service import FleetService
from weightcast.origin.log.service import LogService
from weightcast.transport.server import HttpResponse


def get_health(log: LogService, content: ContentService, fleet: FleetService) -> OriginHealth:
    recovery_cause = ""
    if not log.is_active:
        recovery_cause = log.inactive_reason
    elif log.write_error:
        recovery_cause = log.write_error
    elif archive_cause := content.describe_recovery():
        recovery_cause = archive_cause
    else:
        recovery_cause = fleet.sessions.describe_recovery()
    return OriginHealth(
        fleet.get_summary(),
        recovery_cause,
        content.storage_error,
        log.leases.describe_lease_wait(),
        content.rebuild_error,
        content.is_out_of_space,
    )


def report_health(health: OriginHealth, log: LogService) -> HttpResponse:
    """An origin counts as failed until every model's log, archive and sessions have caught up."""
    text = health.recovery_cause or f"ok head_version={get_version(log.head)}"
    if health.storage_error:
        text += f" storage_error={health.storage_error!r}"
    if health.rebuild_error:
        text += f" rebuild_error={health.rebuild_error!r}"
    return HttpResponse(503 if health.recovery_cause else 200, "text/plain", f"{text}\n".encode())
