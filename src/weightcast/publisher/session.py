"""The steps of a publish, from a snapshot to a committed entry. One publish runs at a time."""

import logging
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import msgspec

from weightcast.archive.interface import VersionReader
from weightcast.archive.messages import FullCopyNeed
from weightcast.archive.pack import ChunkRecord
from weightcast.archive.reader import ArchiveReader
from weightcast.broadcast.node import BroadcastNode, NodeKind
from weightcast.catalog.client import create_model
from weightcast.config import DEFAULT_MODEL, ClusterConfig
from weightcast.errors import ChecksumMismatchError, PublishOutcomeUnknownError, RankFailedError
from weightcast.format.chunk_table import UploadDigests
from weightcast.format.manifest import Manifest
from weightcast.format.safetensors import Header, Schema
from weightcast.log.client import LogClient
from weightcast.log.entry import LogEntry, get_version
from weightcast.publisher.adapter_base import AdapterBases
from weightcast.publisher.base_keeper import BaseKeeper
from weightcast.publisher.confirmation import Confirmations
from weightcast.publisher.earlier_digests import list_earlier_digests, read_binding
from weightcast.publisher.link_speed import LinkSpeed
from weightcast.publisher.log_writer import LogState, LogWriter, check_retry_digest
from weightcast.publisher.object_storage import ObjectStorage
from weightcast.publisher.object_upload import ObjectUpload
from weightcast.publisher.origin_upload import OriginUpload
from weightcast.publisher.pipeline import MAX_ENCODER_COUNT, Pipeline
from weightcast.publisher.planning import plan_dense_upload
from weightcast.publisher.ranks.rank_group import RankGroup
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.seeder import Seeder
from weightcast.publisher.snapshot import Snapshot
from weightcast.publisher.upload_buffer import UploadBuffer
from weightcast.system.loop_thread import LoopThread
from weightcast.system.threads import ThreadPool
from weightcast.timeline.messages import LearnerStages
from weightcast.transport.bulk import enable_tls_proxy
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

logger = logging.getLogger(__name__)

RANK_CHECK_SECONDS = 0.5  # How soon the ranks notice that one has died with chunks unsent.


class _RankChunks(NamedTuple):
    table_parts: list[tuple[int, bytes]]  # Offsets and rows.
    records: dict[int, ChunkRecord]  # By chunk index.
    encoded_bytes: int


class _CommitResult(NamedTuple):
    entry: LogEntry | None  # None until a required full copy is stored.
    full_copy_need: FullCopyNeed


