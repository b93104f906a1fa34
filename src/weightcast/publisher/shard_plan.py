"""Decides which rank uploads each tensor. Every rank computes the same plan."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec

from weightcast.errors import InvalidWeightsError
from weightcast.format.safetensors import compute_tensor_length


class TensorShard(msgspec.Struct, frozen=True, array_like=True):
    """One rank's consecutive rows of a tensor, or the whole tensor."""

    name: str
    dtype: str
    shape: tuple[int, ...]  # Of the whole tensor.
    piece_index: int
    piece_count: int
    length: int
    stored_name: str  # Differs from `name` if the piece is tied to another one.


class TensorPlan(NamedTuple):
    name: str
    dtype: str
    shape: tuple[int, ...]
    owner_rank: int
    sources: list[tuple[int, int]]  # The providing rank and the length of each piece, in order.


def find_replicated_names(
    pieces_by_rank: Sequence[Sequence[TensorShard]], own_rank: int
) -> list[str]:
    """Return the names of the pieces of `own_rank` that another rank also has."""
    counts = Counter((item.name, item.piece_index) for pieces in pieces_by_rank for item in pieces)
    own_pieces = pieces_by_rank[own_rank]
    return [piece.name for piece in own_pieces if counts[piece.name, piece.piece_index] > 1]


def plan_ownership(
    pieces_by_rank: Sequence[Sequence[TensorShard]],
    digests_by_rank: Sequence[Mapping[str, bytes]],
    required_names: Iterable[str],
    *,
    is_single_file: bool = False,
) -> tuple[list[TensorPlan], dict[str, str]]:
    """Return the stored tensors, balanced over the ranks by size, and the aliases.

    `digests_by_rank` covers every byte of each replicated piece, so any replica may be stored.
    With `is_single_file`, rank 0 owns every tensor.
    """
    holders: dict[str, dict[int, TensorShard]] = {}
    for rank, pieces in enumerate(pieces_by_rank):
        for piece in pieces:
            holders.setdefault(piece.name, {})[rank] = piece
    if missing_names := sorted(set(required_names) - holders.keys()):
        raise InvalidWeightsError(
            f"no rank on the device mesh of the DTensor {missing_names[0]!r} has passed it"
        )
    if not holders:
        raise InvalidWeightsError("there is nothing to publish: no rank has a tensor")
    lengths = {
        name: _check_pieces(name, pieces, digests_by_rank) for name, pieces in holders.items()
    }
    stored_names = {name: _get_stored_name(name, pieces) for name, pieces in holders.items()}
    aliases = {
        name: stored_name
        for name, stored_name in stored_names.items()
        if stored_name != name and stored_names[stored_name] == stored_name
    }
    rank_sizes = [0] * len(pieces_by_rank)
    plans = []
    for name in sorted(holders.keys() - aliases.keys(), key=lambda name: (-lengths[name], name)):
        rank_pieces = holders[name]
        owner_rank = 0 if is_single_file else min(rank_pieces, key=rank_sizes.__getitem__)
        rank_sizes[owner_rank] += lengths[name]
        sources = {
            rank_pieces[rank].piece_index: (rank, rank_pieces[rank].length)
            for rank in (*rank_pieces, owner_rank)  # The owner prefers its own replica.
            if rank in rank_pieces
        }
        piece = next(iter(rank_pieces.values()))
        ordered_sources = [sources[index] for index in range(piece.piece_count)]
        plans.append(TensorPlan(name, piece.dtype, piece.shape, owner_rank, ordered_sources))
    return plans, aliases


def _get_stored_name(name: str, pieces: dict[int, TensorShard]) -> str:
    stored_names = {piece.stored_name for piece in pieces.values() if piece.length}
    return stored_names.pop() if len(stored_names) == 1 else name


def _check_pieces(
    name: str, pieces: dict[int, TensorShard], digests_by_rank: Sequence[Mapping[str, bytes]]
) -> int:
    """Raise unless the pieces form exactly one tensor; return its length."""
    first_rank, first = next(iter(pieces.items()))
    ranks_by_index: dict[int, int] = {}
    for rank, piece in pieces.items():
        if (piece.dtype, piece.shape, piece.piece_count) != (
            first.dtype,
            first.shape,
            first.piece_count,
        ):
            raise InvalidWeightsError(
                f"tensor {name!r} is {_describe_piece(first)} on rank {first_rank}, "
                f"but {_describe_piece(piece)} on rank {rank}"
            )
        replica_rank = ranks_by_index.setdefault(piece.piece_index, rank)
        if (
            rank != replica_rank
            and digests_by_rank[rank][name] != digests_by_rank[replica_rank][name]
        ):
            raise InvalidWeightsError(
                f"tensor {name!r} has different values on ranks {replica_rank} and {rank}. "
                "Pass it from one rank only, or as a DTensor if it is sharded"
            )
    length = sum(pieces[rank].length for rank in ranks_by_index.values())
    expected_length = compute_tensor_length(first.dtype, first.shape)
    if len(ranks_by_index) != first.piece_count or length != expected_length:
        raise InvalidWeightsError(
            f"the ranks hold {len(ranks_by_index)} of the {first.piece_count} shards of tensor "
            f"{name!r}, with {length} of its {expected_length} bytes"
        )
    return length


def _describe_piece(piece: TensorShard) -> str:
    return f"{piece.dtype}{list(piece.shape)} in {piece.piece_count} shards"
