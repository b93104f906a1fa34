"""Prometheus exposition of counters that their owners keep as plain integers."""

from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, NamedTuple

if TYPE_CHECKING:
    from prometheus_client.core import Metric as MetricFamily

METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"


class Metric(NamedTuple):
    name: str  # A counter's ends in `_total`; anything else is a gauge.
    description: str
    value: float | Mapping[str, int]  # A mapping is keyed by the value of `label`.
    label: str = ""


def format_metrics(prefix: str, metrics: Iterable[Metric]) -> bytes:
    """Return `metrics`, after this process's CPU, memory and descriptor metrics."""
    # Imported at the first scrape, to keep an unmonitored process small.
    from prometheus_client import PROCESS_COLLECTOR, generate_latest
    from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

    class Collector:
        def collect(self) -> Iterable["MetricFamily"]:
            yield from PROCESS_COLLECTOR.collect()
            for name, description, value, label in metrics:
                family_type = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
                if isinstance(value, Mapping):
                    family = family_type(f"{prefix}_{name}", description, labels=[label])
                    for label_value, count in sorted(value.items()):
                        family.add_metric([label_value], count)
                    yield family
                else:
                    yield family_type(f"{prefix}_{name}", description, value=value)

    return generate_latest(Collector())
