"""Prometheus exposition of values that their owners keep as plain numbers.

`prometheus_client` is imported at the first scrape, to keep an unmonitored process small.
"""

from bisect import bisect_left
from collections.abc import Iterable, Mapping
from itertools import accumulate
from typing import TYPE_CHECKING, NamedTuple

from weightcast.config import DEFAULT_MODEL

if TYPE_CHECKING:
    from prometheus_client.core import Metric as MetricFamily

METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
# From 1 ms to 500 s.
BUCKET_BOUNDS_SECONDS = [float(f"{n}e{power}") for power in range(-3, 3) for n in (1, 2, 3, 5)]


class DurationHistogram:
    def __init__(self) -> None:
        self.total_seconds = 0.0
        self._bucket_counts = [0] * (len(BUCKET_BOUNDS_SECONDS) + 1)

    def add_duration(self, seconds: float) -> None:
        self.total_seconds += seconds
        self._bucket_counts[bisect_left(BUCKET_BOUNDS_SECONDS, seconds)] += 1

    def list_buckets(self) -> list[tuple[str, float]]:
        """Return each upper bound with the number of durations up to it."""
        bounds = [*map(str, BUCKET_BOUNDS_SECONDS), "+Inf"]
        return list(zip(bounds, accumulate(self._bucket_counts), strict=True))


class Metric(NamedTuple):
    name: str  # A counter's ends in `_total`.
    description: str
    value: float | Mapping[str, float] | DurationHistogram  # A mapping is keyed by `label`'s value.
    label: str = ""
    model: str = DEFAULT_MODEL  # Any other becomes the label `model`.


def assign_model(model: str, metrics: Iterable[Metric]) -> list[Metric]:
    return [metric._replace(model=model) for metric in metrics]


def create_families(prefix: str, metrics: Iterable[Metric]) -> Iterable["MetricFamily"]:
    """Metrics with the same name, of different models, form one family."""
    families: dict[str, MetricFamily] = {}
    for metric in metrics:
        family = _create_family(prefix, metric)
        if metric.model != DEFAULT_MODEL:
            for sample in family.samples:
                sample.labels["model"] = metric.model
        if families.setdefault(metric.name, family) is not family:
            families[metric.name].samples += family.samples
    return families.values()


def _create_family(prefix: str, metric: Metric) -> "MetricFamily":
    from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily

    name, description, value = f"{prefix}_{metric.name}", metric.description, metric.value
    if isinstance(value, DurationHistogram):
        return HistogramMetricFamily(name, description, value.list_buckets(), value.total_seconds)
    family_type = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    if not isinstance(value, Mapping):
        return family_type(name, description, value=value)
    family = family_type(name, description, labels=[metric.label])
    for label_value, count in sorted(value.items()):
        family.add_metric([label_value], count)
    return family


def collect_families(prefix: str, metrics: Iterable[Metric]) -> list["MetricFamily"]:
    """Return `metrics`, after this process's CPU, memory and descriptor metrics."""
    from prometheus_client import PROCESS_COLLECTOR

    return [*PROCESS_COLLECTOR.collect(), *create_families(prefix, metrics)]


def format_families(families: Iterable["MetricFamily"]) -> bytes:
    from prometheus_client import generate_latest

    class Collector:
        def collect(self) -> Iterable["MetricFamily"]:
            return families

    return generate_latest(Collector())


def format_metrics(prefix: str, metrics: Iterable[Metric]) -> bytes:
    return format_families(collect_families(prefix, metrics))
