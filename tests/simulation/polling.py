"""Waits for simulated sockets: the selector of an event loop, and `select.poll`."""

import selectors
from typing import Any

from tests.simulation.kernel import Thread, kernel
from tests.simulation.network import Socket, network


class Selector(selectors.SelectSelector):
    """Level-triggered. It examines only the sockets that have changed or were ready last time."""

    def __init__(self) -> None:
        super().__init__()
        self._keys: dict[Socket, selectors.SelectorKey] = {}
        self._sockets: dict[int, Socket] = {}
        self._candidates: dict[Socket, None] = {}
        self._waiters: list[Thread] = []

    def register(self, fileobj: Any, events: int, data: Any = None) -> selectors.SelectorKey:
        key = super().register(fileobj, events, data)
        target = self._sockets[key.fd] = network.sockets[key.fd]
        target.on_change, self._keys[target] = self._add_candidate, key
        self._candidates[target] = None
        return key

    def unregister(self, fileobj: Any) -> selectors.SelectorKey:
        key = super().unregister(fileobj)
        target = self._sockets.pop(key.fd)
        target.on_change = None
        del self._keys[target]
        self._candidates.pop(target, None)
        return key

    def modify(self, fileobj: Any, events: int, data: Any = None) -> selectors.SelectorKey:
        self.unregister(fileobj)
        return self.register(fileobj, events, data)

    def _add_candidate(self, target: Socket) -> None:
        self._candidates[target] = None
        kernel.wake_all(self._waiters)

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        # Even a call that does not block takes time, so a busy loop cannot stop the clock.
        self._waiters.append(kernel.thread)
        kernel.wait(0.0 if self._candidates and self._find_ready() else timeout)
        self._waiters.clear()
        return self._find_ready()

    def _find_ready(self) -> list[tuple[selectors.SelectorKey, int]]:
        ready = []
        for target in list(self._candidates):
            key = self._keys[target]
            events = target.is_readable() * selectors.EVENT_READ
            if key.events & selectors.EVENT_WRITE:
                events |= target.is_writable() * selectors.EVENT_WRITE
            if events & key.events and target.fileno() >= 0:
                ready.append((key, events & key.events))
            else:
                del self._candidates[target]
        return ready


class Poller:
    """Replaces `select.poll`, for one socket and POLLIN."""

    def register(self, target: Socket, events: int) -> None:
        self._socket, self._events = target, events

    def poll(self, timeout_milliseconds: float) -> list[tuple[int, int]]:
        target = self._socket
        is_ready = kernel.wait_until(
            target.is_readable, target.waiters, timeout_milliseconds / 1000
        )
        return [(target.fileno(), self._events)] if is_ready else []
