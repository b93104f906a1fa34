"""Creates an origin's data directory from a backup, as the start of a new cluster identity.

The backup is only read. The log appears last, in one rename, so an interrupted run can be repeated.
"""

import contextlib
import fcntl
import math
import os
import secrets
import shutil
import sqlite3
import struct
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from weightcast.archive.rebuild import PackSource
from weightcast.archive.repair import scrub_pack
from weightcast.archive.retention_marks import Inventory, RetentionMarks, read_marks, write_marks
from weightcast.archive.space import ArchiveSpace
from weightcast.archive.store import DELTAS_SUFFIX, PACK_SUFFIX, ArchiveStore
from weightcast.catalog.operations import derive_cluster_id
from weightcast.config import (
    DEFAULT_MODEL,
    MAX_VERSION_LAG,
    MODELS_DIRECTORY_NAME,
    get_model_directory,
)
from weightcast.errors import ConfigurationError, VersionUnavailableError, WeightcastError
from weightcast.format.version_key import VersionReference
from weightcast.log.entry import ClusterSettings, LogEntry
from weightcast.log.messages import AcceptorState, RegistryState
from weightcast.log.registry import format_base_tag
from weightcast.log.restore_entry import (
    check_model_names,
    check_next_version,
    check_no_named_model,
    create_restore_entry,
    select_head_version,
)
from weightcast.log.storage import LOG_FILE_NAME, LogStorage
from weightcast.origin.content.service import ARCHIVE_DIRECTORY_NAME
from weightcast.system.directories import LOCK_FILE, lock_directory, sync_directory, sync_file

STAGING_DIRECTORY_NAME = "restore.partial"
_DIRECTORY_NAMES = ARCHIVE_DIRECTORY_NAME, MODELS_DIRECTORY_NAME
_IGNORED_NAMES = {LOCK_FILE, "lost+found"}
# Of SQLite's write-ahead log. A frame's page count is 0 unless it commits a transaction.
_WAL_HEADER = struct.Struct(">16x8s8x")  # The salt.
_WAL_FRAME_HEADER = struct.Struct(">4xI8s8x")  # The database's page count, and the salt.
_LOST_LOG_REMEDY = (
    "Restore from another origin's directory, or pass --drop-damaged-versions to give up its "
    "latest versions, tags and revocations"
)


class RestoreResult(NamedTuple):
    settings: ClusterSettings
    # By model, its new head, which names the upload of its `rollback_version`. None: no version.
    entries: dict[str, LogEntry | None]


