"""The entry that a restore appends, to a backup of an origin or to an archived log. No I/O."""

import time
from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence

from weightcast.config import DEFAULT_MODEL
from weightcast.errors import ConfigurationError, ModelNotFoundError, VersionUnavailableError
from weightcast.log.entry import LogEntry, create_rollback_entry

MAX_NEXT_VERSION = 10**15  # Later versions stay exact as the floats of JSON clients.


def check_next_version(next_version: int, highest_version: int) -> None:
    if not highest_version < next_version <= MAX_NEXT_VERSION:
        raise ConfigurationError(
            f"{next_version=} must be at most {MAX_NEXT_VERSION}, and above every version that "
            f"was ever published: the backup alone has used the numbers up to {highest_version}"
        )


def check_no_named_model(names: Collection[str]) -> None:
    """`names` are the backup's named models, which contradict `--only-default-model`."""
    if names:
        raise ConfigurationError(
            f"--only-default-model does not apply, because the backup lists model {min(names)!r}"
        )


def check_model_names(names: Iterable[str], known_names: Collection[str]) -> None:
    if unknown_names := set(names).difference(known_names):
        raise ModelNotFoundError(f"the backup has no model {min(unknown_names)!r} to select")


async def select_head_version(
    versions: Sequence[int],
    revoked_versions: Collection[int],
    head_version: int | None,
    describe_damage: Callable[[int], Awaitable[str]],
    remedy: str,
    model: str,
) -> int:
    """Return `head_version` or the last of `versions`, or raise: only the operator goes back."""
    if head_version is not None and head_version not in versions:
        raise VersionUnavailableError(
            f"the backup has no version {head_version}; its latest is {versions[-1]}"
        )

    async def describe_refusal(version: int) -> str:
        return "it is revoked" if version in revoked_versions else await describe_damage(version)

    version = head_version or versions[-1]
    if not (cause := await describe_refusal(version)):
        return version
    prefix = "" if model == DEFAULT_MODEL else f"{model}="
    for older_version in reversed(versions):
        if older_version < version and not await describe_refusal(older_version):
            remedy += (
                f", or pass --head-version {prefix}{older_version} to serve that older version"
            )
            break
    raise VersionUnavailableError(f"cannot serve version {version}: {cause}. {remedy}")


def create_restore_entry(
    parent: LogEntry, target: LogEntry, next_version: int, cluster_id: str
) -> LogEntry:
    request_id = get_restore_request_id(cluster_id)
    return create_rollback_entry(parent, target, next_version, request_id, time.time())


def get_restore_request_id(cluster_id: str) -> str:
    """`cluster_id` is the new cluster's."""
    return f"restore-{cluster_id}"
