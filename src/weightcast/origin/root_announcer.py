"""Tells the ranks of a publisher which hosts to seed: the roots of the relay trees."""

from collections.abc import Callable
from functools import partial

from weightcast.fleet.messages import TreeRoots, WatchTreeRoots
from weightcast.format.partition import Partition
from weightcast.transport.connection import Connection
from weightcast.transport.router import Role, Router


class RootAnnouncer:
    def __init__(self, router: Router, list_roots: Callable[[], dict[str, Partition]]) -> None:
        self._list_roots = list_roots
        self._watchers: list[Connection] = []
        self._last_notice = TreeRoots({})
        router.add(WatchTreeRoots, self._add_watcher, Role.PUBLISH)

    def announce_changes(self) -> None:
        if self._watchers and (notice := TreeRoots(self._list_roots())) != self._last_notice:
            self._last_notice = notice
            for connection in self._watchers.copy():
                connection.send(notice)

    def _add_watcher(self, connection: Connection, message: WatchTreeRoots) -> None:
        if connection not in self._watchers:
            self.announce_changes()
            self._last_notice = TreeRoots(self._list_roots())
            self._watchers.append(connection)
            connection.add_close_callback(partial(self._watchers.remove, connection))
            connection.send(self._last_notice)
