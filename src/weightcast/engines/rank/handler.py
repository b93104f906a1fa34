"""Answers a worker's requests in one rank. An engine's plugin supplies only its own checks."""

import logging
from abc import ABC, abstractmethod
from typing import NamedTuple

import torch

from weightcast.engines.rank.mapping import WeightMapping, map_torch_tensors
from weightcast.engines.rank_protocol import RankReport, RankRequest
from weightcast.errors import InvalidWeightsError
from weightcast.format.model_files import format_names
from weightcast.patcher.checkpoint import Checkpoint
from weightcast.patcher.patcher import StagedUpdate

logger = logging.getLogger(__name__)


class _Preparation(NamedTuple):
    id: str
    update: StagedUpdate | None  # None if the version lacks tensors.
    missing_names: list[str]
    unused_names: list[str]


def list_unwrapped_names(model: torch.nn.Module, wrapper_type: type) -> list[str]:
    """Return the parameters that are outside every module of `wrapper_type`."""
    prefixes = tuple(
        f"{path}."
        for path, module in model.named_modules(remove_duplicate=False)
        if isinstance(module, wrapper_type)
    )
    parameters = model.named_parameters(remove_duplicate=False)
    return [name for name, _ in parameters if not name.startswith(prefixes)]


class RankHandler(ABC):
    def __init__(self) -> None:
        self._preparation: _Preparation | None = None

    @abstractmethod
    def get_mapping(self) -> WeightMapping:
        """Raise ConfigurationError if the engine has loaded its model without the plugin."""

    @abstractmethod
    def check_engine(self, is_update: bool) -> None:
        """Raise ConfigurationError if the engine's settings forbid the request."""

    @abstractmethod
    def list_unadapted_names(self) -> list[str]:
        """Return the tensors for which the engine accepts LoRA factors without applying them."""

    def answer_request(self, request: RankRequest, is_update: bool, report: RankReport) -> None:
        """Fill `report`. It never raises: the engine would leave other ranks' replies unread."""
        try:
            with torch.no_grad():
                self._run_request(request, is_update, report)
        except Exception as error:
            logger.exception("cannot answer request=%s", request)
            report.error = f"{type(error).__name__}: {error}"
        if request.compares_values:
            self.discard_preparation()

    def discard_preparation(self) -> None:
        if self._preparation is not None and self._preparation.update is not None:
            self._preparation.update.cancel()
        self._preparation = None

    def _run_request(self, request: RankRequest, is_update: bool, report: RankReport) -> None:
        mapping = self.get_mapping()
        self.check_engine(is_update)
        if mapping.misaligned_names:
            raise InvalidWeightsError(
                "the engine's loader permutes the rows of a weight, but not those of its "
                f"{format_names(mapping.misaligned_names)}: for scales, exempt these layers from "
                "quantization with keep_dtype"
            )
        report.incomplete_names = sorted(mapping.incomplete_names)
        report.unverified_names = sorted(mapping.unverified_names)
        if request.directory is None:
            report.parameter_names = mapping.parameter_names
            report.tensor_shapes = {name: tuple(shape) for name, shape in mapping.shapes.items()}
            report.unadapted_names = [*self.list_unadapted_names(), *mapping.reordered_names]
            return
        preparation = self._prepare_update(request.directory, request.preparation_id)
        _, update, report.missing_names, report.unused_names = preparation
        if update is None:
            return
        if is_update:
            report.written_bytes = mapping.apply_update(update).written_bytes
        elif request.compares_values:
            report.different_names = sorted(mapping.find_different_names(update))
        else:
            report.is_staged = update.wait(request.staging_timeout_seconds)
            if report.is_staged:  # A refusal then needs no pause.
                mapping.check_update(update)
            return
        report.verified_bytes = mapping.verified_bytes

    def _prepare_update(self, directory: str, preparation_id: str) -> _Preparation:
        if not (preparation_id and self._preparation and self._preparation.id == preparation_id):
            self.discard_preparation()
            mapping, checkpoint = self.get_mapping(), Checkpoint(directory)
            tensors, missing_names, unused_names = mapping.match_tensors(
                map_torch_tensors(checkpoint)
            )
            update = None if missing_names else mapping.stage_update(checkpoint, tensors)
            self._preparation = _Preparation(preparation_id, update, missing_names, unused_names)
        return self._preparation
