"""Checks that hosts can dial this origin: its address, its certificate and its fleet token."""

import asyncio
import contextlib

from weightcast.errors import AuthenticationError, LimitExceededError, WeightcastError
from weightcast.system.runtime import wait_for_event
from weightcast.system.tasks import run_all
from weightcast.transport.connection import dial
from weightcast.transport.persistent import OriginConnections, PersistentConnection
from weightcast.transport.router import Role

RETRY_DELAY_SECONDS = 1.0


class ReachabilityCheck:
    """`peers` includes this origin, at `address`. They prove only the publish token."""

    def __init__(self, address: str, peers: OriginConnections) -> None:
        self._peers = peers
        (self._own_peer,) = (peer for peer in peers if peer.address == address)
        self._has_reached_itself = False
        self._own_peer.add_connect_callback(lambda _: setattr(self, "_has_reached_itself", True))
        # By the address of each other origin. Empty if it has the same fleet token.
        self._token_errors = {
            peer.address: f"{peer.address} has not answered yet"
            for peer in peers
            if peer is not self._own_peer
        }

    def describe_failure(self) -> str:
        error = self._own_peer.last_error
        if not self._has_reached_itself or isinstance(error, AuthenticationError):
            return f"the origin cannot dial its own address: {error or 'it has just started'}"
        errors = list(filter(None, self._token_errors.values()))
        if 2 * len(errors) >= len(self._peers):
            return f"no majority of the origins has confirmed the fleet token: {'; '.join(errors)}"
        return ""

    async def run(self) -> None:
        peers = [peer for peer in self._peers if peer is not self._own_peer]
        await run_all(list(map(self._check_token_forever, peers)))

    async def _check_token_forever(self, peer: PersistentConnection) -> None:
        """A new connection may reach a new process, with another token."""
        is_check_due = asyncio.Event()
        peer.add_connect_callback(lambda _: is_check_due.set())
        while True:
            await is_check_due.wait()
            is_check_due.clear()
            try:
                with contextlib.suppress(LimitExceededError):  # It follows the token's proof.
                    (await dial(peer.address, self._peers.config, Role.FLEET)).close()
                self._token_errors[peer.address] = ""
            except AuthenticationError as error:
                self._token_errors[peer.address] = str(error)
            except WeightcastError:
                if peer.connection is not None:
                    await wait_for_event(is_check_due, RETRY_DELAY_SECONDS)
                    is_check_due.set()