class PublishSession:
    """Owns the connections, the epoch, and the encoders and the base."""

    def __init__(self, config: ClusterConfig, group: RankGroup, *, trust_hosts: bool) -> None:
        self.encoded_bytes = 0
        self._group = group
        self._headers_and_schema: tuple[dict[str, Header], Schema] | None = None  # The last ones.
        self._upload: OriginUpload | None = None  # It outlasts its publish, for a slow origin.
        self._has_settings = False
        self._storage: ObjectStorage | None = None  # If the cluster has an archive URL.
        self._get_progress: Callable[[], float] = float
        # Threads that wait for the network must leave enough for a comparison.
        self._threads = ThreadPool(2 * MAX_ENCODER_COUNT, "weightcast-encoder")
        self._pipeline: Pipeline | None = None  # Of the publish in progress.
        self._request: PublishRequest | None = None  # Likewise.
        self._was_limited_by_link = False  # The previous upload.
        self._loop = LoopThread()
        try:
            self._loop.call(lambda: self._connect(enable_tls_proxy(config), trust_hosts))
        except BaseException:
            self._loop.close()
            raise

    @property
    def uploaded_bytes(self) -> int:
        return self._node.uploaded_bytes

    @property
    def has_base(self) -> bool:
        return self._bases.base is not None

    def get_uploaded_fraction(self) -> float:
        return self._get_progress()

    def plan_comparison(self, snapshot: Snapshot, request: PublishRequest) -> Pipeline | None:
        """Return None unless every rank can overwrite its base now. Pass it on to `publish`.

        It does not ask the log, so the deltas are lost if the base turns out not to be the head.
        """
        plan_locally = partial(self._bases.plan_overwrite, snapshot, self._was_limited_by_link)
        manifests = self._group.run_on_all(plan_locally, Manifest | None, request)
        base_ids = {item.base_update_id if item else None for item in manifests}
        if len(base_ids) > 1 or (manifest := manifests[0]) is None:
            return None
        self._close_upload()
        pipeline = self._create_pipeline(snapshot, manifest, request)
        is_link_slow = self._was_limited_by_link
        pipeline.start_comparison(allows_dense_deltas=is_link_slow and manifest.is_sparse)
        return pipeline

    def publish(
        self, snapshot: Snapshot, request: PublishRequest, pipeline: Pipeline | None
    ) -> LogEntry:
        """Takes ownership of `snapshot`: it becomes the base, or its files are released."""
        self._pipeline, self._request = pipeline, request
        request.end_phase("snapshot")
        if self._headers_and_schema and self._headers_and_schema[0] == snapshot.headers:
            snapshot.schema = self._headers_and_schema[1]  # Saves building it and comparing it.
        try:
            if not self._has_settings:  # A wrong base must not create the model.
                self._group.run_on_leader(
                    lambda: self._loop.run(self._adapter_bases.resolve_base(snapshot, request)),
                    type(None),
                    request,
                )
            self._read_settings(request)
            with self._log.record_fencing():
                state = self._group.run_on_leader(
                    lambda: self._loop.run(self._prepare_publish(snapshot, request)),
                    LogState,
                    request,
                )
                request.request_id = state.request_id
                self._close_upload()
                request.end_phase("prepare")
                if state.existing_entry is not None:
                    self._check_retry(snapshot, request, state.existing_entry, state.head)
                    if not state.epoch:
                        self.acquire_epoch(request)
                    return state.existing_entry
                digests = self._upload_snapshot(snapshot, request, state)
                entry, full_copy_need = self._commit_snapshot(snapshot, request, state, digests)
            self._report_phases(entry, request)
            self._headers_and_schema = snapshot.headers, snapshot.schema
            self._bases.adopt_committed_upload(snapshot, request, entry, full_copy_need)
            return entry
        except BaseException:
            self._close_upload()
            raise
        finally:
            if self._pipeline is not None:
                self._pipeline.stop()
            self._pipeline, self._request, self._get_progress = None, None, float
            snapshot.release()

    def cancel_publish(self, request: PublishRequest) -> None:
        """Make it fail soon, unless it has committed. Callable from any thread."""

        def cancel_coroutines() -> None:
            if self._request is request:
                self._loop.cancel_coroutines()

        request.is_cancelled = True
        if self._request is request:
            self._loop.call_soon(cancel_coroutines)

    def acquire_epoch(self, request: PublishRequest) -> None:
        """Fence all older publishers without a new version."""
        self._read_settings(request)
        self._group.run_on_leader(
            lambda: self._loop.run(self._log.acquire_epoch(request)), type(None), request
        )

    def wait_for_hosts(self) -> None:
        if self._storage is not None:
            self._loop.run(self._seeder.wait_for_hosts())

    def close(self) -> None:
        self._close_upload()
        self._bases.close()
        self._loop.call(self._origins.close)
        self._loop.call(self._adapter_bases.close)
        self._loop.call(self._node.close)
        self._loop.close()
        self._threads.shutdown(wait=False)
        if self._storage is not None:
            self._storage.reader.close()

    def _connect(self, config: ClusterConfig, trust_hosts: bool) -> None:
        self._origins = OriginConnections(config, Role.PUBLISH)
        self._adapter_bases = AdapterBases(config)
        self._set_archive(ArchiveReader(self._origins))
        self._node = BroadcastNode(config, NodeKind.PUBLISHER)
        if config.model == DEFAULT_MODEL:  # Another may not exist yet.
            self._node.set_upload_addresses(config.origins)
        for origin in self._origins:
            origin.add_connect_callback(lambda connection: self._node.probe_links(connection.peer))
        self._seeder = Seeder(self._origins, self._node, self._group.rank)
        self._confirmations = Confirmations(self._origins, trust_hosts=trust_hosts)
        self._link_speed = LinkSpeed(self._node.list_sending_sockets)

    def _set_archive(self, archive: VersionReader) -> None:
        self._log = LogWriter(self._origins, archive)
        self._bases = BaseKeeper(archive, self._loop, self._storage)

    def _read_settings(self, request: PublishRequest) -> None:
        if not self._has_settings:
            if (config := self._origins.config).model != DEFAULT_MODEL:
                self._group.run_on_leader(
                    lambda: self._loop.run(
                        create_model(
                            config, request.read_timeout_seconds, request.remaining_seconds
                        )
                    ),
                    type(None),
                    request,
                )
            self._group.run_on_all(
                lambda: self._loop.run(self._open_archive(request)), None, request
            )
            self._has_settings = True

    async def _open_archive(self, request: PublishRequest) -> None:
        log = LogClient(self._origins)
        settings = await log.read_settings(timeout_seconds=request.read_timeout_seconds)
        if settings.archive_url:
            self._storage = ObjectStorage(settings.archive_url, self._origins)
            self._set_archive(self._storage.reader)
        self._node.set_upload_addresses(
            () if settings.archive_url else self._origins.config.origins
        )

    async def _prepare_publish(self, snapshot: Snapshot, request: PublishRequest) -> LogState:
        await self._adapter_bases.resolve_base(snapshot, request)
        state = await self._log.prepare(request, snapshot)
        await self._adapter_bases.hold_base(self._origins, request)
        if self._storage and state.existing_entry:
            await self._storage.archive_entry(state.existing_entry, request)
        await self._withdraw_upload()  # Saves `_close_upload` a call on the loop.
        return state

    def _check_retry(
        self, snapshot: Snapshot, request: PublishRequest, entry: LogEntry, head: LogEntry | None
    ) -> None:
        """Raise unless `entry` has this content. If it is the head, it becomes the base."""
        is_new_base = entry == head and not self._bases.has_content_of(entry)
        binding = b""

        def hash_chunks() -> None:
            nonlocal binding
            if self._pipeline is not None:
                self._pipeline.wait_for_comparison()
            if is_new_base:
                self._discard_pipeline(snapshot)
                self._bases.replace_base(None, request)
                snapshot.copy_all()
            snapshot.hash_all_chunks()
            binding = read_binding(snapshot)

        def has_earlier_digest() -> bool:
            return entry.digest in list_earlier_digests(snapshot, binding)

        digest = self._compute_digests(snapshot, hash_chunks, request).digest
        if digest != entry.digest and any(
            self._group.run_on_all(has_earlier_digest, bool, request)
        ):
            return  # The snapshot cannot be the base, because one of its files differs.
        self._group.run_on_all(lambda: check_retry_digest(entry, digest), None, request)
        if is_new_base:
            self._bases.replace_base(snapshot.convert_to_base(digest), request)

    def _plan_upload(
        self, snapshot: Snapshot, request: PublishRequest, head: LogEntry | None
    ) -> Manifest:
        def plan_locally() -> Manifest:
            if self._pipeline and head and self._bases.has_content_of(head):
                manifest = self._pipeline.manifest
                return msgspec.structs.replace(manifest, base_update_id=head.update_id)
            self._discard_pipeline(snapshot)
            return self._bases.plan_upload(snapshot, request, head, self._group.size)

        may_use_head = partial(self._bases.may_use_head, head, request)
        head = head if all(self._group.run_on_all(may_use_head, bool, request)) else None
        return self._group.run_on_all(plan_locally, Manifest, request)[0]

    def _create_pipeline(
        self, snapshot: Snapshot, manifest: Manifest, request: PublishRequest
    ) -> Pipeline:
        base = self._bases.base if manifest.base_update_id else None
        snapshot.allocate_files(base if manifest.base_extents is None else None)
        is_interleaved = self._storage is not None
        return Pipeline(
            snapshot, manifest, base, request, self._threads, is_interleaved=is_interleaved
        )

    def _discard_pipeline(self, snapshot: Snapshot) -> None:
        """Its deltas are useless, but it has made an ordinary copy of the weights."""
        if self._pipeline is not None:
            self._pipeline.wait_for_comparison()
            self._pipeline = None
            self._bases.transfer_files_to(snapshot)

    def _upload_snapshot(
        self, snapshot: Snapshot, request: PublishRequest, state: LogState
    ) -> UploadDigests:
        """Return the digests once the storage, or a majority of the origins, has the payloads."""
        manifest = self._plan_upload(snapshot, request, state.head)
        if digests := self._send_upload(snapshot, manifest, request, state, may_compress=True):
            return digests
        logger.warning(
            "sending chunks raw in a new upload, because the chunk table has a wrong hash: "
            "update_id=%s",
            manifest.update_id,
        )
        self._close_upload()
        self._discard_pipeline(snapshot)
        manifest = self._group.run_on_leader(
            lambda: plan_dense_upload(manifest.files), Manifest, request
        )
        if digests := self._send_upload(snapshot, manifest, request, state, may_compress=False):
            return digests
        raise ChecksumMismatchError("nothing was published: the chunk table has changed in memory")

    def _send_upload(
        self,
        snapshot: Snapshot,
        manifest: Manifest,
        request: PublishRequest,
        state: LogState,
        *,
        may_compress: bool,
    ) -> UploadDigests | None:
        """Return None, and abort the upload, if a row of its chunk table is wrong."""

        def create_pipeline() -> None:
            self._pipeline = self._pipeline or self._create_pipeline(snapshot, manifest, request)

        def confirm_digests() -> UploadDigests | None:
            return (
                digests if self._confirmations.confirm_rows(snapshot, digests, pipeline) else None
            )

        def wait_until_durable() -> bool:
            return self._loop.run(upload.wait_until_durable(request, RANK_CHECK_SECONDS))

        snapshot.set_manifest(manifest)
        self._group.run_on_all(create_pipeline, None, request)
        assert self._pipeline is not None, "create_pipeline has not run"
        pipeline = self._pipeline
        upload = self._loop.call(lambda: self._begin_upload(snapshot, request, state))
        request.end_phase("plan")
        try:
            chunk_count = max(1, len(snapshot.list_ranges(manifest.chunk_size)))
            self._get_progress = lambda: upload.buffer.sent_count / chunk_count
            send_windows = partial(pipeline.send_windows, upload, may_compress=may_compress)
            digests = self._compute_digests(snapshot, send_windows, request)
            self._was_limited_by_link = pipeline.was_limited_by_link
            self.encoded_bytes += upload.buffer.encoded_bytes
            if self._storage is None:
                self._loop.call_soon(upload.set_digests, digests)
            all_digests = set(
                self._group.run_on_all(confirm_digests, UploadDigests | None, request)
            )
            request.end_phase("confirm")
            if all_digests != {digests}:
                self._abort_upload(upload, None)
                return None
            if self._storage is None:
                while not all(self._group.run_on_all(wait_until_durable, bool, request)):
                    pass
                request.end_phase("origins")
        except BaseException as error:
            self._abort_upload(upload, error)
            raise
        return digests

    def _abort_upload(self, upload: OriginUpload, cause: BaseException | None) -> None:
        if self._group.rank == 0:  # Only the leader knows that it will not commit.
            self._loop.call_soon(upload.abort, cause)

    def _commit_snapshot(
        self, snapshot: Snapshot, request: PublishRequest, state: LogState, digests: UploadDigests
    ) -> tuple[LogEntry, FullCopyNeed]:
        """On storage, the leader also completes the pack, so that no rank waits in between."""
        storage, upload = self._storage, self._upload
        results: list[_CommitResult] = []  # The leader's.

        def commit() -> _CommitResult:
            need = FullCopyNeed.NONE
            if isinstance(upload, ObjectUpload) and not results:
                upload.complete_pack(snapshot.data.table, digests, self._loop)
                need = upload.full_copy_need
            entry = None
            if need is not FullCopyNeed.BEFORE_COMMIT:
                entry = self._loop.run(self._log.commit(request, snapshot, state.head, digests))
                request.end_phase("commit")
                if storage:
                    self._loop.run(storage.archive_entry(entry, request))
                    request.end_phase("archive_entry")
                if request.resolved_base is not None:
                    self._loop.run(self._adapter_bases.confirm_base(entry, request))
            results.append(_CommitResult(entry, need))
            return results[-1]

        while True:
            try:
                # An exchange can succeed on the leader and fail on another rank. With this one, the
                # leader commits only once every rank would report a failure as an unknown outcome.
                self._group.run_on_all(lambda: None, None, request)
                result = self._group.run_on_leader(commit, _CommitResult, request)
            except RankFailedError as error:
                if not (results and results[-1].entry):
                    raise PublishOutcomeUnknownError(
                        f"rank 0 may have committed ({error}): retry with "
                        f"request_id={request.request_id}"
                    ) from error
                result = results[-1]
            if result.entry is not None:
                return result.entry, result.full_copy_need
            assert storage is not None, f"{result=} has no entry"
            write_copy = partial(storage.write_required_full_copy, snapshot, request)
            self._group.run_on_all(write_copy, None, request)
            request.end_phase("full_copy")

    def _compute_digests(
        self, snapshot: Snapshot, load_chunks: Callable[[], None], request: PublishRequest
    ) -> UploadDigests:
        """The same exchange gathers the records of the payloads that the ranks have stored."""
        upload = self._upload if isinstance(self._upload, ObjectUpload) else None

        def hash_own_chunks() -> _RankChunks:
            load_chunks()
            snapshot.detach_source()
            request.end_phase("encode")
            rows, records = snapshot.get_table_rows(), upload.flush_records() if upload else {}
            return _RankChunks(
                rows, records, self._upload.buffer.encoded_bytes if self._upload else 0
            )

        results = self._group.run_on_all(hash_own_chunks, _RankChunks, request)
        request.delta_bytes = sum(result.encoded_bytes for result in results)
        for parts, records, _ in results:
            for offset, rows in parts:
                snapshot.data.table.rows[offset : offset + len(rows)] = rows
            if upload:
                upload.records.update(records)
        request.end_phase("gather")
        return snapshot.data.table.compute_digests()

    def _report_phases(self, entry: LogEntry, request: PublishRequest) -> None:
        request.end_phase("result")
        if self._group.rank == 0:
            stages = LearnerStages(entry.version, request.phase_seconds.copy())
            self._loop.call_soon(self._send_to_origins, stages)
        fields = request.describe_phases()
        if isinstance(self._upload, ObjectUpload):
            fields += f" {self._upload.describe_requests()}"
        level = logging.INFO if self._storage else logging.DEBUG
        logger.log(
            level, "published: version=%d rank=%d %s", entry.version, self._group.rank, fields
        )

    def _send_to_origins(self, message: msgspec.Struct) -> None:
        for origin in self._origins:
            origin.send(message)

    def _begin_upload(
        self, snapshot: Snapshot, request: PublishRequest, state: LogState
    ) -> OriginUpload:
        self._link_speed.start_upload()
        buffer = UploadBuffer(snapshot.data, self._link_speed, is_spooled=snapshot.is_spooled)
        manifest = snapshot.data.manifest
        if (storage := self._storage) is None:
            self._upload = OriginUpload(self._origins, self._node, buffer, get_version(state.head))
        else:
            name = storage.name_upload(state.epoch, snapshot.data.update_id)
            self._upload = ObjectUpload(
                self._origins,
                self._node,
                buffer,
                storage.bucket,
                name,
                self._group,
                request,
                is_sparse=manifest.is_sparse,
            )
            self._seeder.seed_upload(manifest, is_sparse=manifest.is_sparse)
        self._upload.begin(state.epoch, request)
        return self._upload

    async def _withdraw_upload(self) -> None:
        upload, self._upload = self._upload, None
        if upload is not None:
            await upload.close()

    def _close_upload(self) -> None:
        if self._upload is not None:
            self._loop.run(self._withdraw_upload(), is_cancellable=False)
