"""The stand-in's steps on weights that are spread over the hosts of a replica.

A window within one partition is hashed on its host. The parts of any other are sent to the leader.
"""

import functools
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec

from weightcast.engines.replica import ReplicaEngine
from weightcast.engines.standin_weights import (
    NO_TENSORS_MESSAGE,
    SegmentIndex,
    StandinWeights,
    StoredTensor,
    compute_window_offset,
    hash_window,
)
from weightcast.errors import InvalidWeightsError
from weightcast.replica.group_pin import GroupPin


class _Read(msgspec.Struct, array_like=True, gc=False):
    offset: int  # In the concatenation of the partition's own tensors.
    length: int
    context: bytes | None  # If set, the result is the token instead of the bytes.


_encode = msgspec.msgpack.Encoder().encode
_decode_reads = msgspec.msgpack.Decoder(list[_Read]).decode
_decode_results = msgspec.msgpack.Decoder(list[bytes]).decode
_decode_tensors = msgspec.msgpack.Decoder(list[StoredTensor]).decode
_LIST_TENSORS_CALL = _encode(None)


def answer_call(engine: ReplicaEngine, weights: StandinWeights, payload: bytes) -> bytes:
    """Answer `ReplicaWeights` from this host's partition."""
    if payload == _LIST_TENSORS_CALL:
        return _encode(weights.tensors)
    results = []
    for read in _decode_reads(payload):
        parts = weights.get_window(read.offset, read.length)
        results.append(hash_window(read.context, parts) if read.context else b"".join(parts))
        engine.partition_read_count += 1
        engine.partition_read_bytes += read.length
    return _encode(results)


class _Segment(NamedTuple):
    partition_index: int
    offset: int  # As in `_Read`.
    length: int


@functools.lru_cache(maxsize=1)
def _merge_tensor_lists(encoded_lists: tuple[bytes, ...]) -> list[_Segment]:
    """Return the concatenation of all tensors as ranges of the partitions."""
    locations: dict[StoredTensor, _Segment] = {}
    for index, encoded_list in enumerate(encoded_lists):
        offset = 0
        for tensor in _decode_tensors(encoded_list):
            # A file without a partition is on every host, and counts once.
            locations.setdefault(tensor, _Segment(index, offset, tensor.end - tensor.start))
            offset += tensor.end - tensor.start
    if not locations:
        raise InvalidWeightsError(NO_TENSORS_MESSAGE)
    segments: list[_Segment] = []
    for _, (index, offset, length) in sorted(locations.items()):
        if segments and segments[-1][:2] == (index, offset - segments[-1].length):
            offset, length = segments[-1].offset, segments.pop().length + length
        segments.append(_Segment(index, offset, length))
    return segments


class ReplicaWeights:
    """The leader's access to every partition. Its methods raise PinRevokedError."""

    def __init__(self, pin: GroupPin, answer_own_call: Callable[[bytes], bytes]) -> None:
        self._pin = pin
        self._answer_own_call = answer_own_call

    async def load_index(self) -> None:
        """Call it once every member has loaded."""
        indexes = range(self._pin.host_count)
        replies = await self._call_partitions(dict.fromkeys(indexes, _LIST_TENSORS_CALL))
        self._segments = _merge_tensor_lists(tuple(replies[index] for index in indexes))
        self._index = SegmentIndex([segment.length for segment in self._segments])

    def find_partition(self, context: bytes, step_read_bytes: int) -> int | None:
        """Return the index of the partition that has the next window in one part, if any has."""
        parts = self._split_window(context, step_read_bytes)
        return self._segments[parts[0][0]].partition_index if len(parts) == 1 else None

    async def compute_tokens(self, contexts: Sequence[bytes], step_read_bytes: int) -> list[bytes]:
        """Return the next token of each context, with at most one call to each host."""
        reads: defaultdict[int, list[_Read]] = defaultdict(list)  # By partition index.
        windows = []  # The partition index of each part of each window.
        for context in contexts:
            parts = self._split_window(context, step_read_bytes)
            windows.append([self._segments[index].partition_index for index, _, _ in parts])
            for index, start, end in parts:
                segment = self._segments[index]
                reads[segment.partition_index].append(
                    _Read(segment.offset + start, end - start, context if len(parts) == 1 else None)
                )
        replies = await self._call_partitions({i: _encode(items) for i, items in reads.items()})
        results = {index: iter(_decode_results(reply)) for index, reply in replies.items()}
        tokens = []
        for context, partition_indexes in zip(contexts, windows, strict=True):
            items = [next(results[index]) for index in partition_indexes]
            tokens.append(items[0] if len(items) == 1 else hash_window(context, items))
        return tokens

    def _split_window(self, context: bytes, length: int) -> list[tuple[int, int, int]]:
        return self._index.split_range(compute_window_offset(context, self._index.size), length)

    async def _call_partitions(self, payloads: dict[int, bytes]) -> dict[int, bytes]:
        own_payload = payloads.pop(0, None)
        replies = await self._pin.call_members(payloads)
        if own_payload is not None:
            replies[0] = self._answer_own_call(own_payload)
        return replies
