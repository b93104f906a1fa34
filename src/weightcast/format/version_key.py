"""The identity of a version among those of all models."""

from hashlib import blake2b
from typing import NamedTuple


class VersionKey(NamedTuple):
    model: str
    version: int


class VersionReference(NamedTuple):
    """Names one version of any model, and its content."""

    model: str
    version: int
    digest: str


def derive_revocation_key(adapter: VersionReference) -> int:
    """Return the number that stands for an adapter's version among its base model's revocations.

    Hosts follow and confirm only those. It is negative, so it is no version of the base.
    """
    content = f"{adapter.model}:{adapter.version}:{adapter.digest}".encode()
    return -1 - (int.from_bytes(blake2b(content, digest_size=8).digest()) >> 1)
