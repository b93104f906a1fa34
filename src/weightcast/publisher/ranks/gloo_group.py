"""A RankGroup over a private Gloo process group, which leaves the trainer's own groups alone."""

import contextlib
import os
import threading
from collections.abc import Callable, Iterator, Sequence
from datetime import timedelta
from typing import Any

import msgspec
import torch
from torch import distributed
from torch._C._distributed_c10d import AllToAllOptions  # Older releases have no `timeout=`.

from weightcast import errors
from weightcast.config import load_config, parse_address
from weightcast.errors import ConfigurationError, RankFailedError, WeightcastError
from weightcast.publisher.gloo_interface import INTERFACE_VARIABLE, select_gloo_interface
from weightcast.publisher.ranks.rank_group import RankGroup, ResultT
from weightcast.publisher.request import PublishRequest
from weightcast.system.interrupts import call_uninterrupted

# A rank whose own timeout expires needs time to report that to the others.
TIMEOUT_MARGIN_SECONDS = 5.0
_UNUSED_TAG = 1
_LENGTH_SIZE = 8
_FIRST_PART_SIZE = 512  # Most messages fit, and then an exchange is one collective.


class _Outcome(msgspec.Struct, frozen=True):
    call_index: int
    result: bytes = b""
    error_class: str | None = None
    error_message: str = ""


