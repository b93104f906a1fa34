"""The versions that the archive keeps for a tag, or as multiples of `keep_every`."""

from collections.abc import Set

from weightcast.log.entry import get_version
from weightcast.log.messages import RegistryState
from weightcast.origin.log.service import LogService


class KeptVersions:
    def __init__(self, log: LogService) -> None:
        self._log = log
        self._state = RegistryState(), 0  # The registry and the head's version of `_versions`.
        self._versions: set[int] = set()

    def find_versions(self) -> Set[int]:
        """An undecided change of the registry only adds versions. None is above the head."""
        log, (previous_state, last_version) = self._log, self._state
        state, head_version = self._state = log.registry, get_version(log.head)
        if state != previous_state:
            self._versions, last_version = set(), 0
        if head_version > last_version and log.settings is not None:
            for registry in (state.chosen.registry, state.latest.registry):
                self._versions.update(v for _, v in registry.tags if v <= head_version)
                if keep_every := registry.apply_settings(log.settings).keep_every:
                    versions = log.list_versions(range(last_version + 1, head_version + 1))
                    self._versions.update(v for v in versions if v % keep_every == 0)
        return self._versions
