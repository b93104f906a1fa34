"""Tells later clusters, through the storage, whether this origin process runs."""

import contextlib
from collections.abc import Iterable
from functools import partial

from weightcast.archive.objects.ballast import write_with_ballast
from weightcast.archive.objects.bucket import Bucket
from weightcast.archive.objects.heartbeats import (
    Heartbeat,
    ProcessState,
    remove_heartbeats,
    write_heartbeat,
)
from weightcast.archive.objects.log import LogRecord
from weightcast.errors import InsufficientSpaceError
from weightcast.origin.content.objects.control_storage import ControlStorage


class HeartbeatWriter:
    def __init__(
        self, bucket: Bucket, origin_index: int, origin_count: int, incarnation: str
    ) -> None:
        self._storage = ControlStorage(bucket, thread_count=1)  # So the writes stay in order.
        self._origin_index = origin_index
        self._origin_count = origin_count
        self._incarnation = incarnation

    async def write_state(self, claim_record: LogRecord, state: ProcessState) -> None:
        heartbeat = Heartbeat(
            self._origin_index,
            self._incarnation,
            claim_record.generation_id,
            self._origin_count,
            state,
        )
        write = partial(write_heartbeat, bucket := self._storage.bucket, heartbeat)
        if state is ProcessState.RUNNING:  # It repeats, so it would use up the ballast.
            await self._storage.call(write)
        else:
            await self._storage.call(write_with_ballast, bucket, write)

    async def replace_heartbeats(
        self, claim_record: LogRecord, heartbeats: Iterable[Heartbeat]
    ) -> None:
        """Afterward the generation does not count as stopped, even on a full storage.

        The predecessor's records of its stop remain, because the claim's members check them.
        """
        assert claim_record.claim is not None, f"{claim_record=} has no claim"
        with contextlib.suppress(InsufficientSpaceError):
            await self.write_state(claim_record, ProcessState.RUNNING)
        obsolete_heartbeats = [
            heartbeat
            for heartbeat in sorted(heartbeats, key=lambda item: item.name)
            if heartbeat.origin_index % self._origin_count == self._origin_index
            and heartbeat.incarnation != self._incarnation
            and (
                heartbeat.state is ProcessState.RUNNING
                or heartbeat.generation_id != claim_record.claim.stopped_predecessor_id
            )
        ]
        await self._storage.call(remove_heartbeats, self._storage.bucket, obsolete_heartbeats)
