"""Records one client's changes and reads of tags, and checks that they are linearizable."""

import random
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress

from tests.faults.check_log import Violation
from tests.faults.history import Fetch, History, TagChange, TagRead, get_time
from tests.faults.recorder import Recorder
from tests.faults.rollbacks import draw_recent_version
from tests.faults.timeline import FaultTimeline, overlaps
from weightcast.config import ClusterConfig
from weightcast.errors import WeightcastError
from weightcast.log.client import LogClient
from weightcast.publisher.tag_commit import commit_tag
from weightcast.publisher.tags import commit_untag
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

TIMEOUT_SECONDS = 5.0
# By name, its share of the changes. "reference" is set once, so retention passes its version.
CHANGE_WEIGHTS = {"best": 4, "candidate": 1}


async def _change_tag(config: ClusterConfig, name: str, version: int | None) -> TagChange:
    change = TagChange(name=name, version=version, start=get_time())
    with suppress(WeightcastError):
        if version is None:
            await commit_untag(config, name, TIMEOUT_SECONDS)
        else:
            await commit_tag(config, version, name, TIMEOUT_SECONDS, may_move=True)
        change.is_confirmed = True
    return change


async def _read_tags(config: ClusterConfig) -> TagRead:
    start = get_time()
    async with OriginConnections(config, Role.FLEET) as origins:
        registry = await LogClient(origins).read_registry(timeout_seconds=TIMEOUT_SECONDS)
    return TagRead(tags=dict(registry.tags), start=start)


def record_tag_operations(
    recorder: Recorder, config: ClusterConfig, generator: random.Random
) -> None:
    """Change one tag, read all, and fetch the version of one. Only one caller may run at a time."""
    history = recorder.history
    (name,) = generator.choices(list(CHANGE_WEIGHTS), CHANGE_WEIGHTS.values())
    version = draw_recent_version(history, generator)
    if not any(change.is_confirmed for change in history.get_records(TagChange)):
        name = "reference"
    elif generator.random() < 0.2:
        version = None
    history.add_record(recorder.run_coroutine(_change_tag(config, name, version)))
    with suppress(WeightcastError):
        history.add_record(read := recorder.run_coroutine(_read_tags(config)))
        if read.tags:
            recorder.fetch_version(generator.choice(sorted(read.tags.values())))


def check_tags(history: History, timeline: FaultTimeline) -> Iterator[Violation]:
    """A change that failed may take effect at any time before the next confirmed one."""
    records = [item for kind in (TagChange, TagRead, Fetch) for item in history.get_records(kind)]
    # By name, the values that a read may return, in the order of their changes.
    values: dict[str, list[int | None]] = defaultdict(lambda: [None])
    for record in sorted(records, key=lambda record: record.start):
        if isinstance(record, TagChange):
            earlier_values = [] if record.is_confirmed else values[record.name]
            values[record.name] = [*earlier_values, record.version]
        elif isinstance(record, TagRead):
            for name, expected in values.items():
                if (version := record.tags.get(name)) in expected:
                    del expected[: expected.index(version)]
                else:
                    yield Violation("tags", f"{name=} has {version=}, {expected=}", (record,))
        elif record.weights_sha256 is None and not overlaps(
            timeline.quorum_outages, record.start, record.end
        ):
            changed_names = {
                change.name
                for change in history.get_records(TagChange)
                if record.start < change.start < record.end
            }
            if any(values[name] == [record.version] for name in values.keys() - changed_names):
                yield Violation("tags", f"the tagged {record.version=} is unavailable", (record,))
