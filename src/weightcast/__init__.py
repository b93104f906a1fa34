"""Versioned weight distribution from an RL learner to a fleet of rollout workers.

Exports are imported on first use, so that a server process loads only the modules of its role.
"""

import importlib
from typing import TYPE_CHECKING, Any

from weightcast.errors import *  # noqa: F403

if TYPE_CHECKING:
    from weightcast.config import TlsConfig as TlsConfig
    from weightcast.gateway.client import Client as Client
    from weightcast.gateway.client import Completion as Completion
    from weightcast.publisher.distributed import DistributedPublisher as DistributedPublisher
    from weightcast.publisher.lookup import find_versions as find_versions
    from weightcast.publisher.publisher import Publisher as Publisher
    from weightcast.publisher.request import PublishedVersion as PublishedVersion
    from weightcast.publisher.revocation import revoke_version as revoke_version
    from weightcast.publisher.rollback import roll_back_to as roll_back_to
    from weightcast.replica.replica_versions import ReplicaPin as ReplicaPin
    from weightcast.replica.replica_versions import ReplicaVersions as ReplicaVersions
    from weightcast.tensors.flat_tensor import RawTensor as RawTensor
    from weightcast.versions.local import LocalVersions as LocalVersions
    from weightcast.versions.pin import Eviction as Eviction
    from weightcast.versions.pin import VersionPin as VersionPin
    from weightcast.versions.tensors import TensorView as TensorView

# Exported name -> defining module. Each entry also has an import above, for type checkers.
_EXPORT_MODULES = {
    "Eviction": "weightcast.versions.pin",
    "LocalVersions": "weightcast.versions.local",
    "ReplicaPin": "weightcast.replica.replica_versions",
    "ReplicaVersions": "weightcast.replica.replica_versions",
    "TensorView": "weightcast.versions.tensors",
    "VersionPin": "weightcast.versions.pin",
    "Client": "weightcast.gateway.client",
    "Completion": "weightcast.gateway.client",
    "DistributedPublisher": "weightcast.publisher.distributed",
    "PublishedVersion": "weightcast.publisher.request",
    "Publisher": "weightcast.publisher.publisher",
    "RawTensor": "weightcast.tensors.flat_tensor",
    "TlsConfig": "weightcast.config",
    "find_versions": "weightcast.publisher.lookup",
    "revoke_version": "weightcast.publisher.revocation",
    "roll_back_to": "weightcast.publisher.rollback",
}

__version__ = "0.2.0.dev0"
__all__ = [*_EXPORT_MODULES, *(name for name in dir() if name.endswith("Error"))]
__all__.remove("DistributedPublisher")  # It needs torch, which is optional.


def __getattr__(name: str) -> Any:
    if name not in _EXPORT_MODULES:
        raise AttributeError(f"module 'weightcast' has no attribute {name!r}")
    return getattr(importlib.import_module(_EXPORT_MODULES[name]), name)
