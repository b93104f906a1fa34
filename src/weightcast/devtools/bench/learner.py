"""The benchmark's learner process: it holds the weights, publishes them and verifies probes."""

import hashlib
import time

import msgspec
import numpy as np

import weightcast
from weightcast.config import MIB
from weightcast.devtools.bench.child_process import serve_calls
from weightcast.devtools.bench.synthetic_model import SyntheticModel
from weightcast.devtools.bench.workload import ModelSpec, UpdateKind

METADATA_KEY = "weightcast_bench"
MEMCPY_SAMPLE_BYTES = 256 * MIB


class PrepareUpdate(msgspec.Struct, frozen=True, tag=True):
    model: ModelSpec
    kind: UpdateKind


class PublishUpdate(msgspec.Struct, frozen=True, tag=True):
    is_blocking: bool
    timeout_seconds: float


class ComputeFirstTokens(msgspec.Struct, frozen=True, tag=True):
    requests: list[tuple[str, int, int]]  # Each has a prompt, a seed and step_read_bytes.


class MeasureMemcpy(msgspec.Struct, frozen=True, tag=True):
    pass


class ReadUploadedBytes(msgspec.Struct, frozen=True, tag=True):
    pass


LearnerMessage = (
    PrepareUpdate | PublishUpdate | ComputeFirstTokens | MeasureMemcpy | ReadUploadedBytes
)


class PublishTiming(msgspec.Struct, frozen=True):
    version: int
    digest: str
    start_seconds: float  # On the monotonic clock, just before the call.
    blocked_seconds: float
    commit_seconds: float
    cpu_seconds: float = 0.0  # Of the learner's process, until the commit.


def compute_first_token(weights: memoryview, prompt: str, seed: int, step_read_bytes: int) -> int:
    """The stand-in engine's first step, from its specification rather than from its code."""
    context = hashlib.sha256(seed.to_bytes(8, "little") + prompt.encode()).digest()
    hasher = hashlib.sha256(context)
    offset = int.from_bytes(context[:8], "little") % len(weights)
    while step_read_bytes:
        window = weights[offset : offset + step_read_bytes]
        hasher.update(window)
        offset, step_read_bytes = 0, step_read_bytes - len(window)
    return int.from_bytes(hasher.digest()[:4], "little")


class Learner:
    def __init__(self) -> None:
        self._publisher = weightcast.Publisher()
        self._model: SyntheticModel | None = None
        self._kind = UpdateKind.DENSE

    async def handle_message(self, message: LearnerMessage) -> object:
        if isinstance(message, PrepareUpdate):
            self._model = self._model or SyntheticModel(message.model)
            self._model.apply_update(message.kind)
            self._kind = message.kind
            return None
        assert self._model is not None, f"{message} precedes the first PrepareUpdate"
        match message:
            case PublishUpdate():
                return self._publish_update(self._model, message)
            case ComputeFirstTokens(requests):
                weights = self._model.elements.data.cast("B")
                return [compute_first_token(weights, *request) for request in requests]
            case MeasureMemcpy():
                return measure_memcpy_seconds(self._model)
            case ReadUploadedBytes():
                return self._publisher.uploaded_bytes

    def _publish_update(self, model: SyntheticModel, message: PublishUpdate) -> PublishTiming:
        tensors = model.get_tensors()
        publish = self._publisher.publish if message.is_blocking else self._publisher.publish_async
        start_seconds, start_cpu_seconds = time.monotonic(), time.process_time()
        result = publish(
            tensors,
            metadata={METADATA_KEY: self._kind.value},
            allow_schema_change=True,
            timeout_seconds=message.timeout_seconds,
        )
        blocked_seconds = time.monotonic() - start_seconds
        published = result if isinstance(result, weightcast.PublishedVersion) else result.result()
        commit_seconds = time.monotonic() - start_seconds
        return PublishTiming(
            published.version,
            published.digest,
            start_seconds,
            blocked_seconds,
            commit_seconds,
            time.process_time() - start_cpu_seconds,
        )


def measure_memcpy_seconds(model: SyntheticModel) -> float:
    """Time one thread copying the model into touched memory; scaled up from a large sample."""
    source = model.elements[: MEMCPY_SAMPLE_BYTES // model.elements.itemsize]
    destination = source.copy()
    start_seconds = time.monotonic()
    np.copyto(destination, source)
    return (time.monotonic() - start_seconds) * len(model.elements) / len(source)


if __name__ == "__main__":
    serve_calls(LearnerMessage, Learner().handle_message)
