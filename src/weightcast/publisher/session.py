"""The steps of a publish, from a snapshot to a committed entry. One publish runs at a time."""

import asyncio

import msgspec

from weightcast.broadcast.node import BroadcastNode, NodeKind
from weightcast.config import ClusterConfig
from weightcast.format.parallel import run_in_parallel
from weightcast.log.entry import LogEntry
from weightcast.publisher import pipeline as pipeline_module
from weightcast.publisher.link_meter import LinkMeter
from weightcast.publisher.log_writer import LogState, LogWriter, check_retry_digest
from weightcast.publisher.loop_thread import LoopThread
from weightcast.publisher.origin_upload import OriginUpload
from weightcast.publisher.pipeline import UploadPipeline
from weightcast.publisher.planning import choose_chunk_size, plan_delta_upload
from weightcast.publisher.request import PublishRequest
from weightcast.publisher.snapshot import Snapshot
from weightcast.transport.persistent import OriginConnections
from weightcast.transport.router import Role


class PublishSession:
    """Owns the connections, the epoch, and the base: a snapshot that the log is known to name."""

    def __init__(self, config: ClusterConfig) -> None:
        self._base: Snapshot | None = None
        self._upload: OriginUpload | None = None
        self._pipeline: UploadPipeline | None = None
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

    def publish(self, snapshot: Snapshot, request: PublishRequest) -> LogEntry:
        """Takes ownership of `snapshot`: it becomes the base, or its files are released."""
        try:
            with self._log.record_fencing():
                state = self._loop.run(self._log.prepare(request, snapshot.schema))
                if state.existing_entry is None:
                    entry = self._upload_and_commit(snapshot, request, state)
                else:
                    entry = state.existing_entry
                    self._check_retry(snapshot, entry)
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
        self._loop.close()
        if self._base is not None:
            self._base.release()

    def _connect(self, config: ClusterConfig) -> None:
        self._origins = OriginConnections(config, Role.PUBLISH)
        self._log = LogWriter(self._origins)
        self._node = BroadcastNode(config, kind=NodeKind.PUBLISHER, address="", zone="")
        self._node.set_sinks(config.origins)
        self._node_task = asyncio.create_task(self._node.run())

    def _upload_and_commit(
        self, snapshot: Snapshot, request: PublishRequest, state: LogState
    ) -> LogEntry:
        base = self._plan_upload(snapshot, state.head)
        upload = self._loop.run(self._begin_upload(snapshot, request, state.epoch))
        try:
            link_meter = LinkMeter(lambda: self._node.uploaded_bytes)
            self._pipeline = UploadPipeline(snapshot, base, upload, request, link_meter)
            self._pipeline.load_chunks()
            digest = snapshot.data.compute_digest()
            self._loop.call_soon(upload.set_digest, digest)
            self._pipeline.add_deferred_chunks()
            self._loop.run(upload.wait_until_durable(request))
        except BaseException:
            self._loop.call_soon(upload.abort)
            raise
        return self._loop.run(
            self._log.commit(request, snapshot.schema, state.head, snapshot.data.update_id, digest)
        )

    def _plan_upload(self, snapshot: Snapshot, head: LogEntry | None) -> Snapshot | None:
        """Set the snapshot's manifest. Returns the base if it is the head, which the fleet has."""
        base = self._base
        if base is None or head is None or base.data.update_id != head.update_id:
            return None
        if not pipeline_module.IS_ENCODING_ENABLED:
            return None
        manifest = plan_delta_upload(snapshot.data.manifest, snapshot.headers, base.get_base())
        snapshot.set_manifest(choose_chunk_size(manifest, snapshot.read_range, base.get_base()))
        return base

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

    def _check_retry(self, snapshot: Snapshot, entry: LogEntry) -> None:
        def load_chunk(index: int) -> None:
            snapshot.load_chunk(index)
            snapshot.unmap_range(snapshot.data.layout.locate_chunk(index))

        self._close_upload()
        run_in_parallel(load_chunk, snapshot.list_chunks())
        snapshot.detach_source()
        check_retry_digest(entry, snapshot.data.compute_digest())

    def _replace_base(self, snapshot: Snapshot, entry: LogEntry) -> None:
        """`snapshot` has the digest of `entry`, even if an earlier attempt uploaded that entry."""
        if snapshot.data.update_id != entry.update_id:
            manifest = snapshot.data.manifest
            snapshot.set_manifest(msgspec.structs.replace(manifest, update_id=entry.update_id))
        previous_base, self._base = self._base, snapshot
        if previous_base is not None:
            previous_base.release()
