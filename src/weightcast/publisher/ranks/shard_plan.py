"""Decides which rank uploads each tensor. Every rank computes the same plan."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from itertools import combinations
from typing import NamedTuple

import msgspec

from weightcast.errors import InvalidWeightsError
from weightcast.format.safetensors import compute_tensor_length
from weightcast.publisher.ranks.shard_holders import ShardKey
from weightcast.tensors.partitioning import NO_PARTITIONING, Partitioning


class TensorShard(msgspec.Struct, frozen=True, array_like=True):
    """One rank's consecutive rows of a tensor, or the whole tensor."""

    name: str
    dtype: str
    shape: tuple[int, ...]  # Of the whole tensor.
    shard_index: int
    shard_count: int
    length: int
    stored_name: str  # Differs from `name` if the shard is tied to another one.


class TensorPlan(NamedTuple):
    name: str
    dtype: str
    shape: tuple[int, ...]
    owner_rank: int
    sources: list[tuple[int, int]]  # The providing rank and the length of each shard, in order.


class Redistributions(NamedTuple):
    """The names that one rank redistributes in each process group. Ranks are global."""

    rank: int
    names_by_group: list[tuple[tuple[int, ...], list[str]]]


def check_redistribution_members(redistributions: Iterable[Redistributions]) -> None:
    """Raise if a rank would wait in a collective that another rank omits."""
    groups: dict[tuple[int, ...], dict[str, set[int]]] = {}
    for rank, names_by_group in redistributions:
        for group_ranks, names in names_by_group:
            ranks_by_name = groups.setdefault(group_ranks, {})
            for name in names:
                ranks_by_name.setdefault(name, set()).add(rank)
    for group_ranks, ranks_by_name in groups.items():
        for name, ranks in ranks_by_name.items():
            if len(ranks) < len(group_ranks):
                raise InvalidWeightsError(
                    f"redistributing the DTensor {name!r} of rank {min(ranks)} is collective, but "
                    f"rank {min(set(group_ranks) - ranks)} does not publish it with the same "
                    "mesh and placements"
                )


def check_redistribution_order(names_by_rank: Iterable[Sequence[str]]) -> None:
    """Raise if two ranks' collectives may have combined the shards of different tensors."""
    for names, other_names in combinations(dict.fromkeys(map(tuple, names_by_rank)), 2):
        is_common = set(names).intersection(other_names).__contains__
        for name, other in zip(
            filter(is_common, names), filter(is_common, other_names), strict=True
        ):
            if name != other:
                raise InvalidWeightsError(
                    f"the ranks' generators yield the DTensors {name!r} and {other!r} in different "
                    "orders, but redistributing them is collective"
                )


def find_replicated_names(
    shards_by_rank: Sequence[Sequence[TensorShard]], own_rank: int
) -> list[str]:
    """Return the names of the shards of `own_rank` that another rank also has."""
    counts = Counter((item.name, item.shard_index) for shards in shards_by_rank for item in shards)
    own_shards = shards_by_rank[own_rank]
    return [shard.name for shard in own_shards if counts[shard.name, shard.shard_index] > 1]


