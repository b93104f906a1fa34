"""The registry: a model's tags and live settings, as one value, and its changes. No I/O."""

import re

import msgspec
from msgspec.structs import replace

from weightcast.config import MAX_LIVE_PIN_SECONDS
from weightcast.errors import ConfigurationError, LimitExceededError, VersionUnavailableError
from weightcast.log.entry import ClusterSettings

MAX_TAG_COUNT = 1024  # An origin writes all of them with each vote.
MAX_TEMPORARY_TAG_COUNT = 64  # Beyond MAX_TAG_COUNT, for moves in progress.
MAX_TAG_NAME_LENGTH = 128
MAX_KEEP_EVERY = 1 << 31
LATEST_VERSION_NAME = "latest"
_TAG_NAME_PATTERN = re.compile(rf"[A-Za-z][A-Za-z0-9._-]{{0,{MAX_TAG_NAME_LENGTH - 1}}}")


class Registry(msgspec.Struct, frozen=True, omit_defaults=True):
    """A setting that is None has the value from `weightcast init`."""

    tags: tuple[tuple[str, int], ...] = ()  # Names and versions, in order of name.
    keep_every: int | None = None
    max_pin_seconds: float | None = None
    previous_pin_seconds: float = 0.0  # See ClusterSettings.
    peak_pin_seconds: float = 0.0  # The highest so far. A host that is cut off may still apply it.
    pin_change_count: int = 0

    def apply_settings(self, settings: ClusterSettings) -> ClusterSettings:
        return replace(
            settings,
            keep_every=settings.keep_every if self.keep_every is None else self.keep_every,
            max_pin_seconds=self.max_pin_seconds or settings.max_pin_seconds,
            previous_pin_seconds=self.previous_pin_seconds,
            pin_change_count=self.pin_change_count,
        )

    def get_version(self, tag_name: str) -> int:
        if (version := dict(self.tags).get(tag_name)) is None:
            raise VersionUnavailableError(
                f"there is no tag {tag_name!r}; `weightcast tags` lists them"
            )
        return version

    def set_tag(
        self, name: str, version: int, *, may_move: bool, is_temporary: bool = False
    ) -> "Registry":
        tags = dict(self.tags)
        if tags.get(name, version) != version and not may_move:
            raise ConfigurationError(
                f"the tag {name!r} already names version {tags[name]}; to move it to version "
                f"{version}, add --move (in Python, move=True)"
            )
        if name not in tags and len(tags) >= MAX_TAG_COUNT + MAX_TEMPORARY_TAG_COUNT * is_temporary:
            raise LimitExceededError(
                f"the model already has {MAX_TAG_COUNT} tags: remove one with `weightcast untag`"
            )
        return replace(self, tags=tuple(sorted((tags | {name: version}).items())))

    def remove_tag(self, name: str) -> "Registry":
        self.get_version(name)
        return replace(self, tags=tuple(item for item in self.tags if item[0] != name))

    def set_max_pin_seconds(self, seconds: float, settings: ClusterSettings) -> "Registry":
        """A higher limit stays in force until `end_previous_pins`."""
        current = self.apply_settings(settings)
        if seconds == current.max_pin_seconds:
            return replace(self, max_pin_seconds=seconds)
        enforced_seconds = current.enforced_pin_seconds
        return replace(
            self,
            max_pin_seconds=seconds,
            previous_pin_seconds=enforced_seconds if enforced_seconds > seconds else 0.0,
            peak_pin_seconds=max(self.peak_pin_seconds, enforced_seconds, seconds),
            pin_change_count=self.pin_change_count + 1,
        )

    def end_previous_pins(self, pin_change_count: int) -> "Registry":
        """Call it once `previous_pin_seconds` have passed since that change."""
        is_current = pin_change_count == self.pin_change_count
        return replace(self, previous_pin_seconds=0.0) if is_current else self


def format_base_tag(model: str, base_version: int) -> str:
    return f"adapter.{model}.{base_version}"


def check_tag_name(name: object) -> None:
    is_valid = isinstance(name, str) and _TAG_NAME_PATTERN.fullmatch(name)
    if not is_valid or name == LATEST_VERSION_NAME:
        raise ConfigurationError(
            f"{name!r:.200} is not a tag name: that is a letter, then at most 127 letters, digits, "
            f"'.', '_' or '-', and not {LATEST_VERSION_NAME!r}"
        )


def check_version_name(version: object) -> None:
    if isinstance(version, str):
        if version != LATEST_VERSION_NAME:
            check_tag_name(version)
    elif type(version) is not int:
        raise ConfigurationError(f"{version=!r:.200} is not an integer or a tag name")


def check_max_pin_seconds(max_pin_seconds: float) -> None:
    if type(max_pin_seconds) not in (int, float) or not 0 < max_pin_seconds <= MAX_LIVE_PIN_SECONDS:
        raise ConfigurationError(
            f"{max_pin_seconds=!r:.80} is not a number above 0 and at most "
            f"{MAX_LIVE_PIN_SECONDS:g} (six hours)"
        )


def check_keep_every(keep_every: int) -> None:
    if type(keep_every) is not int or not 0 <= keep_every <= MAX_KEEP_EVERY:
        raise ConfigurationError(
            f"{keep_every=!r:.80} is not an integer from 0 (off) to {MAX_KEEP_EVERY}"
        )