async def restore_backup(
    backup_directory: Path,
    data_directory: Path,
    next_version: int,
    head_versions: Mapping[str, int] | None = None,
    origin_count: int | None = None,
    omitted_models: Collection[str] = (),
    *,
    may_drop_versions: bool = False,
    has_only_default_model: bool = False,
) -> RestoreResult:
    """Serve one version of each model as `next_version`: that in `head_versions`, or its newest.

    Without `may_drop_versions`, it refuses to lose a protected version, a damaged earlier one, or
    the end of a log.
    `has_only_default_model` declares that no named model was created after the backup either.
    """
    source, target_directory = backup_directory.resolve(), data_directory.resolve()
    if source.is_relative_to(target_directory) or target_directory.is_relative_to(source):
        raise ConfigurationError(f"data directory {data_directory} overlaps the backup")
    head_versions = head_versions or {}
    with (
        _stage_directory(data_directory) as staging_directory,
        _lock_backup(backup_directory),
        _copy_log(backup_directory, staging_directory, may_drop_versions) as (log, settings),
    ):
        _check_archive_is_on_disk(settings)
        names = [name for name in log.acceptor.models if name not in omitted_models]
        check_model_names(omitted_models, log.acceptor.models)
        if has_only_default_model:
            check_no_named_model(log.acceptor.models)
        check_model_names(head_versions, [DEFAULT_MODEL, *names])
        cluster_id = secrets.token_hex(16)
        entries: dict[str, LogEntry | None] = {}

        async def restore_model(
            name: str, log: LogStorage, settings: ClusterSettings
        ) -> ClusterSettings:
            restored = replace(
                settings,
                cluster_id=derive_cluster_id(cluster_id, name),
                origin_count=origin_count or settings.origin_count,
                original_cluster_id=settings.lineage_id,
                restored_version=next_version if log.entries else 0,
                min_next_version=next_version,
                may_have_lost_models=not has_only_default_model,
            )
            directories = (get_model_directory(d, name) for d in (source, staging_directory))
            entries[name] = await _restore_log(
                log, restored, head_versions.get(name), name, may_drop_versions, *directories
            )
            return restored

        for name in names:
            directories = [get_model_directory(d, name) for d in (source, staging_directory)]
            directories[1].parent.mkdir(mode=0o700, exist_ok=True)
            directories[1].mkdir(mode=0o700)
            try:
                with _copy_log(directories[0], directories[1], may_drop_versions) as (
                    model_log,
                    model_settings,
                ):
                    if model_settings.cluster_id != derive_cluster_id(settings.cluster_id, name):
                        raise ConfigurationError(f"{directories[0]} belongs to another cluster")
                    await restore_model(name, model_log, model_settings)
            except WeightcastError as error:
                message = f"model {name}: {error}. `--omit-model {name}` gives up that model"
                raise type(error)(message) from error
            sync_directory(directories[1] / ARCHIVE_DIRECTORY_NAME)
            sync_directory(directories[1])
        log.acceptor = replace(log.acceptor, models=tuple(names))
        restored = await restore_model(DEFAULT_MODEL, log, settings)
        if not any(entries.values()):
            raise ConfigurationError(
                f"the log in {backup_directory} has no version to serve: use a later backup, or "
                "run `weightcast init` on empty directories, whose new cluster counts from "
                "version 1"
            )
        log.close()  # A base's log is opened again below, to read what has been saved.
        for name in head_versions:  # A publish has released the bases of older versions.
            if (entry := entries[name]) and (base := entry.base) and base.model in entries:
                directory = get_model_directory(staging_directory, base.model)
                with contextlib.closing(LogStorage(directory)) as base_log:
                    _tag_base(base_log, directory, name, base)
    return RestoreResult(restored, entries)


@contextlib.contextmanager
def _copy_log(
    source: Path, directory: Path, may_drop_versions: bool
) -> Iterator[tuple[LogStorage, ClusterSettings]]:
    if not (source / LOG_FILE_NAME).is_file():
        raise ConfigurationError(f"{source} is no backup: it has no {LOG_FILE_NAME}")
    log_paths = [source / f"{LOG_FILE_NAME}{suffix}" for suffix in ("", "-wal")]
    _copy_files(filter(Path.exists, log_paths), directory)
    if not may_drop_versions and _has_lost_transactions(directory / LOG_FILE_NAME, log_paths[1]):
        raise VersionUnavailableError(f"{log_paths[1]} is damaged. {_LOST_LOG_REMEDY}")
    with contextlib.closing(LogStorage(directory)) as log:
        if log.acceptor.settings is None:
            raise ConfigurationError(f"the log in {source} is corrupt or was never initialized")
        yield log, log.acceptor.settings


