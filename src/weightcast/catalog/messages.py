"""The messages that create and list models. They use the default model's connections."""

import msgspec

from weightcast.log.entry import LogEntry
from weightcast.log.messages import Ballot, ClusterRequest

MODEL_WAIT_SECONDS = 30.0


class RegisterModel(ClusterRequest, frozen=True):
    """Adds `model` to the origin's registry, durably. The reply is a Vote."""

    model: str


class StartModel(ClusterRequest, frozen=True):
    """A confirmed majority has registered `model`, so its replicas may vote."""

    model: str


class AnnounceNamedModels(ClusterRequest, frozen=True):
    """Granted once no lease of the origin lets a host serve the default model for another name."""


class ModelSummary(msgspec.Struct, frozen=True):
    name: str
    cluster_id: str  # Each model has its own.
    is_active: bool = False  # Otherwise `head` and `revoked_versions` may be outdated.
    head: LogEntry | None = None  # Without its metadata and its partitions' digests.
    revoked_versions: tuple[int, ...] = ()
    registry_ballot: Ballot = Ballot()  # Of its tags and settings. Only origins compare it.
    recovery_cause: str = ""  # Why the model is unhealthy on an origin. Only for ReadCatalog.


class ReadCatalog(msgspec.Struct, frozen=True):
    """An origin that has recovered its registry answers with a CatalogUpdate of every model."""


class WaitForModel(msgspec.Struct, frozen=True):
    """The reply follows once the origin has `model`, or after MODEL_WAIT_SECONDS."""

    model: str


class ModelPresence(msgspec.Struct, frozen=True):
    is_registered: bool


class WatchCatalog(msgspec.Struct, frozen=True):
    """Subscribes the connection to CatalogUpdate: first of every model, then of changed ones."""


class CatalogUpdate(msgspec.Struct, frozen=True):
    cluster_id: str  # Of the default model.
    models: list[ModelSummary]
    may_have_lost_models: bool = False  # See ClusterSettings. It is constant for a `cluster_id`.
