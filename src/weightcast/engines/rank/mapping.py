"""The relation between a version's tensors and one rank's memory. It needs only torch."""

import contextlib
import logging
import re
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import Path

import torch
from torch.utils.dlpack import from_dlpack

from weightcast.engines.expected_weights import list_stored_tensors
from weightcast.engines.rank.late_state import TensorInventory
from weightcast.engines.rank.layouts import LayoutLearner
from weightcast.engines.rank.placements import (
    GuardPlacement,
    ReplayPlacement,
    create_placements,
    list_direct_copies,
    place_copies,
)
from weightcast.engines.rank.program import Buffer, Program, view_storage
from weightcast.engines.rank.proof import prove_updates
from weightcast.engines.rank.reordering import find_reordered_axes, list_misaligned_names
from weightcast.engines.rank.tracing import LoadTracer, get_storage_key, suspend_tracing
from weightcast.engines.tensor_names import is_inert, remove_wrappers
from weightcast.errors import ConfigurationError, InvalidWeightsError
from weightcast.format.model_files import format_names
from weightcast.patcher.checkpoint import Checkpoint
from weightcast.patcher.patcher import Patcher, StagedUpdate, UpdateResult
from weightcast.patcher.placement import Placement, Tensors
from weightcast.system.control_group import get_core_count

logger = logging.getLogger(__name__)

_MAX_THREAD_COUNT = 8

# The persistent buffers that a server fills itself, as `PYTHON_MODULE:ATTRIBUTE`.
_COMPUTED_BUFFER = re.compile(
    r":_|:zero_bias$|\.layers\.(activation|fusion\.mm_input_norm):|\.models\.gemma2:normalizer$"
)
# An engine compares these to share their memory. The worker checks that a skipped head is a copy.
_SHARED_TENSOR = re.compile(r"(lm_head|embed_tokens|shared_head\.head)\.weight$")
_COLLECTIVE = re.compile(r"c10d|all_reduce|all_gather|reduce_scatter")


def map_torch_tensors(checkpoint: Checkpoint) -> dict[str, torch.Tensor]:
    views = list_stored_tensors(checkpoint.directory, checkpoint.files)
    return {name: view.to_torch() for name, view in sorted(views.items())}