def _has_lost_transactions(copy_path: Path, wal_path: Path) -> bool:
    """SQLite ignores all frames after an invalid one. A crash tears at most one transaction."""
    if not wal_path.exists():
        return False
    try:
        with contextlib.closing(sqlite3.connect(copy_path)) as database:
            database.execute("PRAGMA locking_mode = EXCLUSIVE")
            (page_size,) = database.execute("PRAGMA page_size").fetchone()
            _, valid_frame_count, _ = database.execute("PRAGMA wal_checkpoint").fetchone()
    except (sqlite3.Error, UnicodeDecodeError):
        return False  # LogStorage reports the cause.
    content, frame_size = wal_path.read_bytes(), _WAL_FRAME_HEADER.size + page_size
    start_offset = _WAL_HEADER.size + max(0, valid_frame_count) * frame_size
    offsets = range(start_offset, len(content) - frame_size + 1, frame_size)
    frames = (_WAL_FRAME_HEADER.unpack_from(content, offset) for offset in offsets)
    commit_salts = [salt for page_count, salt in frames if page_count]
    return bool(commit_salts) and commit_salts.count(_WAL_HEADER.unpack_from(content)[0]) > 1


async def _restore_log(
    log: LogStorage,
    restored: ClusterSettings,
    head_version: int | None,
    model: str,
    may_drop_versions: bool,
    source: Path,
    directory: Path,
) -> LogEntry | None:
    """Copy one model's archive, and give `log` the settings `restored`. Return its new head."""
    entry = None
    accepted = [log.acceptor.accepted.entry] if log.acceptor.accepted else []
    highest_version = max((item.version for item in (*log.entries, *accepted)), default=0)
    skipped_version = log.acceptor.settings.min_next_version - 1 if log.acceptor.settings else 0
    check_next_version(restored.min_next_version, max(highest_version, skipped_version))
    if not log.entries and head_version is not None:
        raise VersionUnavailableError(f"the backup has no version {head_version}")
    marks = read_marks(source / ARCHIVE_DIRECTORY_NAME)
    has_own_marks = bool(
        log.acceptor.settings and marks.cluster_id == log.acceptor.settings.cluster_id
    )
    saved_version = (marks.inventory or Inventory()).log_version if has_own_marks else 0
    if saved_version > (log.entries[-1].version if log.entries else 0) and not may_drop_versions:
        raise VersionUnavailableError(
            f"the log in {source} has lost its end: its origin had version {saved_version}. "
            f"{_LOST_LOG_REMEDY}"
        )
    archive_directory = directory / ARCHIVE_DIRECTORY_NAME
    _copy_archive(source / ARCHIVE_DIRECTORY_NAME, archive_directory)
    if log.entries and (settings := log.acceptor.settings):
        head = log.entries[-1]
        copied_ids = {path.stem for path in archive_directory.glob(f"*{PACK_SUFFIX}")}
        store = ArchiveStore(archive_directory, ArchiveSpace(None), on_corruption=lambda: None)
        with store.executor:
            await _remove_corrupt_packs(store)
            target = await _select_head(log, store, head_version, model)
        if not may_drop_versions:
            protected_ids = _list_protected_uploads(log, settings, marks, copied_ids)
            _check_no_version_is_lost(log, store, copied_ids | protected_ids, target.version)
        if has_own_marks and marks.matches_log(head.version):
            # Without it, every version of a full archive would be protected again.
            marks = RetentionMarks(
                restored.cluster_id,
                marks.first_protected_version,
                peak_bytes=marks.reserved_peak_bytes,
            )
            write_marks(archive_directory, marks)
        entry = create_restore_entry(head, target, restored.restored_version, restored.cluster_id)
    acceptor = AcceptorState(
        restored,
        log.acceptor.epoch,
        revoked_versions=log.acceptor.revoked_versions,
        is_restore_pending=True,
        models=log.acceptor.models,
        registry=RegistryState(log.acceptor.registry.promised, log.acceptor.registry.latest),
    )
    log.save_state(acceptor, [entry] if entry else [])
    return entry


