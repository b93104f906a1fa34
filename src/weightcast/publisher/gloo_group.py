"""A RankGroup over a private Gloo process group, which leaves the trainer's own groups alone."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from datetime import timedelta
from typing import Any

import msgspec
import torch
from torch import distributed

from weightcast import errors
from weightcast.errors import ConfigurationError, RankFailedError, WeightcastError
from weightcast.publisher.rank_group import RankGroup, ResultT
from weightcast.publisher.request import PublishRequest

# A rank whose own timeout expires needs time to report that to the others.
TIMEOUT_MARGIN_SECONDS = 5.0


class _Outcome(msgspec.Struct, frozen=True):
    result: bytes = b""
    error_class: str | None = None
    error_message: str = ""


class GlooGroup(RankGroup):
    """Messages are MessagePack; torch's object collectives would use pickle."""

    def __init__(self, ranks: Sequence[int] | None) -> None:
        if not (distributed.is_available() and distributed.is_initialized()):
            raise ConfigurationError("call torch.distributed.init_process_group first")
        self._failure: str | None = None
        with self._convert_errors():
            self._group: Any = distributed.new_group(
                ranks and list(ranks), backend="gloo", use_local_synchronization=ranks is not None
            )
        if not isinstance(self._group, distributed.ProcessGroup):
            raise ConfigurationError(f"rank {distributed.get_rank()} is not one of {ranks=}")
        self.rank = self._group.rank()
        self.size = self._group.size()

    def run_on_all(
        self, function: Callable[[], ResultT], result_type: Any, request: PublishRequest
    ) -> list[ResultT]:
        try:
            own_outcome = _Outcome(msgspec.msgpack.encode(function()))
        except WeightcastError as error:
            failure = _Outcome(error_class=type(error).__name__, error_message=str(error))
            with contextlib.suppress(RankFailedError):
                self._gather_outcomes(failure, request)
            raise
        outcomes = self._gather_outcomes(own_outcome, request)
        for rank, outcome in enumerate(outcomes):
            if outcome.error_class is not None:
                error_class = getattr(errors, outcome.error_class, WeightcastError)
                raise error_class(f"rank {rank}: {outcome.error_message}")
        return [msgspec.msgpack.decode(outcome.result, type=result_type) for outcome in outcomes]

    def transfer_tensors(
        self,
        sends: Sequence[tuple[int, Any]],
        receives: Sequence[tuple[int, Any]],
        request: PublishRequest,
    ) -> None:
        """Send and receive (rank, CPU tensor) pairs. Each pair of ranks lists them in one order."""
        with self._convert_errors():
            operations = [self._group.recv([tensor], rank, 0) for rank, tensor in receives]
            operations += [self._group.send([tensor], rank, 0) for rank, tensor in sends]
            for operation in operations:
                operation.wait(_get_timeout(request))

    def close(self) -> None:
        with contextlib.suppress(ValueError, RuntimeError, AssertionError):  # Already destroyed.
            distributed.destroy_process_group(self._group)

    def _gather_outcomes(self, outcome: _Outcome, request: PublishRequest) -> list[_Outcome]:
        message = bytearray(msgspec.msgpack.encode(outcome))
        lengths = self._gather_tensors(torch.tensor([len(message)], device="cpu"), request)
        padded_message = message.ljust(max(map(int, lengths)))
        messages = self._gather_tensors(
            torch.frombuffer(padded_message, dtype=torch.uint8), request
        )
        return [
            msgspec.msgpack.decode(content[: int(length)].numpy().data, type=_Outcome)
            for content, length in zip(messages, lengths, strict=True)
        ]

    def _gather_tensors(self, tensor: Any, request: PublishRequest) -> list[Any]:
        outputs = [torch.empty_like(tensor) for _ in range(self.size)]
        with self._convert_errors():
            self._group.allgather(outputs, tensor, timeout=_get_timeout(request)).wait()
        return outputs

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        """After one failure the ranks are no longer in step, so every later call fails too."""
        if self._failure is None:
            try:
                yield
                return
            except RuntimeError as error:
                self._failure = f"another rank has exited or timed out: {str(error)[:300]}"
        raise RankFailedError(self._failure)


def _get_timeout(request: PublishRequest) -> timedelta:
    return timedelta(seconds=request.remaining_seconds + TIMEOUT_MARGIN_SECONDS)
