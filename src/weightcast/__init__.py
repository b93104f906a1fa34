"""Versioned weight distribution from an RL learner to a fleet of rollout workers.

Exports are imported on first use, so that a server process loads only the modules of its role.
"""

import importlib
from typing import TYPE_CHECKING, Any

from weightcast.errors import *  # noqa: F403

if TYPE_CHECKING:
    from weightcast.catalog.listing import list_models as list_models
    from weightcast.config import TlsConfig as TlsConfig
    from weightcast.gateway.client import Client as Client
    from weightcast.gateway.client import Completion as Completion
    from weightcast.patcher.device_versions import DevicePin as DevicePin
    from weightcast.patcher.device_versions import DeviceVersions as DeviceVersions
    from weightcast.publisher.distributed import DistributedPublisher as DistributedPublisher
    from weightcast.publisher.lookup import find_versions as find_versions
    from weightcast.publisher.publisher import Publisher as Publisher
    from weightcast.publisher.request import PublishedVersion as PublishedVersion
    from weightcast.publisher.revocation import revoke_version as revoke_version
    from weightcast.publisher.rollback import roll_back_to as roll_back_to
    from weightcast.publisher.settings import read_settings as read_settings
    from weightcast.publisher.settings import update_settings as update_settings
    from weightcast.publisher.tags import list_tags as list_tags
    from weightcast.publisher.tags import remove_tag as remove_tag
    from weightcast.publisher.tags import tag_version as tag_version
    from weightcast.replica.replica_versions import ReplicaPin as ReplicaPin
    from weightcast.replica.replica_versions import ReplicaVersions as ReplicaVersions
    from weightcast.tensors.flat_tensor import RawTensor as RawTensor
    from weightcast.versions.local import LocalVersions as LocalVersions
    from weightcast.versions.pin import Eviction as Eviction
    from weightcast.versions.pin import VersionPin as VersionPin
    from weightcast.versions.tensors import TensorView as TensorView

# Exported name -> defining module. Each entry also has an import above, for type checkers.
_EXPORT_MODULES = {
    "DevicePin": "weightcast.patcher.device_versions",
    "DeviceVersions": "weightcast.patcher.device_versions",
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
    "list_models": "weightcast.catalog.listing",
    "list_tags": "weightcast.publisher.tags",
    "read_settings": "weightcast.publisher.settings",
    "remove_tag": "weightcast.publisher.tags",
    "revoke_version": "weightcast.publisher.revocation",
    "roll_back_to": "weightcast.publisher.rollback",
    "tag_version": "weightcast.publisher.tags",
    "update_settings": "weightcast.publisher.settings",
}

__version__ = "0.2.0"
__all__ = [*_EXPORT_MODULES, *(name for name in dir() if name.endswith("Error"))]
for _name in ("DevicePin", "DeviceVersions", "DistributedPublisher"):
    __all__.remove(_name)  # It needs torch, which is optional.


def __getattr__(name: str) -> Any:
    if name not in _EXPORT_MODULES:
        raise AttributeError(f"module 'weightcast' has no attribute {name!r}")
    return getattr(importlib.import_module(_EXPORT_MODULES[name]), name)