@contextlib.contextmanager
def _lock_backup(directory: Path) -> Iterator[None]:
    """Keep an origin from running on `directory`, without writing to it."""
    with contextlib.ExitStack() as stack:
        try:
            lock_file = stack.enter_context((directory / LOCK_FILE).open("rb"))
            fcntl.flock(lock_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise ConfigurationError(f"an origin runs on {directory}: stop it first") from error
        except OSError:  # No origin can run there either.
            pass
        yield


@contextlib.contextmanager
def _stage_directory(directory: Path) -> Iterator[Path]:
    """Yield a directory whose content then moves to `directory`, which may be a mount point.

    The log moves last. Until then the staging directory marks the restore as incomplete.
    """
    staging_directory = directory / STAGING_DIRECTORY_NAME
    _require_unused(directory)  # Before the lock creates a file there.
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, lock_directory(directory))
        _require_unused(directory)
        staging_directory.mkdir(mode=0o700, exist_ok=True)
        _clear_directory(staging_directory)
        for name in _DIRECTORY_NAMES:
            if (directory / name).exists():
                shutil.rmtree(directory / name)
        sync_directory(directory)
        try:
            yield staging_directory
        except BaseException:
            _clear_directory(staging_directory)
            raise
        for name in (*_DIRECTORY_NAMES, LOG_FILE_NAME):
            if (path := staging_directory / name).exists():
                sync_file(path)
                path.rename(directory / name)
                sync_directory(directory)
        staging_directory.rmdir()


def _clear_directory(directory: Path) -> None:
    for path in directory.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()


def check_restore_is_complete(data_directory: Path) -> None:
    """An origin would take the directory for an empty one, and `init` would create a new log."""
    staging_directory = data_directory / STAGING_DIRECTORY_NAME
    if staging_directory.exists() and not (data_directory / LOG_FILE_NAME).exists():
        raise ConfigurationError(
            f"`weightcast restore` has failed or was interrupted in {data_directory}: repeat it, "
            "or empty that directory"
        )


def _require_unused(directory: Path) -> None:
    names = set(os.listdir(directory)) - _IGNORED_NAMES if directory.exists() else set()
    if STAGING_DIRECTORY_NAME in names:
        names -= {STAGING_DIRECTORY_NAME, *_DIRECTORY_NAMES}
    if names:
        raise ConfigurationError(
            f"data directory {directory} is not empty (it has {min(names)}): move it away first"
        )


def _check_archive_is_on_disk(settings: ClusterSettings) -> None:
    if settings.archive_url:
        raise ConfigurationError(
            "this cluster's log is in its archive, so it needs no restore: start every origin on "
            f"an empty directory, and run `weightcast init --archive-url {settings.archive_url}`. "
            "If the storage has returned to a backup, add `--next-version N`, with N above every "
            "version that was ever published"
        )


def _copy_files(paths: Iterable[Path], directory: Path) -> None:
    for path in paths:
        (copy_path := directory / path.name).touch(mode=0o600)
        sync_file(shutil.copyfile(path, copy_path))


def _copy_archive(source: Path, directory: Path) -> None:
    directory.mkdir(mode=0o700)
    for suffix in (PACK_SUFFIX, DELTAS_SUFFIX):
        _copy_files(source.glob(f"*{suffix}"), directory)


async def _remove_corrupt_packs(store: ArchiveStore) -> None:
    """No origin has a copy to repair one from, so each would wait for it forever."""
    for update_id in list(store.packs):
        await scrub_pack(store, update_id, math.inf)
    await store.remove_packs([key for key in store.packs if not store.is_rebuildable(key)])


def _list_update_ids(log: LogStorage) -> dict[int, str]:
    """Return them by version, in ascending order."""
    update_ids = {version: log.evicted.get_update_id(version) for version in log.evicted.versions}
    return update_ids | {entry.version: entry.update_id for entry in log.entries}


