"""An origin's records: when each recent version was committed, and the learner's stages."""

import time
from typing import TypeVar

from weightcast.timeline.messages import (
    MAX_RECORD_COUNT,
    LearnerStages,
    OriginTimeline,
    ReadTimeline,
)
from weightcast.transport.connection import Connection
from weightcast.transport.router import Role, Router

ValueT = TypeVar("ValueT")


def add_record(records: dict[int, ValueT], version: int, value: ValueT) -> None:
    """Keep the first value of each version, and at most MAX_RECORD_COUNT versions."""
    records.setdefault(version, value)
    if len(records) > MAX_RECORD_COUNT:
        del records[next(iter(records))]


def list_new_versions(previous_version: int, version: int) -> range:
    """A restore can skip any count of numbers, so only the last MAX_RECORD_COUNT are returned."""
    return range(previous_version + 1, version + 1)[-MAX_RECORD_COUNT:]


class OriginRecorder:
    def __init__(self, router: Router) -> None:
        self._head_version: int | None = None
        self._commit_times: dict[int, float] = {}
        self._stages: dict[int, dict[str, float]] = {}
        router.add(LearnerStages, self._record_stages, Role.PUBLISH)
        router.add(ReadTimeline, self._read_timeline)

    def record_head(self, version: int) -> None:
        """The first call names the head at the origin's start, whose commit time is unknown."""
        if self._head_version is not None:
            for new_version in list_new_versions(self._head_version, version):
                add_record(self._commit_times, new_version, time.monotonic())
        self._head_version = version

    def _record_stages(self, _: Connection, message: LearnerStages) -> None:
        add_record(self._stages, message.version, message.stage_seconds)

    def _read_timeline(self, _: Connection, message: ReadTimeline) -> OriginTimeline:
        version = message.version
        return OriginTimeline(self._commit_times.get(version), self._stages.get(version, {}))
