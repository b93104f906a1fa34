"""Which files of a directory join a version. Every rollout host can read those that do.

A training run's directory also holds keys, logs and data under arbitrary names. So only the files
that model loaders read are selected, and those that the caller's `include` patterns add.
"""

import fnmatch
import os
import re
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from enum import StrEnum
from pathlib import Path
from typing import Self

from weightcast.errors import ConfigurationError, InvalidWeightsError, LimitExceededError
from weightcast.format.manifest import MAX_FILE_COUNT
from weightcast.tensors.model_directory import (
    compile_patterns,
    is_weight_file,
    may_belong_to_model,
    select_model_names,
)

Patterns = str | Iterable[str] | None

_CREDENTIAL_NAME = compile_patterns("""
    *.env *.pem *.key *.p12 *.pfx *.keytab id_rsa* id_dsa* id_ecdsa* id_ed25519* netrc kubeconfig
    credentials credentials.* *[-_]credentials.* secret secret.* secrets secrets.* client_secret*
    service[-_]account*.json token token.txt stored_tokens hf_token* api_key* wandb
""")
# Of the transformers Trainer, Accelerate, DeepSpeed and verl. The arguments may include tokens.
_TRAINING_STATE_NAME = compile_patterns("""
    optimizer optimizer.* optimizer_[0-9]* optim.* optim_world_size_* *_optim_states.pt
    extra_state_world_size_* scheduler.pt scheduler.bin scaler.pt rng_state* random_states_*
    training_args.bin trainer_state.json events.out.tfevents.*
""")
_HIDDEN_NAME = compile_patterns(".* lost+found __pycache__")
_SECRET_DIRECTORY_NAMES = frozenset({".ssh", ".aws", ".azure", ".gnupg", ".kube", ".docker"})
_WILDCARD = re.compile(r"[*?[]")


class OmissionReason(StrEnum):
    EXCLUDED = "excluded"
    HIDDEN = "hidden"
    CREDENTIAL = "credential"
    TRAINING_STATE = "training state"
    OTHER_WEIGHTS = "weights outside the checkpoint"
    NOT_MODEL_FILE = "not a model file"


@dataclass(frozen=True)
class FilePatterns:
    """Shell patterns for paths relative to the published directory. `*` also matches `/`."""

    include: tuple[str, ...] = ()
    exclude: tuple[str, ...] = ()

    @classmethod
    def from_arguments(cls, include: Patterns, exclude: Patterns) -> Self:
        return cls(_normalize_patterns("include", include), _normalize_patterns("exclude", exclude))

    def may_include_below(self, directory_name: str) -> bool:
        prefix = f"{directory_name}/"
        return self.has_literal_include(directory_name) or any(
            prefix.startswith(pattern[: match.start()])
            for pattern in self.include
            if (match := _WILDCARD.search(pattern))
        )

    def has_literal_include(self, name: str) -> bool:
        """Return whether a pattern names `name`, or something below it, without a wildcard."""
        return any(f"{pattern}/".startswith(f"{name}/") for pattern in self.include)

    def check_literal_includes(self, names: Collection[str]) -> None:
        """Raise if a pattern without a wildcard selected none of the version's file `names`."""
        for pattern in self.include:
            if not _WILDCARD.search(pattern) and not any(_matches(n, [pattern]) for n in names):
                raise InvalidWeightsError(f"include={pattern!r} selects no file")


def list_patterns(patterns: Patterns) -> list[str]:
    """Accept one pattern or several. The caller validates each."""
    if patterns is None:
        return []
    if isinstance(patterns, str) or not isinstance(patterns, Iterable):
        return [patterns]
    return list(patterns)


def may_select_name(name: str, include: Patterns) -> bool:
    """Return whether the relative path `name` can join a version, whatever else is beside it."""
    path = Path(name)
    return may_belong_to_model(path.name) or _matches(
        path.as_posix(), _normalize_patterns("include", include)
    )


def _normalize_patterns(parameter: str, patterns: Patterns) -> tuple[str, ...]:
    normalized = []
    for pattern in list_patterns(patterns):
        if not isinstance(pattern, str) or not pattern or pattern.startswith(("/", "../")):
            raise ConfigurationError(
                f"{parameter}={pattern!r} is not a pattern relative to the published directory"
            )
        normalized.append(pattern.removeprefix("./").rstrip("/"))
    return tuple(normalized)