def _tag_base(log: LogStorage, directory: Path, adapter: str, base: VersionReference) -> None:
    """Keep `base` archived for the head of `adapter`. `log` and `directory` are the base's."""
    pack_name = f"{_list_update_ids(log).get(base.version)}{PACK_SUFFIX}"
    is_archived = (directory / ARCHIVE_DIRECTORY_NAME / pack_name).exists()
    if not is_archived or base.version in log.acceptor.revoked_versions:
        raise VersionUnavailableError(
            f"model {adapter}: the selected head needs version {base.version} of model "
            f"{base.model}, which is revoked or not in the backup. Select another --head-version"
        )
    state = log.acceptor.registry
    name = format_base_tag(adapter, base.version)
    registry = state.chosen.registry.set_tag(name, base.version, may_move=True)
    state = replace(state, chosen=replace(state.chosen, registry=registry))
    log.save_state(replace(log.acceptor, registry=state), [])


def _list_protected_uploads(
    log: LogStorage, settings: ClusterSettings, marks: RetentionMarks, copied_ids: Collection[str]
) -> set[str]:
    """Return the update IDs that the origin had stored, and cannot have dropped since."""
    registry, update_ids = log.acceptor.registry.latest.registry, _list_update_ids(log)
    keep_every = registry.apply_settings(settings).keep_every
    kept_versions = {version for version in update_ids if keep_every and version % keep_every == 0}
    if marks.cluster_id != settings.cluster_id:
        # The archive may have dropped a multiple of a later value before it was set.
        return {update_ids[v] for v in kept_versions} if registry.keep_every is None else set()
    kept_versions.update(version for _, version in registry.tags)
    # Since the marks were saved, the origin may have dropped the oldest versions that they protect.
    retained_versions = kept_versions.union(marks.pinned_versions)
    first_version = min(
        version
        for version, update_id in update_ids.items()
        if version >= log.entries[-1].version - MAX_VERSION_LAG
        or (
            version >= marks.first_protected_version
            and update_id in copied_ids
            and version not in retained_versions
        )
    )
    ranges = (marks.inventory or Inventory()).stored_ranges
    stored_ids = {update_ids.get(v) for first, last in ranges for v in range(first, last + 1)}
    return {
        update_id
        for version, update_id in update_ids.items()
        if update_id in stored_ids and (version >= first_version or version in kept_versions)
    }


def _check_no_version_is_lost(
    log: LogStorage, store: ArchiveStore, expected_ids: Collection[str], head_version: int
) -> None:
    """Another origin may have these versions intact. `--head-version` gives up the later ones."""
    tagged_versions = {version for _, version in log.acceptor.registry.latest.registry.tags}
    lost_versions = [
        version
        for version, update_id in _list_update_ids(log).items()
        if update_id not in store.packs
        and version not in log.acceptor.revoked_versions
        and (version in tagged_versions or (update_id in expected_ids and version < head_version))
    ]
    if lost_versions:
        raise VersionUnavailableError(
            f"the backup has damaged or lost {len(lost_versions)} versions, beginning with "
            f"{lost_versions[:10]}. Restore from another origin's directory, or pass "
            "--drop-damaged-versions to give them up"
        )


async def _select_head(
    log: LogStorage, store: ArchiveStore, head_version: int | None, model: str
) -> LogEntry:
    def read_entry(version: int) -> LogEntry:
        return log.read_entries(range(version, version + 1))[0]

    async def describe_damage(version: int) -> str:
        return _describe_damage(store, read_entry(version))

    version = await select_head_version(
        [*log.evicted.versions, *(entry.version for entry in log.entries)],
        log.acceptor.revoked_versions,
        head_version,
        describe_damage,
        "Restore from another origin's directory",
        model,
    )
    return read_entry(version)


def _describe_damage(store: ArchiveStore, entry: LogEntry) -> str:
    """Rebuild and verify every chunk of the version."""
    try:
        pack = store.require_intact_chain(entry.update_id)[-1]
        if pack.summary.digests != entry.digests:
            return f"its pack has {pack.summary.digests}, expected {entry.digests}"
        store.read_table(entry.update_id)
        source = PackSource.open_pack(store, entry.update_id)
        for index in range(pack.chunk_count):
            source.read_independent_payload(index)
    except WeightcastError as error:
        return str(error)
    return ""
