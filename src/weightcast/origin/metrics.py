"""An origin's `/metrics`. Every origin reports the whole fleet, so aggregate those with `max`."""

from weightcast.fleet.status import summarize_totals
from weightcast.log.entry import get_version
from weightcast.origin.content_service import ContentService
from weightcast.origin.fleet_service import FleetService
from weightcast.origin.health import get_health
from weightcast.origin.log_service import LogService
from weightcast.transport.metrics import METRICS_CONTENT_TYPE, Metric, format_metrics
from weightcast.transport.server import HttpResponse


def report_metrics(log: LogService, content: ContentService, fleet: FleetService) -> HttpResponse:
    head_version, archive = get_version(log.head), content.get_state()
    totals = summarize_totals(list(fleet.roster.reports.values()), head_version)
    link_error_count = sum(bool(report.link_error) for report in fleet.roster.reports.values())
    is_publish_waiting = bool(log.describe_lease_wait())
    has_storage_error = bool(content.storage_error) and not content.is_out_of_space
    recovery_cause = get_health(log, content, fleet).recovery_cause
    metrics = [
        Metric("active", "1 once the log replica has recovered.", int(log.is_active)),
        Metric("healthy", "1 while /health is 200.", int(not recovery_cause)),
        Metric("head_version", "Newest committed version.", head_version),
        Metric("publisher_epoch", "Epoch of the newest publisher.", log.highest_epoch),
        Metric("leases", "Lag leases granted to hosts.", log.lease_count),
        Metric("publish_waiting", "1 while leases delay a publish.", int(is_publish_waiting)),
        Metric("out_of_space", "1 if a version did not fit.", int(content.is_out_of_space)),
        Metric("storage_error", "1 while the storage fails otherwise.", int(has_storage_error)),
        Metric("archive_bytes", "Size of the archive.", archive.used_bytes),
        Metric("archive_limit_bytes", "Limit on the archive.", archive.limit_bytes),
        Metric("archive_first_version", "Oldest archived version.", archive.first_kept_version),
        Metric("archive_missing_versions", "Versions to refill.", archive.missing_version_count),
        Metric("sessions", "Open sessions.", sum(fleet.sessions.get_open_counts().values())),
        Metric("departures_total", "Hosts that left the roster.", fleet.departure_counts, "reason"),
        Metric("fleet_hosts", "Hosts in the roster.", totals.host_count),
        Metric("fleet_admitting_hosts", "Hosts that admit.", totals.admitting_host_count),
        Metric("fleet_refusing_hosts", "Hosts that refuse.", totals.refusing_host_counts, "code"),
        Metric("fleet_failing_hosts", "Hosts that cannot update.", totals.failing_host_count),
        Metric("fleet_link_error_hosts", "Hosts that cannot exchange chunks.", link_error_count),
        Metric("fleet_workers", "Workers in the roster.", totals.worker_count),
        Metric("fleet_admitting_workers", "Workers that admit.", totals.admitting_worker_count),
        Metric("fleet_failing_workers", "Workers that fail or hang.", totals.failing_worker_count),
        Metric("fleet_keeping_workers", "Keepers of old versions.", totals.keeping_worker_count),
        Metric("fleet_max_lag_versions", "Lag of the slowest worker.", totals.max_lag),
        Metric("fleet_active_requests", "Generations in flight.", totals.active_count),
        Metric("fleet_resident_bytes", "Size of all hosts' slots.", totals.resident_bytes),
    ]
    return HttpResponse(200, METRICS_CONTENT_TYPE, format_metrics("weightcast_origin", metrics))