def _matches(name: str, patterns: Iterable[str]) -> bool:
    """A pattern that matches a directory matches everything below it. `**/` may match nothing."""
    return any(
        fnmatch.fnmatchcase(f"{name}/", f"{form}/*")
        for pattern in patterns
        for form in (pattern, pattern.replace("**/", ""))
    )


@dataclass
class FileSelection:
    paths: dict[str, Path] = field(default_factory=dict)  # By name in the version.
    omissions: dict[str, OmissionReason] = field(default_factory=dict)  # A directory ends in "/".
    has_included_files: bool = False


def select_files(path: Path, patterns: FilePatterns, *, skips_weights: bool) -> FileSelection:
    """Return the files that `path` contributes to a version. Raises OSError."""
    selection = FileSelection()

    def add_directory(directory: Path, prefix: str, ancestors: list[Path], is_model: bool) -> None:
        if any(map(directory.samefile, ancestors)):
            raise _create_cycle_error(directory)
        entries = sorted(directory.iterdir())
        reasons = {
            entry: _find_exclusion(entry, prefix + entry.name, patterns) for entry in entries
        }
        model_names: Collection[str] = ()
        if is_model:
            names = {entry.name for entry in entries if reasons[entry] is None}
            model_names = select_model_names(directory, names, skips_weights=skips_weights)
        for entry, reason in reasons.items():
            name, is_directory = prefix + entry.name, entry.is_dir()
            is_model_entry = entry.name in model_names
            is_weight = not is_directory and is_weight_file(entry.name)
            is_included = _matches(name, patterns.include)
            if is_directory:
                is_included |= patterns.may_include_below(name)
            elif is_weight and skips_weights:
                is_included = patterns.has_literal_include(name)
            if reason is None and not (is_model_entry or is_included):
                reason = (
                    OmissionReason.OTHER_WEIGHTS if is_weight else OmissionReason.NOT_MODEL_FILE
                )
            if reason is not None:
                selection.omissions[name + "/" * is_directory] = reason
            elif is_directory:
                if directory.resolve().is_relative_to(entry.resolve()):
                    raise _create_cycle_error(entry)
                add_directory(entry, f"{name}/", [*ancestors, directory], is_model_entry)
            elif len(selection.paths) == MAX_FILE_COUNT:
                raise LimitExceededError(f"{path} has more than {MAX_FILE_COUNT} files")
            else:
                selection.paths[name] = entry
                selection.has_included_files |= is_included

    if path.is_dir():
        add_directory(path, "", [], is_model=True)
    elif _matches(path.name, patterns.exclude):
        selection.omissions[path.name] = OmissionReason.EXCLUDED
    elif skips_weights and is_weight_file(path.name):
        selection.omissions[path.name] = OmissionReason.OTHER_WEIGHTS
    else:
        return FileSelection({path.name: path}, has_included_files=True)
    return selection


def _create_cycle_error(link: Path) -> InvalidWeightsError:
    return InvalidWeightsError(f"{link} is a symbolic link to a directory that contains it")


def _find_exclusion(entry: Path, name: str, patterns: FilePatterns) -> OmissionReason | None:
    """Return why neither the default selection nor a wildcard may select `entry`."""
    if _matches(name, patterns.exclude):
        return OmissionReason.EXCLUDED
    if patterns.has_literal_include(name):
        return None
    if (reason := _classify_private_name(entry.name)) or not entry.is_symlink():
        return reason
    # The target's directory may be hidden: the Hugging Face cache and git-annex link into one.
    target = Path(os.path.realpath(entry))
    if _classify_private_name(target.name) or not _SECRET_DIRECTORY_NAMES.isdisjoint(target.parts):
        return OmissionReason.CREDENTIAL
    return None


def _classify_private_name(name: str) -> OmissionReason | None:
    if _HIDDEN_NAME.match(name):
        return OmissionReason.HIDDEN
    if _CREDENTIAL_NAME.match(name):
        return OmissionReason.CREDENTIAL
    return OmissionReason.TRAINING_STATE if _TRAINING_STATE_NAME.match(name) else None
