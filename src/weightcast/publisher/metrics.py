"""The learner's metrics. A learner has no port, so its own tracker or exporter reports them."""

from collections import defaultdict
from collections.abc import Iterable
from typing import TYPE_CHECKING

from weightcast.publisher.request import PublishRequest
from weightcast.publisher.session import PublishSession
from weightcast.transport.metrics import DurationHistogram, Metric, assign_model, create_families

if TYPE_CHECKING:
    from prometheus_client.core import Metric as MetricFamily


class PublisherMetrics:
    """A Prometheus collector: `prometheus_client.REGISTRY.register(publisher.metrics)`."""

    def __init__(self, session: PublishSession, model: str) -> None:
        self._model = model
        self._session = session
        self._version = 0
        self._outcome_counts = {"published": 0, "failed": 0}
        self._blocked_seconds = 0.0
        self._phase_seconds: defaultdict[str, float] = defaultdict(float)
        self._durations = DurationHistogram()

    def get_totals(self) -> dict[str, float]:
        """Return the totals over all publishes, as a flat mapping for an experiment tracker."""
        return {
            "version": self._version,
            **{f"{outcome}_count": count for outcome, count in self._outcome_counts.items()},
            "encoded_bytes": self._session.encoded_bytes,
            "uploaded_bytes": self._session.uploaded_bytes,
            "blocked_seconds": self._blocked_seconds,
            "publish_seconds": self._durations.total_seconds,
            **{f"{phase}_seconds": total for phase, total in self._phase_seconds.copy().items()},
        }

    def collect(self) -> Iterable["MetricFamily"]:
        metrics = [
            Metric("version", "Newest version that this publisher has published.", self._version),
            Metric("publishes_total", "Publishes of valid input.", self._outcome_counts, "outcome"),
            Metric("encoded_bytes_total", "Bytes after encoding.", self._session.encoded_bytes),
            Metric("uploaded_bytes_total", "Chunk bytes sent.", self._session.uploaded_bytes),
            Metric("blocked_seconds_total", "Time in publish calls.", self._blocked_seconds),
            Metric("phase_seconds_total", "Time by phase.", self._phase_seconds.copy(), "phase"),
            Metric("publish_seconds", "Time from the call to the commit.", self._durations),
        ]
        return create_families("weightcast_learner", assign_model(self._model, metrics))

    def record_call(self, request: PublishRequest) -> None:
        """Call it when control returns to the learner."""
        self._blocked_seconds += request.elapsed_seconds

    def record_commit(self, request: PublishRequest, version: int) -> None:
        self._version = max(self._version, version)
        self._outcome_counts["published"] += 1
        self._durations.add_duration(request.elapsed_seconds)
        for phase, seconds in request.phase_seconds.items():
            self._phase_seconds[phase] += seconds

    def record_failure(self) -> None:
        self._outcome_counts["failed"] += 1
