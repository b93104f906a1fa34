"""Tells the ranks of a publisher which hosts to seed: the roots of the relay trees."""

from functools import partial

from weightcast.fleet.messages import TreeRoots, WatchTreeRoots
from weightcast.format.partition import Partition
from weightcast.transport.connection import Connection
from weightcast.transport.router import Role, Router


class RootAnnouncer:
    def __init__(self, router: Router) -> None:
        self._watchers: list[Connection] = []
        self._notice = TreeRoots({})
        router.add(WatchTreeRoots, self._add_watcher, Role.PUBLISH)

    def set_roots(self, roots: dict[str, Partition]) -> None:
        if roots != self._notice.partitions:
            self._notice = TreeRoots(roots)
            for connection in self._watchers.copy():
                connection.send(self._notice)

    def _add_watcher(self, connection: Connection, message: WatchTreeRoots) -> None:
        if connection not in self._watchers:
            self._watchers.append(connection)
            connection.add_close_callback(partial(self._watchers.remove, connection))
            connection.send(self._notice)
