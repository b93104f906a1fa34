"""Assigns whole tensors to the partitions of a version."""

import heapq
import operator
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from weightcast.errors import ConfigurationError, InvalidWeightsError
from weightcast.format.partition import MAX_PARTITION_COUNT
from weightcast.tensors.flat_tensor import FlatTensor


@dataclass(frozen=True)
class Partitioning:
    """With only `partition_of`, the count is one more than the highest index that it returns."""

    partition_count: int | None = None
    partition_of: Callable[[str], int] | None = None

    def __post_init__(self) -> None:
        partition_count = self.partition_count
        if partition_count is not None and not (
            isinstance(partition_count, int) and 1 <= partition_count <= MAX_PARTITION_COUNT
        ):
            raise ConfigurationError(
                f"{partition_count=} is not an integer from 1 to {MAX_PARTITION_COUNT}"
            )
        if self.partition_of is not None and not callable(self.partition_of):
            raise ConfigurationError(
                f"partition_of has type {type(self.partition_of).__name__}; "
                "expected a function from a tensor's name to its partition's index"
            )

    @property
    def is_enabled(self) -> bool:
        return self.partition_of is not None or (self.partition_count or 1) > 1

    def select_aliases(self, aliases: Mapping[str, str]) -> dict[str, str]:
        """Return the aliases that share a partition with their stored name."""
        if self.partition_of is None:
            return dict(aliases)
        return {
            alias: stored_name
            for alias, stored_name in aliases.items()
            if self._call_partition_of(alias) == self._call_partition_of(stored_name)
        }

    def partition_tensors(
        self, tensors: Sequence[FlatTensor], aliases: Mapping[str, str]
    ) -> tuple[Sequence[FlatTensor], Mapping[str, str]]:
        """A tied tensor whose names are in different partitions is stored in each."""
        if not self.is_enabled:
            return tensors, aliases
        kept_aliases = self.select_aliases(aliases)
        by_name = {tensor.name: tensor for tensor in tensors}
        by_name |= {name: by_name[aliases[name]] for name in aliases.keys() - kept_aliases.keys()}
        indexes = self.assign_tensors({name: item.content.length for name, item in by_name.items()})
        return [
            replace(item, name=name, partition=indexes.get(name)) for name, item in by_name.items()
        ], kept_aliases

    def assign_tensors(self, lengths: Mapping[str, int]) -> dict[str, int]:
        """Return each tensor's partition index, or an empty map if there is one partition.

        The result does not depend on the order of `lengths`.
        """
        if not self.is_enabled:
            return {}
        if self.partition_of is None:
            indexes = _spread_evenly(lengths, self.partition_count or 1)
        else:
            indexes = {name: self._call_partition_of(name) for name in lengths}
        used_indexes = set(indexes.values())
        partition_count = self.partition_count or max(used_indexes, default=0) + 1
        if empty_indexes := set(range(partition_count)) - used_indexes:
            raise InvalidWeightsError(
                f"partition {min(empty_indexes)} has no tensor: {partition_count=}, "
                f"tensor_count={len(lengths)}"
            )
        return indexes if partition_count > 1 else {}

    def _call_partition_of(self, name: str) -> int:
        assert self.partition_of is not None
        try:
            index = operator.index(self.partition_of(name))
        except Exception as error:
            raise InvalidWeightsError(
                f"partition_of({name!r}) returned no index: {error!r}"
            ) from error
        if not 0 <= index < (limit := self.partition_count or MAX_PARTITION_COUNT):
            raise InvalidWeightsError(
                f"partition_of({name!r}) returned {index}, expected 0 to {limit - 1}"
            )
        return index


NO_PARTITIONING = Partitioning()


def _spread_evenly(lengths: Mapping[str, int], partition_count: int) -> dict[str, int]:
    """Add each tensor, the longest first, to the smallest partition."""
    partitions = [(0, 0, index) for index in range(partition_count)]  # Size, tensor count, index.
    indexes = {}
    for name in sorted(lengths, key=lambda name: (-lengths[name], name)):
        size, tensor_count, indexes[name] = partitions[0]
        heapq.heapreplace(partitions, (size + lengths[name], tensor_count + 1, indexes[name]))
    return indexes