class GlooGroup(RankGroup):
    """Messages are MessagePack; torch's object collectives would use pickle."""

    def __init__(self, ranks: Sequence[int] | None, origins: str | Sequence[str] | None) -> None:
        if not (distributed.is_available() and distributed.is_initialized()):
            raise ConfigurationError("call torch.distributed.init_process_group first")
        self._failure: str | None = None
        self._exchange_lock = threading.Lock()  # An abort may overlap a HolderElection's round.
        self._group: Any = None
        self._backend: Any = None  # After `_group`, so that it is freed last; see `close`.
        hosts = [os.environ.get("MASTER_ADDR")]
        with contextlib.suppress(ConfigurationError):  # Raised later, when no rank waits for it.
            hosts += [parse_address(address)[0] for address in load_config(origins).origins]
        is_one_host = os.environ.get("LOCAL_WORLD_SIZE") == str(distributed.get_world_size())
        try:
            with select_gloo_interface(() if is_one_host else filter(None, hosts)):
                self._group = distributed.new_group(
                    ranks and list(ranks),
                    backend="gloo",
                    use_local_synchronization=ranks is not None,
                )
        except RuntimeError as error:
            raise RankFailedError(
                f"cannot connect the ranks; unless one has failed, set {INTERFACE_VARIABLE} to the "
                f"network interface between their hosts: {str(error)[:300]}"
            ) from error
        if not isinstance(self._group, distributed.ProcessGroup):
            raise ConfigurationError(f"rank {distributed.get_rank()} is not one of {ranks=}")
        self._backend = self._group._get_backend(torch.device("cpu"))
        self.rank = self._group.rank()
        self.size = self._group.size()

    def run_on_all(
        self, function: Callable[[], ResultT], result_type: Any, request: PublishRequest
    ) -> list[ResultT]:
        try:
            own_outcome = _Outcome(request.call_index, msgspec.msgpack.encode(function()))
        except Exception as error:
            self._share_error(error, request)
            raise
        outcomes = self._run_exchange(lambda: self._gather_outcomes(own_outcome, request), request)
        _raise_first_error(outcomes)
        return [msgspec.msgpack.decode(outcome.result, type=result_type) for outcome in outcomes]

    @contextlib.contextmanager
    def disconnect_on_local_error(self, request: PublishRequest) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            self._disconnect_unless_shared(error, request)
            raise

    def abort_publish(self, error: BaseException, request: PublishRequest) -> None:
        try:
            request.is_cancelled = True
            self._share_error(error, request)
        finally:
            self._disconnect_unless_shared(error, request)

    def disconnect(self, error: BaseException) -> None:
        self._failure = self._failure or f"an earlier publish failed with {error!r}"
        if self._group is not None:
            self._close_connections()
        self.close()

    def transfer_tensors(
        self,
        sends: Sequence[tuple[int, Any]],
        receives: Sequence[tuple[int, Any]],
        request: PublishRequest,
    ) -> None:
        """Send and receive (rank, CPU tensor) pairs. Each pair of ranks lists them in one order."""

        def transfer(_: timedelta) -> None:
            operations = [self._group.recv([tensor], rank, 0) for rank, tensor in receives]
            operations += [self._group.send([tensor], rank, 0) for rank, tensor in sends]
            for operation in operations:
                operation.wait(_get_timeout(request))

        self.run_transfer(transfer, request)

    def run_transfer(self, transfer: Callable[[timedelta], None], request: PublishRequest) -> None:
        """Call `transfer` with a timeout on every rank, or on none if one has failed."""

        def transfer_unless_aborted() -> None:
            _raise_first_error(self._gather_outcomes(_Outcome(request.call_index), request))
            with self._convert_errors():
                transfer(_get_timeout(request))

        self._run_exchange(transfer_unless_aborted, request)

    def close(self) -> None:
        """Freeing the backend closes the connections, which fails the ranks that wait.

        It also joins Gloo's threads, which need the GIL to free their tensors. torch 2.6 releases
        the GIL to free a backend, but not a group, so `_backend` must be the last reference.
        """
        self._failure = self._failure or "the group is closed"
        if self._group is not None:  # None would name the trainer's default group.
            with contextlib.suppress(ValueError, RuntimeError, AssertionError):  # Destroyed.
                distributed.destroy_process_group(self._group)
        self._group = None
        self._backend = None

    def _share_error(self, error: BaseException, request: PublishRequest) -> None:
        shared = error if isinstance(error, WeightcastError) else RankFailedError(repr(error))
        failure = _Outcome(request.call_index, b"", type(shared).__name__, str(shared))
        with contextlib.suppress(RankFailedError):
            self._run_exchange(lambda: self._gather_outcomes(failure, request), request)

    def _disconnect_unless_shared(self, error: BaseException, request: PublishRequest) -> None:
        if self._failure or not request.has_failed_on_all_ranks:
            self.disconnect(error)

    def _run_exchange(self, function: Callable[[], ResultT], request: PublishRequest) -> ResultT:
        """An interrupt waits for `function`, so that the ranks stay in step."""

        def call_function() -> ResultT:
            if not self._exchange_lock.acquire(timeout=TIMEOUT_MARGIN_SECONDS):
                raise RankFailedError("the previous exchange between the ranks has not ended")
            try:
                if request.has_failed_on_all_ranks:
                    raise RankFailedError("the publish has already failed on every rank")
                return function()
            except WeightcastError:
                raise
            except BaseException as error:  # If `call_uninterrupted` cannot use its thread.
                self._failure = self._failure or f"an exchange was interrupted by {error!r}"
                raise
            finally:
                self._exchange_lock.release()

        return call_uninterrupted(call_function, cancel=lambda: None)

    def _gather_outcomes(self, outcome: _Outcome, request: PublishRequest) -> list[_Outcome]:
        messages = self._gather_messages(msgspec.msgpack.encode(outcome), request)
        outcomes = [msgspec.msgpack.decode(message, type=_Outcome) for message in messages]
        for rank, other in enumerate(outcomes):
            if other.call_index != outcome.call_index:  # A version would mix training steps.
                self._failure = (
                    f"the ranks are in different publish calls: rank {self.rank} has call_index="
                    f"{outcome.call_index}, rank {rank} has call_index={other.call_index}"
                )
                raise RankFailedError(self._failure)
        request.has_failed_on_all_ranks = any(item.error_class for item in outcomes)
        return outcomes

    def _gather_messages(self, message: bytes, request: PublishRequest) -> list[bytes]:
        frame = len(message).to_bytes(_LENGTH_SIZE) + message
        frames = self._gather_bytes(frame[:_FIRST_PART_SIZE], _FIRST_PART_SIZE, request)
        ends = [_LENGTH_SIZE + int.from_bytes(item[:_LENGTH_SIZE]) for item in frames]
        if (remaining_size := max(ends) - _FIRST_PART_SIZE) > 0:
            parts = self._gather_bytes(frame[_FIRST_PART_SIZE:], remaining_size, request)
            frames = [item + part for item, part in zip(frames, parts, strict=True)]
        return [item[_LENGTH_SIZE:end] for item, end in zip(frames, ends, strict=True)]

    def _gather_bytes(self, content: bytes, size: int, request: PublishRequest) -> list[bytes]:
        """Gloo's allgather is a ring, each hop of which would queue behind a rank's payloads.

        It pads each rank's `content` to `size`. Torch operations would each hand the GIL over.
        """
        buffers = bytearray(content.ljust(size)) * self.size, bytearray(size * self.size)
        inputs, outputs = (torch.frombuffer(buffer, dtype=torch.uint8) for buffer in buffers)
        options = AllToAllOptions()
        options.timeout = _get_timeout(request)
        with self._convert_errors():
            self._group.alltoall_base(outputs, inputs, [], [], options).wait(options.timeout)
        view = memoryview(buffers[1])
        return [bytes(view[start : start + size]) for start in range(0, len(view), size)]

    def _close_connections(self) -> None:
        """Fail the pending operations, which `close` would await.

        torch 2.6 ignores the timeout of an all-to-all. A receive that times out makes Gloo close
        every connection of the group.
        """
        for rank in set(range(self.size)) - {self.rank}:  # One to a closed peer fails before that.
            with contextlib.suppress(RuntimeError):
                tensor = torch.empty(1, device="cpu")
                self._group.recv([tensor], rank, _UNUSED_TAG).wait(timedelta(milliseconds=1))

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        """After one failure the ranks are no longer in step, so every later call fails too."""
        if self._failure is None:
            try:
                yield
                return
            except RuntimeError as error:
                self._failure = f"another rank has failed, exited or timed out: {str(error)[:300]}"
                self._close_connections()
        raise RankFailedError(self._failure)


def _raise_first_error(outcomes: Sequence[_Outcome]) -> None:
    for rank, outcome in enumerate(outcomes):
        if outcome.error_class is not None:
            error_class = getattr(errors, outcome.error_class, WeightcastError)
            raise error_class(f"rank {rank}: {outcome.error_message}")


def _get_timeout(request: PublishRequest) -> timedelta:
    return timedelta(seconds=request.remaining_seconds + TIMEOUT_MARGIN_SECONDS)
