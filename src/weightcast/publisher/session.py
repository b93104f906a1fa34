"""The steps of a publish, from a snapshot to a committed entry. One publish runs at a time."""

from collections.abc import Callable

import msgspec

from weightcast.broadcast.node import BroadcastNode, NodeKind
from weightcast.config import ClusterConfig
from weightcast.errors import PublishOutcomeUnknownError, RankFailedError
from weightcast.format.chunk_table import UploadDigests
from weightcast.format.manifest import ChunkRange, Manifest
from weightcast.format.parallel import get_thread_count
from weightcast.log.entry import LogEntry
from weightcast.publisher.encoder_pool import EncoderPool
from weightcast.publisher.link_meter import LinkMeter
from weightcast.publisher.log_writer import LogState, LogWriter, check_retry_digest
from weightcast.publisher.loop_thread import LoopThread
from weightcast.publisher.origin_upload import OriginUpload
from weightcast.publisher.pipeline import UploadPipeline
from weightcast.publisher.planning import choose_chunk_size, plan_delta_upload
from weightcast.publisher.rank_group import RankGroup
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.snapshot import Snapshot
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role

RANK_CHECK_SECONDS = 0.5  # How soon the ranks notice that one has died with chunks unsent.


class PublishSession:
    """Owns the connections, the epoch, and the base: a snapshot that the log is known to name."""

    def __init__(self, config: ClusterConfig, group: RankGroup) -> None:
        self.encoded_bytes = 0
        self._group = group
        self._base: Snapshot | None = None
        self._upload: OriginUpload | None = None
        self._pipeline: UploadPipeline | None = None
        self._encoders = EncoderPool()
        self._loop = LoopThread()
        try:
            self._loop.call(lambda: self._connect(config))
        except BaseException:
            self._loop.close()
            raise

    @property
    def uploaded_bytes(self) -> int:
        return self._node.uploaded_bytes

    def get_uploaded_fraction(self) -> float:
        pipeline = self._pipeline
        return 0.0 if pipeline is None else pipeline.get_uploaded_fraction()

    def start_encoders(self) -> None:
        """Callable from any thread."""
        self._encoders.start_processes(get_thread_count())

    def publish(self, snapshot: Snapshot, request: PublishRequest) -> LogEntry:
        """Takes ownership of `snapshot`: it becomes the base, or its files are released."""
        if self._base is not None and self._base.headers == snapshot.headers:
            snapshot.schema = self._base.schema  # Saves building it and comparing it.
        try:
            with self._log.record_fencing():
                state = self._group.run_on_leader(
                    lambda: self._loop.run(self._log.prepare(request, snapshot)),
                    LogState,
                    request,
                )
                if state.existing_entry is None:
                    digests = self._upload_snapshot(snapshot, request, state)
                    entry = self._commit_snapshot(snapshot, request, state, digests)
                else:
                    entry = state.existing_entry
                    self._close_upload()
                    digest = self._compute_digests(
                        snapshot, snapshot.load_all_chunks, request
                    ).digest
                    self._group.run_on_all(lambda: check_retry_digest(entry, digest), None, request)
        except BaseException:
            self._close_upload()
            snapshot.release()
            raise
        finally:
            self._pipeline = None
        self._replace_base(snapshot, entry)
        return entry

    def close(self) -> None:
        self._close_upload()
        self._loop.call(self._origins.close)
        self._loop.call(self._node.close)
        self._loop.close()
        self._encoders.close()
        if self._base is not None:
            self._base.release()

    def _connect(self, config: ClusterConfig) -> None:
        self._origins = OriginConnections(config, Role.PUBLISH)
        self._log = LogWriter(self._origins)
        self._node = BroadcastNode(config, NodeKind.PUBLISHER)
        self._node.set_upload_addresses(config.origins)

    def _upload_snapshot(
        self, snapshot: Snapshot, request: PublishRequest, state: LogState
    ) -> UploadDigests:
        """Return the version digest once a majority of the origins has stored the bytes."""
        manifest = self._group.run_on_leader(
            lambda: self._plan_upload(snapshot, state.head), Manifest, request
        )
        snapshot.set_manifest(manifest)
        self._encoders.replace_failed_processes()
        upload = self._loop.run(self._begin_upload(snapshot, request, state.epoch))
        try:
            base = self._get_base(snapshot, manifest.base_update_id)
            link_meter = LinkMeter(lambda: self._node.uploaded_bytes)
            pipeline = self._pipeline = UploadPipeline(
                snapshot, base, upload, request, link_meter, self._encoders
            )

            def add_all_chunks() -> None:
                pipeline.load_chunks()
                pipeline.add_deferred_chunks()

            digests = self._compute_digests(snapshot, add_all_chunks, request)
            self._loop.call_soon(upload.set_digests, digests)
            self.encoded_bytes += link_meter.added_bytes

            def wait_until_durable() -> bool:
                return self._loop.run(upload.wait_until_durable(request, RANK_CHECK_SECONDS))

            while not all(self._group.run_on_all(wait_until_durable, bool, request)):
                pass
        except BaseException:
            if self._group.rank == 0:  # Only the leader knows that it will not commit.
                self._loop.call_soon(upload.abort)
            raise
        return digests

    def _commit_snapshot(
        self, snapshot: Snapshot, request: PublishRequest, state: LogState, digests: UploadDigests
    ) -> LogEntry:
        committed_entries: list[LogEntry] = []

        def commit() -> LogEntry:
            operation = self._log.commit(request, snapshot, state.head, digests)
            committed_entries.append(self._loop.run(operation))
            return committed_entries[0]

        try:
            return self._group.run_on_leader(commit, LogEntry, request)
        except RankFailedError as error:
            if committed_entries:
                return committed_entries[0]
            raise PublishOutcomeUnknownError(f"rank 0 may have committed: {error}") from error

    def _compute_digests(
        self, snapshot: Snapshot, load_chunks: Callable[[], None], request: PublishRequest
    ) -> UploadDigests:
        def hash_own_chunks() -> list[tuple[int, bytes]]:
            load_chunks()
            snapshot.detach_source()
            return snapshot.get_table_rows()

        for parts in self._group.run_on_all(hash_own_chunks, list[tuple[int, bytes]], request):
            for offset, rows in parts:
                snapshot.data.table.rows[offset : offset + len(rows)] = rows
        return snapshot.data.table.compute_digests()

    def _get_base(self, snapshot: Snapshot, update_id: str | None) -> Snapshot | None:
        base = self._base
        if base is None or base.data.update_id != update_id:
            return None
        if self._group.size > 1 and not base.has_same_layout(snapshot):
            return None  # A tensor may have been in another rank's file.
        return base

    def _plan_upload(self, snapshot: Snapshot, head: LogEntry | None) -> Manifest:
        """Use the base only if it is the head, because that is what origins and agents hold."""
        manifest = snapshot.data.manifest
        base = self._get_base(snapshot, head.update_id if head else None)
        if base is None:
            return manifest

        def read_sample(byte_range: ChunkRange, destination: memoryview) -> None:
            snapshot.read_range(byte_range, destination)
            snapshot.unmap_range()  # Reading one byte of a file may map megabytes of it.
            base.unmap_range()

        manifest = plan_delta_upload(manifest, snapshot.headers, base.get_base())
        return choose_chunk_size(manifest, snapshot.list_chunks(), read_sample, base.get_base())

    async def _begin_upload(
        self, snapshot: Snapshot, request: PublishRequest, epoch: int
    ) -> OriginUpload:
        if self._upload is not None:
            await self._upload.close()
        self._upload = OriginUpload(self._origins, self._node, snapshot.data)
        self._upload.begin(epoch, request)
        return self._upload

    def _close_upload(self) -> None:
        upload, self._upload = self._upload, None
        if upload is not None:
            self._loop.run(upload.close())

    def _replace_base(self, snapshot: Snapshot, entry: LogEntry) -> None:
        """`snapshot` has the digest of `entry`, even if an earlier attempt uploaded that entry."""
        if snapshot.data.update_id != entry.update_id:
            manifest = snapshot.data.manifest
            snapshot.set_manifest(msgspec.structs.replace(manifest, update_id=entry.update_id))
        previous_base, self._base = self._base, snapshot
        if previous_base is not None:
            previous_base.release()
