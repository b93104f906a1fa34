"""Adds up the metrics of a gateway's processes, so that any of them can answer a scrape."""

import asyncio
from collections.abc import Callable
from typing import TYPE_CHECKING, NamedTuple

import msgspec

from weightcast.gateway.limits import MAX_PROCESS_COUNT
from weightcast.gateway.shared_state import SharedState
from weightcast.transport.metrics import Metric, collect_families, format_families

if TYPE_CHECKING:
    from prometheus_client.core import Metric as MetricFamily

PREFIX = "weightcast_gateway"
PUBLISH_INTERVAL_SECONDS = 0.5
# Other gauges, such as the view of the fleet, are those of the process that answers.
_SUMMED_GAUGES = (
    f"{PREFIX}_active_requests",
    f"{PREFIX}_waiting_requests",
    f"{PREFIX}_processes",
    f"{PREFIX}_worker_links",
    "process_resident_memory_bytes",
)
_START_TIME_NAME = "process_start_time_seconds"


class _Sample(NamedTuple):
    family_name: str
    name: str
    labels: tuple[tuple[str, str], ...]
    is_gauge: bool
    value: float


class SharedMetrics:
    def __init__(self, state: SharedState, list_metrics: Callable[[], list[Metric]]) -> None:
        self._state = state
        self._list_metrics = list_metrics
        # Counters continue from those of the process that this one replaces.
        self._initial_samples = _read_samples(state, state.process_index)

    async def run(self) -> None:
        while True:
            self.publish_samples()
            await asyncio.sleep(PUBLISH_INTERVAL_SECONDS)

    def publish_samples(self) -> list["MetricFamily"]:
        """Write this process's share of the totals, and return its metrics."""
        families = collect_families(PREFIX, self._list_metrics())
        gauge_names = _SUMMED_GAUGES + (() if self._state.process_index else (_START_TIME_NAME,))
        samples = [
            _Sample(family.name, name, tuple(labels.items()), family.type == "gauge", value)
            for family in families
            if family.type != "gauge" or family.name in gauge_names
            for name, labels, value, *_ in family.samples
        ]
        content = msgspec.msgpack.encode(_sum_samples(self._initial_samples + samples))
        self._state.write_record(self._state.process_index, content)
        return families

    def format_totals(self) -> bytes:
        """Only published values are reported, so no later scrape finds a lower counter."""
        families = self.publish_samples()
        indexes = range(MAX_PROCESS_COUNT)
        totals = _sum_samples([s for index in indexes for s in _read_samples(self._state, index)])
        for family in families:
            if samples := [sample for sample in totals if sample.family_name == family.name]:
                family.samples.clear()
                for sample in samples:
                    family.add_sample(sample.name, dict(sample.labels), sample.value)
        return format_families(families)


def clear_gauges(state: SharedState, process_index: int) -> None:
    """Keep only the counters of a process that has exited."""
    samples = [sample for sample in _read_samples(state, process_index) if not sample.is_gauge]
    state.write_record(process_index, msgspec.msgpack.encode(samples))


def _read_samples(state: SharedState, process_index: int) -> list[_Sample]:
    content = state.read_record(process_index)
    return msgspec.msgpack.decode(content, type=list[_Sample]) if content else []


def _sum_samples(samples: list[_Sample]) -> list[_Sample]:
    totals: dict[object, _Sample] = {}
    for sample in samples:
        key = sample.name, sample.labels
        previous_value = totals[key].value if key in totals else 0.0
        totals[key] = sample._replace(value=previous_value + sample.value)
    return list(totals.values())
