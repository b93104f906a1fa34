"""An agent's `/metrics`."""

from collections.abc import Mapping

from weightcast.agent.host import Host
from weightcast.agent.log_follower import LogFollower
from weightcast.agent.updater import Updater
from weightcast.broadcast.node import BroadcastNode
from weightcast.log.entry import get_version
from weightcast.transport.metrics import METRICS_CONTENT_TYPE, Metric, assign_model, format_metrics
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.server import HttpResponse


def report_metrics(metrics_by_model: Mapping[str, list[Metric]]) -> HttpResponse:
    """It also answers the liveness probe while the agent verifies its stored versions."""
    metrics = [item for pair in metrics_by_model.items() for item in assign_model(*pair)]
    return HttpResponse(200, METRICS_CONTENT_TYPE, format_metrics("weightcast_agent", metrics))


def list_metrics(
    origins: OriginConnections,
    node: BroadcastNode,
    host: Host,
    follower: LogFollower,
    updater: Updater,
) -> list[Metric]:
    state, cache, history = host.get_state(), updater.slot_cache, updater.history
    connected_count = sum(origin.connection is not None for origin in origins)
    pin_count = sum(resident.pin_count for resident in state.versions)
    return [
        Metric("head_version", "Newest known committed version.", get_version(follower.head)),
        Metric("current_version", "Version of new requests.", state.current_version),
        Metric("activation_seconds", "From commit to activation.", updater.activation_durations),
        Metric("admitting", "1 if the host's lease admits requests.", int(state.is_admitting)),
        Metric("update_failing", "1 while the host cannot update.", int(bool(state.update_error))),
        Metric("connected_origins", "Origins with an open connection.", connected_count),
        Metric("workers", "Connected workers.", len(state.workers)),
        Metric("own_engines", "Processes that report their loads.", len(state.own_engines)),
        Metric("resident_versions", "Committed versions in slots.", len(state.versions)),
        Metric("max_resident_versions", "Limit on slots.", state.max_resident_versions),
        Metric("resident_bytes", "Size of all slots and the history.", state.resident_bytes),
        Metric("reserved_bytes", "Share of --memory-limit-bytes.", host.reserved_bytes),
        Metric("pins", "Pins on resident versions.", pin_count),
        Metric("downloaded_bytes_total", "Chunk bytes received.", node.downloaded_bytes),
        Metric(
            "origin_downloaded_bytes_total", "Those from origins.", node.origin_downloaded_bytes
        ),
        Metric("uploaded_bytes_total", "Chunk bytes relayed.", node.uploaded_bytes),
        Metric("rejected_chunks_total", "Chunks that failed a check.", node.rejected_chunk_count),
        Metric("revocations_total", "Slots taken from paused workers.", host.revocation_count),
        Metric("history_bytes", "Size of the undo log.", host.version_store.size_bytes),
        Metric("history_oldest_version", "Oldest version in it.", history.get_oldest_version()),
        Metric("reloads_total", "Old versions put in a slot.", cache.fill_counts, "outcome"),
        Metric("rebuilds_total", "Reloads that needed no archive.", history.rebuild_count),
        Metric(
            "urgent_evictions_total",
            "Evictions without a hand-off window, because a committed version had no slot.",
            cache.urgent_eviction_counts,
            "cost",
        ),
    ]
