"""An agent's `/metrics`."""

from weightcast.agent.host import Host
from weightcast.agent.log_follower import LogFollower
from weightcast.agent.updater import Updater
from weightcast.broadcast.node import BroadcastNode
from weightcast.log.entry import get_version
from weightcast.transport.metrics import METRICS_CONTENT_TYPE, Metric, format_metrics
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.server import HttpResponse


def report_process_metrics() -> HttpResponse:
    """Answer the liveness probe while the agent verifies its stored versions, for maybe minutes."""
    return HttpResponse(200, METRICS_CONTENT_TYPE, format_metrics("weightcast_agent", []))


def report_metrics(
    origins: OriginConnections,
    node: BroadcastNode,
    host: Host,
    follower: LogFollower,
    updater: Updater,
) -> HttpResponse:
    state, retention = host.get_state(), updater.retention
    connected_count = sum(origin.connection is not None for origin in origins)
    pin_count = sum(resident.pin_count for resident in state.versions)
    metrics = [
        Metric("head_version", "Newest known committed version.", get_version(follower.head)),
        Metric("current_version", "Version of new requests.", state.current_version),
        Metric("activation_seconds", "From commit to activation.", updater.activation_durations),
        Metric("admitting", "1 if the host's lease admits requests.", int(state.is_admitting)),
        Metric("update_failing", "1 while the host cannot update.", int(bool(state.update_error))),
        Metric("connected_origins", "Origins with an open connection.", connected_count),
        Metric("workers", "Connected workers.", len(state.workers)),
        Metric("resident_versions", "Committed versions in slots.", len(state.versions)),
        Metric("max_resident_versions", "Limit on slots.", state.max_resident_versions),
        Metric("resident_bytes", "Size of all slots.", state.resident_bytes),
        Metric("pins", "Pins on resident versions.", pin_count),
        Metric("downloaded_bytes_total", "Chunk bytes received.", node.downloaded_bytes),
        Metric("uploaded_bytes_total", "Chunk bytes relayed.", node.uploaded_bytes),
        Metric("rejected_chunks_total", "Chunks that failed a check.", node.rejected_chunk_count),
        Metric("revocations_total", "Slots taken from paused workers.", host.revocation_count),
        Metric("reloads_total", "Reloads from the archive.", retention.reload_counts, "outcome"),
        Metric(
            "urgent_evictions_total",
            "Evictions without a hand-off window, because a committed version had no slot.",
            retention.urgent_eviction_counts,
            "cost",
        ),
    ]
    return HttpResponse(200, METRICS_CONTENT_TYPE, format_metrics("weightcast_agent", metrics))
