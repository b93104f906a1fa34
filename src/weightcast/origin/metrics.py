"""An origin's `/metrics`. Every origin reports the whole fleet, so aggregate those with `max`."""

import asyncio
from collections.abc import Callable

from weightcast.fleet.messages import OriginHealth
from weightcast.log.entry import get_version
from weightcast.origin.models.registry import ModelRegistry
from weightcast.origin.models.services import ModelServices
from weightcast.transport.metrics import METRICS_CONTENT_TYPE, Metric, assign_model, format_metrics
from weightcast.transport.server import HttpResponse


async def report_metrics(
    registry: ModelRegistry, get_health: Callable[[], OriginHealth]
) -> HttpResponse:
    """A named model's samples have the label `model`. It has fleet metrics once a host joins."""
    default = registry.default
    all_services = default, *(model.services for model in registry.models.values())
    await asyncio.gather(*(item.fleet.update_totals() for item in all_services if item))
    metrics = _list_model_metrics(default, get_health().recovery_cause)
    metrics += _list_fleet_metrics(default)
    metrics.append(Metric("active", "1 once the log has recovered.", int(default.log.is_active)))
    metrics.append(Metric("models", "Models, including the default.", 1 + len(registry.models)))
    for name, model in registry.models.items():
        model_metrics = _list_model_metrics(services := model.services, model.describe_recovery())
        if services and services.fleet.roster_totals.has_had_hosts:
            model_metrics += _list_fleet_metrics(services)
        metrics += assign_model(name, model_metrics)
    return HttpResponse(200, METRICS_CONTENT_TYPE, format_metrics("weightcast_origin", metrics))


def _list_model_metrics(services: ModelServices | None, recovery_cause: str) -> list[Metric]:
    healthy = Metric("healthy", "1 while /health is 200.", int(not recovery_cause))
    if services is None:
        return [healthy]
    log, content, fleet = services.log, services.content, services.fleet
    head_version, archive = get_version(log.head), content.get_state()
    is_publish_waiting = bool(log.leases.describe_lease_wait())
    has_storage_error = bool(content.storage_error) and not content.is_out_of_space
    return [
        healthy,
        Metric("head_version", "Newest committed version.", head_version),
        Metric("head_size_bytes", "Size of its files.", (log.head and log.head.size_bytes) or 0),
        Metric("head_delta_bytes", "Size of its upload.", (log.head and log.head.delta_bytes) or 0),
        Metric("publisher_epoch", "Epoch of the newest publisher.", log.highest_epoch),
        Metric("leases", "Lag leases granted to hosts.", log.leases.lease_count),
        Metric("publish_waiting", "1 while leases delay a publish.", int(is_publish_waiting)),
        Metric("out_of_space", "1 if a version did not fit.", int(content.is_out_of_space)),
        Metric("storage_error", "1 while the storage fails otherwise.", int(has_storage_error)),
        Metric("archive_bytes", "Size of the archive.", archive.used_bytes),
        Metric("archive_limit_bytes", "Limit on the archives on a disk.", archive.limit_bytes),
        Metric("archive_first_version", "Oldest archived version.", archive.first_kept_version),
        Metric("archive_missing_versions", "Versions to refill.", archive.missing_version_count),
        Metric("sessions", "Open sessions.", sum(fleet.sessions.get_open_counts().values())),
    ]


def _list_fleet_metrics(services: ModelServices) -> list[Metric]:
    roster = services.fleet.roster_totals
    totals, link_error_count = roster.totals, roster.link_error_count
    return [
        Metric("departures_total", "Hosts that have left.", roster.departure_counts, "reason"),
        Metric("fleet_hosts", "Hosts in the roster.", totals.host_count),
        Metric("fleet_admitting_hosts", "Hosts that admit.", totals.admitting_host_count),
        Metric("fleet_refusing_hosts", "Hosts that refuse.", totals.refusing_host_counts, "code"),
        Metric("fleet_failing_hosts", "Hosts that cannot update.", totals.failing_host_count),
        Metric("fleet_link_error_hosts", "Hosts that cannot exchange chunks.", link_error_count),
        Metric("fleet_workers", "Workers in the roster.", totals.worker_count),
        Metric("fleet_admitting_workers", "Workers that admit.", totals.admitting_worker_count),
        Metric("fleet_failing_workers", "Workers that fail or hang.", totals.failing_worker_count),
        Metric("fleet_keeping_workers", "Keepers of old versions.", totals.keeping_worker_count),
        Metric("fleet_own_engines", "Processes that report their loads.", totals.own_engine_count),
        Metric(
            "fleet_failing_own_engines", "Those that fail or hang.", totals.failing_own_engine_count
        ),
        Metric("fleet_max_lag_versions", "Lag of the slowest worker or engine.", totals.max_lag),
        Metric(
            "fleet_activation_seconds",
            "From commit to the last host's activation.",
            services.fleet.activation_seconds,
        ),
        Metric("fleet_active_requests", "Generations in flight.", totals.active_count),
        Metric("fleet_resident_bytes", "Size of all hosts' slots.", totals.resident_bytes),
    ]
