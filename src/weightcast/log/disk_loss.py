"""When the origins' disks may lack a version, and what the operator must then declare. No I/O."""

from collections.abc import Collection

from weightcast.log.entry import ClusterSettings, LogEntry, get_version
from weightcast.log.messages import ReplicaState
from weightcast.log.rounds import get_majority_count

RESTORE_COMMAND = "`weightcast restore BACKUP_DIRECTORY --data-directory D --next-version N`"
LOST_MODEL_REASON = (
    "every origin has lost the model's directory: start them on their original directories, or "
    f"stop every origin and continue with {RESTORE_COMMAND}"
)


def _get_min_head_version(settings: ClusterSettings) -> int:
    """With an archive URL, the origins read the restore's entry from the storage later."""
    return 0 if settings.archive_url else settings.restored_version


def has_been_used(state: ReplicaState) -> bool:
    settings = state.acceptor.settings
    is_restored = settings is not None and _get_min_head_version(settings)
    has_log = state.acceptor.epoch or state.page.head_version or state.acceptor.models
    return bool(has_log or is_restored or state.is_disk_copied)


def describe_lost_disks(settings: ClusterSettings, states: Collection[ReplicaState]) -> str:
    """Return why `states`, one of each origin, may lack a vote, or an empty string.

    A copied disk may be a backup. That loses nothing if the storage has the log.
    """
    empty_count = sum(state.acceptor.settings is None for state in states)
    copied_count = 0 if settings.archive_url else sum(state.is_disk_copied for state in states)
    head_version = max(state.page.head_version for state in states)
    if head_version < _get_min_head_version(settings):
        cause = f"no origin has the restored version {settings.restored_version}"
    elif empty_count + copied_count < get_majority_count(len(states)):
        return ""
    elif copied_count:
        cause = (
            f"{empty_count + copied_count} of {len(states)} origins have a copied or empty data "
            "directory"
        )
    else:
        cause = f"{empty_count} of {len(states)} origins have lost their log"
    if settings.archive_url:
        return f"{cause}: run `weightcast init --accept-data-loss` to continue from the archive"
    return (
        f"{cause}, so versions after {head_version} may be lost: start them on their original "
        f"directories, or stop every origin and continue from one directory with {RESTORE_COMMAND}"
    )


def describe_different_clusters(clusters: Collection[ClusterSettings]) -> str:
    cluster_ids = ", ".join(sorted(settings.cluster_id for settings in clusters))
    cause = f"the origins' data directories belong to different clusters: {cluster_ids}"
    if any(settings.restored_version for settings in clusters):
        cause += "; start each origin whose directory predates the last restore on an empty one"
    return cause


def describe_lost_entry(version: int, head: LogEntry | None, settings: ClusterSettings) -> str:
    """`version` is one that the caller has seen, and that the log up to `head` lacks."""
    head_version = get_version(head)
    if settings.archive_url:
        return (
            f"the archive has lost version {version} ({head_version=}): recover its objects, or "
            "start every origin on an empty directory and run `weightcast init --archive-url "
            f"{settings.archive_url} --next-version N` with N above {max(version, head_version)}"
        )
    return (
        f"the log has lost version {version} ({head_version=}): stop every origin and run "
        f"{RESTORE_COMMAND} with N above {max(version, head_version)}"
    )
