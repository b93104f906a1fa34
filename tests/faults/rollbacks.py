"""Records a rollback as a publish of the earlier version's content."""

import random

from tests.faults.check_log import ObservedLog
from tests.faults.history import ROLLBACK_PUBLISHER, History, Publish, get_time
from tests.faults.publishers import PUBLISH_TIMEOUT_SECONDS
from weightcast.config import ClusterConfig
from weightcast.errors import WeightcastError
from weightcast.publisher.rollback import commit_rollback


def draw_recent_version(history: History, generator: random.Random) -> int:
    """Return a version that a client has seen, so that the checker knows its content."""
    versions = sorted(ObservedLog(history).entries)
    return versions[-generator.choice([1, 2, 2, 3, 9]) :][0]


async def record_rollback(
    history: History, config: ClusterConfig, version: int, request_id: str
) -> Publish:
    content = ObservedLog(history).get_content(version)
    publish = Publish(
        publisher=ROLLBACK_PUBLISHER, request_id=request_id, content=content, start=get_time()
    )
    try:
        entry = await commit_rollback(config, version, request_id, PUBLISH_TIMEOUT_SECONDS)
        publish.version, publish.digest = entry.version, entry.digest
    except WeightcastError as error:
        publish.error, publish.detail = type(error).__name__, str(error)
    publish.end = get_time()
    history.add_record(publish)
    return publish
