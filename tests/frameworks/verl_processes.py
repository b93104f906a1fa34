"""verl's workers in plain processes. Ray is not started: it queries cloud metadata addresses."""

import asyncio
import inspect
import json
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from types import SimpleNamespace

import torch
from torch.distributed.fsdp import fully_shard
from transformers import AutoModelForCausalLM
from verl.checkpoint_engine import CheckpointEngineRegistry, CheckpointEngineWorker
from verl.utils.import_utils import import_external_libs
from verl.workers.config import RolloutConfig
from verl.workers.engine_workers import ActorRolloutRefWorker
from verl.workers.rollout.sglang_rollout.delta_loader import apply_delta

_worker = None  # The one of this process.


def update_model(model):
    with torch.no_grad():
        model.model.norm.weight += 1
        model.lm_head.weight *= 2


class TrainerWorker:
    """verl's two methods, on an FSDP2 model that is exported as verl's FSDP engine does it."""

    update_weights = ActorRolloutRefWorker.update_weights
    execute_checkpoint_engine = ActorRolloutRefWorker.execute_checkpoint_engine
    is_param_offload_enabled = False
    engine_config = SimpleNamespace(strategy="fsdp2")
    _rollout_weight_quantizer = None
    _is_lora = False

    def __init__(self, config, model_directory):
        torch.distributed.init_process_group(
            "gloo",
            os.environ["DIST_INIT_METHOD"],
            rank=int(os.environ["RANK"]),
            world_size=int(os.environ["WORLD_SIZE"]),
        )
        model = AutoModelForCausalLM.from_pretrained(model_directory, dtype=torch.float32)
        self.model = self.module = fully_shard(model)
        self.actor = SimpleNamespace(engine=self)
        import_external_libs(config.custom_backend_module)
        self.checkpoint_engine = CheckpointEngineRegistry.new(
            config.backend,
            is_master=torch.distributed.get_rank() == 0,
            bucket_size=config.update_weights_bucket_megabytes << 20,
            **config.engine_kwargs[config.backend],
        )

    def get_per_tensor_param(self):
        return ((name, t.full_tensor()) for name, t in self.model.state_dict().items()), None

    def train_step(self):
        update_model(self.model)

    def get_encoded_bytes(self):
        return self.checkpoint_engine._publisher.encoded_bytes


class DeltaServer(dict):
    """The tensors of a model that verl's SGLang loader updates."""

    def apply_flushes(self, flushes):
        """Return each flush's encoding and its number of values."""
        summaries, last_flags = [], []
        for flush, is_last in flushes:
            apply_delta(self, flush)
            spec = json.loads(bytes(dict(flush)["__delta_spec__"]))
            counts = (item["val_end"] - item["val_start"] for item in spec["params"])
            summaries.append((spec["encoding"], sum(counts)))
            last_flags.append(is_last)
        assert last_flags.index(True) == len(last_flags) - 1
        return summaries

    def load_weights(self, tensors):
        for name, tensor in tensors:
            self.setdefault(name, torch.zeros_like(tensor)).copy_(tensor)


class RolloutWorker(CheckpointEngineWorker):
    """Its server keeps the tensors that it receives."""

    def __init__(self, config):
        server_adapter = SimpleNamespace(update_weights=self.store_weights)
        super().__init__(RolloutConfig(name="vllm", checkpoint_engine=config), None, server_adapter)
        self.received_weights = []
        self.server = DeltaServer()

    async def store_weights(self, weights, global_steps, wire_format):
        if wire_format == "named_tensors":
            self.received_weights.append({name: tensor async for name, tensor in weights})
            return
        self.server.apply_flushes(weights)
        self.received_weights.append({name: item.clone() for name, item in self.server.items()})

    def get_received_weights(self):
        return self.received_weights


class ObjectReference:
    def __init__(self, future):
        self.future = future

    def __await__(self):
        return asyncio.wrap_future(self.future).__await__()


def get_results(references):
    return [reference.future.result(timeout=200) for reference in references]


class WorkerGroup:
    """The part of RayWorkerGroup that CheckpointEngineManager uses."""

    def __init__(self, worker_handles, ray_cls_with_init=None):
        self.workers = worker_handles
        self.world_size = len(worker_handles)

    @classmethod
    def start_workers(cls, world_size, store_path, worker_class, *arguments):
        context = multiprocessing.get_context("spawn")
        group = cls([ProcessPoolExecutor(1, context) for _ in range(world_size)])
        group.start_references = [
            ObjectReference(
                process.submit(
                    _create_worker, rank, world_size, store_path, worker_class, arguments
                )
            )
            for rank, process in enumerate(group.workers)
        ]
        return group

    def call_all(self, name, **options):
        return [ObjectReference(w.submit(_call_worker, name, **options)) for w in self.workers]

    def update_weights(self, **options):
        return self.call_all("update_weights", **options)

    def fetch_rollout_layout(self):
        get_results(self.call_all("fetch_rollout_layout"))

    def execute_checkpoint_engine(self, method, **options):
        references = []
        for rank, process in enumerate(self.workers):
            values = {name: values[rank] for name, values in options.items()}
            name = "execute_checkpoint_engine"
            references.append(
                ObjectReference(process.submit(_call_worker, name, method[rank], **values))
            )
        return references

    def close(self):
        for executor in self.workers:
            for process in executor._processes.values():
                process.kill()
            executor.shutdown()


def _create_worker(rank, world_size, store_path, worker_class, arguments):
    global _worker
    os.environ.update(
        RANK=str(rank),
        WORLD_SIZE=str(world_size),
        MASTER_ADDR="127.0.0.1",
        MASTER_PORT="0",
        DIST_INIT_METHOD=f"file://{store_path}",
    )
    _worker = worker_class(*arguments)


def _call_worker(name, *arguments, **options):
    result = getattr(_worker, name)(*arguments, **options)
    return asyncio.run(result) if inspect.iscoroutine(result) else result
