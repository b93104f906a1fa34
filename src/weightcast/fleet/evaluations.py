"""Separates the demand of evaluations, which name their version, from that of training. No I/O."""

from collections import Counter
from collections.abc import Collection, Iterable

from weightcast.fleet.messages import HostReport
from weightcast.versions.state import WorkerState


def _list_responsive_workers(report: HostReport) -> list[WorkerState]:
    return [w for w in report.state.workers if not w.is_silent]


def find_evaluation_versions(
    reports: Collection[HostReport],
    requested_versions: Iterable[int],
    training_versions: Iterable[int],
) -> set[int]:
    """Return the old versions that only evaluations need.

    The two arguments have the versions of the sessions and the waiting requests of each kind.
    """
    workers = [worker for report in reports for worker in _list_responsive_workers(report)]
    versions = {v for worker in workers for v, count in worker.evaluation_counts.items() if count}
    versions.update(requested_versions)
    versions.difference_update(training_versions)
    for report in reports if versions else ():
        training_counts = Counter({item.version: item.pin_count for item in report.state.versions})
        for worker in _list_responsive_workers(report):
            counts = worker.evaluation_counts
            training_counts.subtract(counts)
            training_counts[worker.engine_version] -= worker.late_request_count
            # Its requests may have no file pin.
            if worker.is_single_version and worker.demand_count > sum(counts.values()):
                versions.discard(worker.engine_version)
        versions.difference_update(+training_counts)
    newest_version = max((report.state.current_version for report in reports), default=0)
    return {version for version in versions if version < newest_version}