def plan_ownership(
    shards_by_rank: Sequence[Sequence[TensorShard]],
    digests_by_rank: Sequence[Mapping[str, bytes]],
    required_names: Iterable[str],
    *,
    is_single_file: bool = False,
    partitioning: Partitioning = NO_PARTITIONING,
) -> tuple[list[TensorPlan], dict[str, str]]:
    """Return the stored tensors, balanced over the ranks by size, and the aliases.

    `digests_by_rank` covers every byte of each replicated shard, so any replica may be stored.
    With `is_single_file`, rank 0 owns every tensor.
    """
    holders: dict[str, dict[int, TensorShard]] = {}
    for rank, shards in enumerate(shards_by_rank):
        for shard in shards:
            holders.setdefault(shard.name, {})[rank] = shard
    if missing_names := sorted(set(required_names) - holders.keys()):
        raise InvalidWeightsError(
            f"no rank on the device mesh of the DTensor {missing_names[0]!r} has passed it"
        )
    if not holders:
        raise InvalidWeightsError("there is nothing to publish: no rank has a tensor")
    lengths = {
        name: _check_shards(name, shards, digests_by_rank) for name, shards in holders.items()
    }
    stored_names = {name: _get_stored_name(name, shards) for name, shards in holders.items()}
    aliases = {
        name: stored_name
        for name, stored_name in stored_names.items()
        if stored_name != name and stored_names[stored_name] == stored_name
    }
    aliases = partitioning.select_aliases(aliases)
    rank_sizes = [0] * len(shards_by_rank)
    plans = []
    for name in sorted(holders.keys() - aliases.keys(), key=lambda name: (-lengths[name], name)):
        rank_shards = holders[name]
        owner_rank = 0 if is_single_file else min(rank_shards, key=rank_sizes.__getitem__)
        rank_sizes[owner_rank] += lengths[name]
        sources = {
            rank_shards[rank].shard_index: (rank, rank_shards[rank].length)
            for rank in (*rank_shards, owner_rank)  # The owner prefers its own replica.
            if rank in rank_shards
        }
        shard = next(iter(rank_shards.values()))
        ordered_sources = [sources[index] for index in range(shard.shard_count)]
        plans.append(TensorPlan(name, shard.dtype, shard.shape, owner_rank, ordered_sources))
    return plans, aliases


def use_holders(
    plans: Sequence[TensorPlan],
    holder_ranks: Mapping[ShardKey, int],
    shards_by_rank: Sequence[Sequence[TensorShard]],
) -> list[TensorPlan]:
    """Return `plans` with each shard provided by the one rank that has copied it."""
    keys_by_rank = [{(item.name, item.shard_index) for item in items} for items in shards_by_rank]

    def get_holder_rank(name: str, index: int) -> int:
        if (name, index) not in keys_by_rank[rank := holder_ranks[name, index]]:
            raise InvalidWeightsError(
                f"rank {rank} provided tensor {name!r} in the previous publish, but not in this "
                "one, and no other rank has copied it. Publish again with new generators"
            )
        return rank

    return [
        plan._replace(
            sources=[
                (get_holder_rank(plan.name, index), length)
                for index, (_, length) in enumerate(plan.sources)
            ]
        )
        for plan in plans
    ]


def _get_stored_name(name: str, shards: dict[int, TensorShard]) -> str:
    stored_names = {shard.stored_name for shard in shards.values() if shard.length}
    return stored_names.pop() if len(stored_names) == 1 else name


def _check_shards(
    name: str, shards: dict[int, TensorShard], digests_by_rank: Sequence[Mapping[str, bytes]]
) -> int:
    """Raise unless the shards form exactly one tensor; return its length."""
    first_rank, first = next(iter(shards.items()))
    ranks_by_index: dict[int, int] = {}
    for rank, shard in shards.items():
        if (shard.dtype, shard.shape, shard.shard_count) != (
            first.dtype,
            first.shape,
            first.shard_count,
        ):
            raise InvalidWeightsError(
                f"tensor {name!r} is {_describe_shard(first)} on rank {first_rank}, "
                f"but {_describe_shard(shard)} on rank {rank}"
            )
        replica_rank = ranks_by_index.setdefault(shard.shard_index, rank)
        if (
            rank != replica_rank
            and digests_by_rank[rank][name] != digests_by_rank[replica_rank][name]
        ):
            raise InvalidWeightsError(
                f"tensor {name!r} has different values on ranks {replica_rank} and {rank}. "
                "Pass it from one rank only, or as a DTensor if it is sharded"
            )
    length = sum(shards[rank].length for rank in ranks_by_index.values())
    expected_length = compute_tensor_length(first.dtype, first.shape)
    if len(ranks_by_index) != first.shard_count or length != expected_length:
        raise InvalidWeightsError(
            f"the ranks hold {len(ranks_by_index)} of the {first.shard_count} shards of tensor "
            f"{name!r}, with {length} of its {expected_length} bytes"
        )
    return length


def _describe_shard(shard: TensorShard) -> str:
    return f"{shard.dtype}{list(shard.shape)} in {shard.shard_count} shards"
