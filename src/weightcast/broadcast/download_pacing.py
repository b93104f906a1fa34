"""Applies the node's pacer to one download: its deadline, and the links that push to it."""

import math
import time
from collections import Counter

from weightcast.broadcast.links import SourceLink
from weightcast.broadcast.messages import PausePushes
from weightcast.broadcast.pacing import MAX_PACED_SECONDS, Pacer


class DownloadPacing:
    def __init__(self, pacer: Pacer, update_id: str, chunk_count: int) -> None:
        self._pacer = pacer
        self._update_id = update_id
        self._chunk_count = chunk_count
        self._start_seconds = time.monotonic()
        self._deadline_seconds = self._start_seconds + MAX_PACED_SECONDS
        self._payload_size = self._content_size = 0
        self._offered_counts: Counter[SourceLink] = Counter()  # Of chunks, by relay.
        self._pushing_links: dict[SourceLink, bool] = {}  # Whether each was told to pause.

    def advance_deadline(self, deadline_seconds: float) -> None:
        """The pacer yields to the rate that would finish the download by its deadline."""
        self._deadline_seconds = min(self._deadline_seconds, deadline_seconds)

    def get_allowance(self, missing_count: int) -> int:
        """Return how many chunks may be requested or in a decoder now."""
        if (remaining_seconds := self._deadline_seconds - time.monotonic()) <= 0:
            return missing_count
        remaining_share = remaining_seconds / (self._deadline_seconds - self._start_seconds)
        due_count = missing_count - math.ceil(remaining_share * self._chunk_count)
        return max(self._pacer.get_allowance(), due_count)

    def record_payload(self, payload_length: int, content_length: int) -> None:
        self._payload_size += payload_length
        self._content_size += content_length
        self._pacer.payload_ratio = min(self._payload_size / self._content_size, 1.0)

    def record_relay_offer(self, link: SourceLink, mask: int) -> None:
        self._offered_counts[link] += mask.bit_count()

    def announce_pause(self, link: SourceLink) -> None:
        """Tell a link that pushes whether it may go on, if that has changed."""
        is_paused = self._pacer.is_paused and time.monotonic() < self._deadline_seconds
        if self._pushing_links.setdefault(link, False) != is_paused:
            self._pushing_links[link] = is_paused
            link.connection.send(PausePushes(self._update_id, is_paused))

    def remove_source(self, link: SourceLink) -> None:
        self._pushing_links.pop(link, None)
        self._offered_counts.pop(link, None)

    def handle_tick(self) -> None:
        complete_count = sum(count >= self._chunk_count for count in self._offered_counts.values())
        self._pacer.complete_peer_share = complete_count / (len(self._offered_counts) + 1)
        for link in self._pushing_links:
            self.announce_pause(link)