def choose_thread_count(rank_count: int) -> int:
    """Half of the host's cores remain for the engine, which serves while an update is staged."""
    return max(1, min(get_core_count() // 2 // rank_count, _MAX_THREAD_COUNT))


def _select_tensors(tensors: Tensors, subdirectory: str) -> Iterator[tuple[str, torch.Tensor]]:
    for name, tensor in tensors.items():
        file_name, _, short_name = name.rpartition("/")
        if file_name.rpartition("/")[0] == subdirectory and bool(file_name) == bool(subdirectory):
            yield short_name, tensor


def _count_required_buffer_elements(model: torch.nn.Module) -> dict[str, int]:
    """By persistent buffer that a checkpoint must fill, such as `layer_scalar` in Gemma 4."""
    element_counts = {}
    for name, buffer in model.named_buffers():
        path, _, attribute = name.rpartition(".")
        module = model.get_submodule(path)
        is_persistent = attribute not in module._non_persistent_buffers_set
        is_computed = _COMPUTED_BUFFER.search(f"{type(module).__module__}:{attribute}")
        if is_persistent and buffer.is_floating_point() and not (is_computed or is_inert(name)):
            element_counts[name] = buffer.numel()
    return element_counts


def _is_computable(placement: Placement, tensors: Tensors) -> bool:
    try:
        placement.compute_values(tensors)
    except Exception:
        logger.exception("cannot repeat the operations that gave %s", placement.name)
        return False
    return True


class WeightMapping:
    """Call `load_model` for each model in the version, and `finish_load` on the same thread."""

    def __init__(self, thread_count: int = 1) -> None:
        self.tracer = LoadTracer()
        self.parameter_names: list[str] = []
        self.incomplete_names: set[str] = set()  # Parameters that the loader did not fill.
        self.unverified_names: set[str] = set()  # State that no update can reach.
        self.duplicated_tensor_names: list[str] = []  # Each fills several parts of a parameter.
        self.reordered_names: set[str] = set()  # The loader has permuted their rows or columns.
        self.misaligned_names: list[str] = []  # Row scales or biases that it has not permuted.
        self.placements: list[Placement] = []
        # After each update, these rebuild the kernels' private copies from verified tensors.
        self.refresh_functions: list[Callable[[], None]] = []
        self._needs_proof = False
        self._thread_count = thread_count
        self.models: dict[str, torch.nn.Module] = {}  # By the prefix of their tensors' paths.
        self.shapes: dict[str, torch.Size] = {}  # Of the version's tensors that it reads.

    def load_model(
        self,
        model: torch.nn.Module,
        load_weights: Callable[[Iterable[tuple[str, torch.Tensor]]], object],
        directory: str | Path,
        subdirectory: str = "",
    ) -> None:
        """The first call starts the trace. `directory` must stay as it is until `finish_load`.

        `subdirectory` selects the files of a draft that is a model of its own within the version.
        """
        if not self.models:
            self._directory = directory
            self.tracer.start()
        prefix = f"draft{len(self.models)}" if self.models else ""
        self.models[prefix] = model
        tensors = map_torch_tensors(Checkpoint(directory))  # A loader may change its own pages.
        self.shapes |= {name: tensor.shape for name, tensor in tensors.items()}
        self.tracer.add_sources(tensors)
        required = [  # Detached, because a loader may give a parameter another storage.
            (name, parameter.detach(), getattr(parameter, "weight_loader_numel", parameter.numel()))
            for name, parameter in model.named_parameters()
        ]
        self.parameter_names += (name for name, _, _ in required if not prefix)
        for name, element_count in _count_required_buffer_elements(model).items():
            required.append((name, model.get_buffer(name), element_count))
        with self._stop_on_error(), torch.no_grad():
            load_weights(_select_tensors(tensors, subdirectory))
            with suspend_tracing():
                self._verify_copies({name: tensor for name, tensor, _ in required})
        if (
            not prefix
        ):  # A draft leaves empty what it shares with the target, and changes no output.
            self.incomplete_names = {
                name
                for name, tensor, element_count in required
                if self.tracer.count_written_elements(tensor) < element_count and not is_inert(name)
            }
            self._record_reordering(tensor for _, tensor, _ in required)

    def finish_load(
        self,
        compute_outputs: Callable[[], Tensors] | None = None,
        inner_namespaces: Collection[str] = (),
    ) -> None:
        """End the trace, verify the engine's memory and, with `compute_outputs`, prove updates.

        `compute_outputs` runs the engine on fixed inputs, without compilation. Its first call is
        traced, also inside the Python operators of `inner_namespaces`. Every rank calls it equally
        often, so it may use collectives.
        """
        with self._stop_on_error():
            self._inventory = TensorInventory(self.models)
            if compute_outputs is not None:
                models = self.models.values()
                constants = [t for m in models for t in (*m.buffers(), *m.parameters())]
                with self.tracer.trace_forward_pass(constants, inner_namespaces):
                    compute_outputs()
        self.tracer.stop()
        self._create_placements(LayoutLearner(is_enabled=compute_outputs is not None))
        self._patcher = Patcher(self.placements, self._thread_count)
        checkpoint = Checkpoint(self._directory)
        tensors = map_torch_tensors(checkpoint)
        try:
            names = self.find_different_names(self.stage_update(checkpoint, tensors))
        except Exception:
            names = {item.name for item in self.placements if not _is_computable(item, tensors)}
            if not names:
                raise
        if names:
            self.unverified_names |= names  # Code outside the dispatcher has changed them.
            self.placements = [item for item in self.placements if item.name not in names]
        if names or compute_outputs is not None:  # A new patcher assumes no content.
            self._patcher.close()
            self._patcher = Patcher(self.placements, self._thread_count)
        if compute_outputs is not None:
            self.unverified_names |= prove_updates(
                self.placements,
                compute_outputs,
                self._refresh_kernels,
                lambda: self._write_update(self.stage_update(checkpoint, tensors)),
            )
        else:
            self._needs_proof = self._has_transformations or bool(self.refresh_functions)

    @property
    def verified_bytes(self) -> int:
        guard_count = sum(isinstance(item, GuardPlacement) for item in self.placements)
        return self._patcher.size_bytes - guard_count

    @property
    def replayed_bytes(self) -> int:
        return sum(p.destination.nbytes for p in self.placements if isinstance(p, ReplayPlacement))

    def match_tensors(self, tensors: Tensors) -> tuple[Tensors, list[str], list[str]]:
        """Return `tensors` under their names at the start, the missing names and the unused ones.

        A checkpoint and the `state_dict` of its model can differ in a prefix.
        """
        new_names = {remove_wrappers(name): name for name in tensors if name not in self.shapes}
        matched, unused_names = {}, set(tensors)
        for name, shape in self.shapes.items():
            new_name = name if name in tensors else new_names.get(remove_wrappers(name), name)
            if new_name in unused_names and tensors[new_name].shape == shape:
                matched[name] = tensors[new_name]
            unused_names.discard(new_name)
        return matched, sorted(self.shapes.keys() - matched), sorted(unused_names)

    def stage_update(self, checkpoint: Checkpoint, tensors: Tensors) -> StagedUpdate:
        """Return at once. `tensors` are the result of `match_tensors` for `checkpoint`."""
        return self._patcher.stage_update(checkpoint, tensors)

    def find_different_names(self, update: StagedUpdate) -> set[str]:
        return self._patcher.find_different_names(update)

    def apply_update(self, update: StagedUpdate) -> UpdateResult:
        """Write and verify, while the engine is paused."""
        self.check_update(update)
        return self._write_update(update)

    def check_update(self, update: StagedUpdate) -> None:
        """Raise if its staging has failed, or if it would leave state at the previous version."""
        changed_names = self._patcher.find_changed_names(update)
        if self.unverified_names:
            raise InvalidWeightsError(
                f"no update can reach {format_names(self.unverified_names)}: use --server-command"
            )
        if self._needs_proof:
            raise ConfigurationError(
                "the engine transforms this model's parameters, so updates must be proven at its "
                "start: start it with `weightcast vllm` or `weightcast sglang`"
            )
        late_names = self._inventory.find_changed_names(self._updated_keys)
        if late_names and changed_names:
            raise InvalidWeightsError(
                f"the engine has computed {format_names(late_names)} after its load, "
                "which an update would leave at the previous version: use --server-command"
            )

    @contextlib.contextmanager
    def _stop_on_error(self) -> Iterator[None]:
        try:
            yield
        except BaseException:
            self.tracer.stop()
            raise

    def _record_reordering(self, parameters: Iterable[torch.Tensor]) -> None:
        buffers = {view.buffer for view in map(self.tracer.find_view, parameters) if view}
        axes = find_reordered_axes(buffers, self.shapes)
        self.reordered_names = {name for name, _ in axes}
        read_shapes = {name: self.shapes[name] for name in sorted(self.tracer.read_tensor_names)}
        self.misaligned_names = list_misaligned_names(axes, read_shapes)

    def _verify_copies(self, parameters: Tensors) -> None:
        """Compare the loader's plain copies with the files, before the engine transforms any."""
        placements = []
        for name, tensor in parameters.items():
            if view := self.tracer.find_view(tensor):
                # An alias, because a storage that numpy has viewed can no longer be resized.
                content = from_dlpack(torch._C._to_dlpack(view_storage(tensor.untyped_storage())))
                placements += place_copies(name, content, list_direct_copies(view.buffer))
        checkpoint = Checkpoint(self._directory)
        with contextlib.closing(Patcher(placements, self._thread_count)) as patcher:
            update = patcher.stage_update(checkpoint, map_torch_tensors(checkpoint))
            if names := patcher.find_different_names(update):
                raise InvalidWeightsError(f"the loader left other values in {format_names(names)}")

    def _write_update(self, update: StagedUpdate) -> UpdateResult:
        result = self._patcher.apply_update(update)
        self._refresh_kernels()
        return result

    def _refresh_kernels(self) -> None:
        for refresh_kernel in self.refresh_functions:
            refresh_kernel()

    def _create_placements(self, learner: LayoutLearner) -> None:
        contents = self.tracer.find_live_buffers()
        self._updated_keys = set(map(get_storage_key, contents.values()))
        paths: dict[object, str] = {}
        for path, tensor in TensorInventory(self.models).list_tensors().items():
            paths.setdefault(get_storage_key(tensor), path)
        self.unverified_names |= {
            path
            for path, tensor in self._inventory.list_tensors().items()
            if self.tracer.has_untraced_content(tensor) and get_storage_key(tensor) in paths
        }
        used_names: set[str] = set()
        self._has_transformations = False
        for buffer, content in contents.items():
            program, path = Program(buffer.writes), paths.get(get_storage_key(content), "")
            name = path or f"a copy of {format_names(program.tensor_names)}"
            if buffer.tensor_name:
                if path:  # The engine computes from the files' own pages, which will be reused.
                    raise InvalidWeightsError(f"the engine's {path} is no copy of the checkpoint")
            elif len(content) != buffer.byte_count or not self._is_replayable(program):
                self.unverified_names.add(name)
            else:
                self.placements += create_placements(name, buffer, content, program, learner)
                self._has_transformations |= not list_direct_copies(buffer)
                self._find_duplicated_names(buffer)
            used_names |= program.tensor_names
        for guard in self.tracer.guards:
            program = Program([guard.operation])
            is_comparison = guard.operation.function is torch.ops.aten.equal.default
            if not (is_comparison and any(map(_SHARED_TENSOR.search, program.tensor_names))):
                placement = GuardPlacement(guard, program)
                if self._is_replayable(program):
                    self.placements.append(placement)
                else:
                    self.unverified_names.add(placement.name)
                used_names |= program.tensor_names
        self.shapes = {
            name: self.shapes[name]
            for name in sorted(self.tracer.read_tensor_names)
            if name in used_names or not name.endswith("lm_head.weight")  # The engine has tied it.
        }

    def _is_replayable(self, program: Program) -> bool:
        return self.tracer.untraced_inputs.isdisjoint(program.operations) and not any(
            _COLLECTIVE.search(str(function))
            for function in {operation.function for operation in program.operations}
        )

    def _find_duplicated_names(self, buffer: Buffer) -> None:
        copies = {(op.inputs[0], op.outputs[0]) for op in buffer.writes if op.is_copy and op.inputs}
        self.duplicated_tensor_names += (
            source.buffer.tensor_name
            for source, count in Counter(source for source, _ in copies).items()
            if count > 1 and source.is_published and len(source.region.shape) > 1
        )
