"""Creates and lists models. The registry is a set that only grows, and that origins merge. No I/O.

No replica of a model votes before a confirmed majority has registered it. So an origin whose
recovered registry lacks a model has never voted in it, and may start it without recovery.
"""

from collections.abc import Sequence

from blake3 import blake3
from msgspec.structs import replace

from weightcast.catalog.messages import (
    AnnounceNamedModels,
    CatalogUpdate,
    ModelSummary,
    ReadCatalog,
    RegisterModel,
    StartModel,
)
from weightcast.config import DEFAULT_MODEL, get_model_url
from weightcast.log.entry import ClusterSettings, get_version
from weightcast.log.reads import read_settings
from weightcast.log.rounds import (
    Backoff,
    Operation,
    Quorum,
    describe_refusals,
    run_round,
    select_granted,
)


def derive_cluster_id(cluster_id: str, model: str) -> str:
    if model == DEFAULT_MODEL:
        return cluster_id
    return blake3(f"{cluster_id}/{model}".encode()).hexdigest(16)


def derive_model_settings(settings: ClusterSettings, model: str) -> ClusterSettings:
    """Return those of a new `model` in the cluster whose default model has `settings`."""
    original_id = settings.original_cluster_id
    return replace(
        settings,
        cluster_id=derive_cluster_id(settings.cluster_id, model),
        original_cluster_id=original_id and derive_cluster_id(original_id, model),
        archive_url=settings.archive_url and get_model_url(settings.archive_url, model),
        restored_version=settings.restored_version if settings.archive_url else 0,
    )


def create_model(origin_count: int, model: str) -> Operation[None]:
    """Idempotent. It needs only a majority of the origins."""
    quorum = Quorum((yield from read_settings(origin_count)))
    request = RegisterModel(quorum.cluster_id, model)
    while True:
        votes = yield from quorum.request_votes(request)
        if (yield from quorum.confirm_votes(request, votes)):
            votes = yield from quorum.request_votes(StartModel(quorum.cluster_id, model))
            if quorum.has_majority(votes):
                return
        yield Backoff(describe_refusals(votes))


def announce_named_models(origin_count: int) -> Operation[None]:
    """It follows `create_model`, and precedes the model's first version."""
    quorum = Quorum((yield from read_settings(origin_count)))
    while True:
        votes = yield from quorum.request_votes(AnnounceNamedModels(quorum.cluster_id))
        if quorum.has_majority(select_granted(votes)):
            return
        yield Backoff(describe_refusals(votes))


def merge_summaries(summaries: Sequence[ModelSummary]) -> ModelSummary:
    """Return the newest state that any of one model's `summaries` shows."""
    return replace(
        max(summaries, key=lambda summary: get_version(summary.head)),
        is_active=any(summary.is_active for summary in summaries),
        revoked_versions=tuple(sorted({v for s in summaries for v in s.revoked_versions})),
        recovery_cause=max(summary.recovery_cause for summary in summaries),
    )


def read_catalog(origin_count: int) -> Operation[CatalogUpdate]:
    """Return every created model. One that `is_active` has every completed publish and revocation.

    A model that no majority serves delays the result only until the other origins have answered.
    """
    settings = yield from read_settings(origin_count)
    quorum = Quorum(settings)

    def merge_replies(replies: dict[int, CatalogUpdate]) -> list[ModelSummary]:
        updates = [item for item in replies.values() if item.cluster_id == quorum.cluster_id]
        summaries: dict[str, list[ModelSummary]] = {}
        for update in updates if len(updates) >= quorum.majority_count else ():
            for summary in update.models:
                summaries.setdefault(summary.name, []).append(summary)
        return [
            replace(
                merge_summaries(items),
                is_active=sum(item.is_active for item in items) >= quorum.majority_count,
            )
            for _, items in sorted(summaries.items())
        ]

    def is_complete(replies: dict[int, CatalogUpdate]) -> bool:
        models = merge_replies(replies)
        return bool(models) and all(model.is_active for model in models)

    while True:
        replies = yield from run_round(ReadCatalog(), CatalogUpdate, quorum.indexes, is_complete)
        if models := merge_replies(replies):
            return CatalogUpdate(quorum.cluster_id, models, settings.may_have_lost_models)
        yield Backoff("no majority of the origins answered")
