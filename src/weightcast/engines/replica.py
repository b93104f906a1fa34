"""The contract with an engine that runs across the hosts of a replica."""

from abc import abstractmethod

from weightcast.engines.interface import Engine, Model
from weightcast.errors import ConfigurationError
from weightcast.replica.group_pin import GroupPin
from weightcast.replica.member import PartitionModel
from weightcast.versions.pin import VersionPin


class ReplicaEngine(Engine):
    @abstractmethod
    def open_replica_model(self, pin: GroupPin) -> Model:
        """On the leader. `load` waits for the members, and `wait_for_failure` for their loss."""

    @abstractmethod
    def open_partition(self, pin: VersionPin) -> PartitionModel:
        """On a member. Return quickly."""


def _require_replica_engine(engine: Engine) -> ReplicaEngine:
    if not isinstance(engine, ReplicaEngine):
        raise ConfigurationError(
            "this host is part of a replica, and this engine needs the whole version on one host: "
            "use --server-url for vLLM or SGLang, or weightcast.ReplicaVersions in your own engine"
        )
    return engine


def open_model(engine: Engine, pin: VersionPin) -> Model:
    if isinstance(pin, GroupPin):
        engine.has_slow_load = True  # The previous version serves until the slowest host is ready.
        return _require_replica_engine(engine).open_replica_model(pin)
    return engine.open_model(pin)


def open_partition(engine: Engine, pin: VersionPin) -> PartitionModel:
    return _require_replica_engine(engine).open_partition(pin)
