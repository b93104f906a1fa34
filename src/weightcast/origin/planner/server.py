"""Serves the planner connections of one origin, with a PlannerService for each model."""

import asyncio
import socket

from weightcast.config import MAX_MODEL_COUNT, ClusterConfig
from weightcast.errors import ConnectionFailedError, LimitExceededError
from weightcast.origin.planner.service import PlannerService
from weightcast.system.tasks import start_task
from weightcast.transport.router import Router
from weightcast.transport.server import Server


class PlannerServer:
    """`address` is the origin's entry in the origin list. It has no port of its own."""

    def __init__(self, config: ClusterConfig, address: str, process_token: str) -> None:
        self._process_token = process_token
        self._server = Server(config, address, Router())
        self._server.handle_unknown_model = self._add_model
        self._handshake_tasks: set[asyncio.Task[None]] = set()
        self._service_tasks: dict[str, asyncio.Task[None]] = {}  # By model.
        self._tasks = asyncio.TaskGroup()
        self._is_stopping = False

    @property
    def connection_count(self) -> int:
        """Includes the sockets that `add_socket` has taken and that are no connections yet."""
        return len(self._server.connections) + len(self._handshake_tasks)

    def add_socket(self, accepted_socket: socket.socket, peer: str) -> None:
        """Call it only while `run` runs."""
        start_task(self._handshake_tasks, self._server.route_socket(accepted_socket, peer))

    async def run(self) -> None:
        try:
            async with self._tasks:
                self._start_service(self._server)
                try:
                    await asyncio.Event().wait()
                finally:  # Connections stay open until the services have ended.
                    self._is_stopping = True
        finally:
            for task in self._handshake_tasks:
                task.cancel()
            self._server.close_connections()

    def _add_model(self, model: str) -> None:
        """Hosts may wait for a model that does not exist, so unused names must not accumulate."""
        if self._is_stopping:
            raise ConnectionFailedError(f"the planner of {self._server.address} is stopping")
        if len(self._service_tasks) >= MAX_MODEL_COUNT:
            used_models = {self._server.config.model, *(c.model for c in self._server.connections)}
            for unused_model in self._service_tasks.keys() - used_models:
                self._service_tasks.pop(unused_model).cancel()
                self._server.remove_model(unused_model)
        if len(self._service_tasks) >= MAX_MODEL_COUNT:
            raise LimitExceededError(f"hosts and gateways already use {MAX_MODEL_COUNT} models")
        self._start_service(self._server.add_model(model))

    def _start_service(self, server: Server) -> None:
        service = PlannerService(server.config, server.address, server.router)
        task = self._tasks.create_task(service.run(self._process_token))
        self._service_tasks[server.config.model] = task
