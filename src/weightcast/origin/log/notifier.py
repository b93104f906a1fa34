"""Sends the log's head and revocations to the hosts that follow it."""

from collections.abc import Callable, Iterable
from typing import cast

import msgspec

from weightcast.log import messages
from weightcast.log.entry import LogEntry, compute_entry_digest
from weightcast.log.replica import Replica
from weightcast.transport.connection import Connection
from weightcast.transport.router import Router

MAX_NOTICE_ENTRY_BYTES = 2048  # A host requests a larger entry from one origin.


def _encode_entry(entry: LogEntry | None) -> msgspec.Raw:
    return msgspec.Raw(msgspec.msgpack.encode(entry))


class LogNotifier:
    """`get_head` returns the newest entry that clients may see."""

    def __init__(
        self, replica: Replica, router: Router, get_head: Callable[[], LogEntry | None]
    ) -> None:
        self._replica = replica
        self._get_head = get_head
        self._fan_out = router.fan_out
        self._confirmations: dict[Connection, messages.ConfirmRevocations | None] = {}
        self._sent_revocation_count = 0  # Every watcher has been sent at least these.
        self._encoded_head: LogEntry | None = None
        self._whole_head = self._short_head = _encode_entry(None)
        self._head_digest = ""
        self._uninformed_holder_ids: set[str] | None = None  # See `announce_named_models`.
        router.add(messages.ConfirmNamedModels, self._record_model_confirmation)
        router.add(messages.WatchLog, self._add_watcher)
        router.add(messages.RequestWholeHead, self._send_whole_head)
        router.add(messages.ConfirmRevocations, self._record_confirmation)

    @property
    def has_unsent_revocations(self) -> bool:
        return len(self._replica.revocation_order) > self._sent_revocation_count

    def notify_watchers(self) -> None:
        self._send_notice(self._confirmations, self._sent_revocation_count)
        self._sent_revocation_count = len(self._replica.revocation_order)

    def notify_unconfirmed_watchers(self) -> None:
        """A host retries a failed write of its admission record at the next notice."""
        count = len(self._replica.revocation_order)
        watchers = [
            connection
            for connection, confirmation in self._confirmations.items()
            if confirmation is None or confirmation.revocation_count < count
        ]
        self._send_notice(watchers, self._sent_revocation_count)

    def apply_confirmation(self, connection: Connection) -> None:
        """Call it after a grant, which may have created the host's record."""
        if confirmation := self._confirmations.get(connection):
            self._replica.hosts.record_confirmation(
                confirmation.holder_id, confirmation.revocation_count
            )

    def announce_named_models(self) -> list[str]:
        """Return the lease holders that have yet to confirm that the cluster has a named model.

        Only leases from before the first call count: a notice precedes each later grant.
        """
        holder_ids = {record.holder_id for record in self._replica.leases.get_records()}
        if self._uninformed_holder_ids is None:
            self._uninformed_holder_ids = holder_ids
            self.notify_watchers()
        self._uninformed_holder_ids &= holder_ids
        return sorted(self._uninformed_holder_ids)

    def _record_model_confirmation(
        self, _: Connection, message: messages.ConfirmNamedModels
    ) -> None:
        if self._uninformed_holder_ids:
            self._uninformed_holder_ids.discard(message.holder_id)

    def _add_watcher(self, connection: Connection, message: messages.WatchLog) -> None:
        connection.is_primary = message.is_primary
        if connection not in self._confirmations:
            self._confirmations[connection] = None
            connection.add_close_callback(lambda: self._confirmations.pop(connection))
        self._send_notice([connection], 0)

    def _send_whole_head(self, connection: Connection, _: messages.RequestWholeHead) -> None:
        if connection in self._confirmations:
            self._send_notice([connection], self._sent_revocation_count, is_whole=True)

    def _record_confirmation(
        self, connection: Connection, confirmation: messages.ConfirmRevocations
    ) -> None:
        if connection in self._confirmations:  # The count refers to this process's notices.
            self._replica.handle_request(confirmation)
            self._confirmations[connection] = confirmation

    def _send_notice(
        self, watchers: Iterable[Connection], first_revocation_index: int, is_whole: bool = False
    ) -> None:
        replica = self._replica
        if not replica.is_active or replica.acceptor.settings is None:
            return
        self._encode_head()
        may_have_lost_models = replica.acceptor.settings.may_have_lost_models
        notice = messages.LogNotice(
            replica.acceptor.settings.cluster_id,
            # The encoder copies the bytes of a Raw, and hosts decode them as a LogEntry.
            cast(LogEntry, self._whole_head if is_whole else self._short_head),
            replica.leases.requested_version,
            tuple(replica.revocation_order[first_revocation_index:]),
            len(replica.revocation_order),
            "" if is_whole else self._head_digest,
            replica.pin_limit,
            has_named_models=bool(replica.acceptor.models) or may_have_lost_models,
            awaits_model_confirmation=bool(self._uninformed_holder_ids),
        )
        self._fan_out.send(watchers, notice)

    def _encode_head(self) -> None:
        if (head := self._get_head()) is self._encoded_head:
            return
        self._encoded_head, self._head_digest = head, ""
        self._whole_head = self._short_head = _encode_entry(head)
        if head is not None and len(self._whole_head) > MAX_NOTICE_ENTRY_BYTES:
            self._head_digest = compute_entry_digest(head)
            abridged = msgspec.structs.replace(head, metadata={}, partition_digests=())
            self._short_head = _encode_entry(abridged)
