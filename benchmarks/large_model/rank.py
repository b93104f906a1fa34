"""One rank of the learner: a pipeline stage with its own tensors. See driver.py.

usage: rank.py DRIVER_HOST:PORT RANK
"""

import hashlib
import logging
import os
import sys
import time
from bisect import bisect_right
from itertools import accumulate

from exchange import TIMEOUT, Exchange, Output, Plan, RankTiming, Update, Verdict, format_request_id
from msgspec.structs import replace
from torch import distributed
from xxhash import xxh3_128_digest

import weightcast
from weightcast.config import MIB
from weightcast.devtools.bench.control import read_steal_seconds
from weightcast.devtools.bench.synthetic_model import SyntheticModel
from weightcast.devtools.bench.workload import ModelSpec
from weightcast.tensors.partitioning import Partitioning

MAX_STEP_READ_BYTES = 1 * MIB


def apply_update(model: SyntheticModel, update: Update) -> None:
    model.spec = replace(model.spec, changed_fraction=update.changed_fraction)
    model.apply_update(update.kind)


class Rank:
    def __init__(self, exchange: Exchange, index: int) -> None:
        self._exchange = exchange
        self._index = index
        self.plan = plan = exchange.wait_for_value("plan", Plan)
        self._spec = ModelSpec(
            size_bytes=plan.size_bytes // plan.rank_count // 2 * 2,
            seed=plan.seed * plan.rank_count + index,
        )
        self._partition_of = self._get_stage_partition if plan.is_partitioned_by_stage else None
        self._checksums: list[bytes] = []

    def publish_versions(self) -> None:
        model = SyntheticModel(self._spec)
        with weightcast.DistributedPublisher(
            partition_count=self.plan.partition_count,
            partition_of=self._partition_of,
            trust_hosts=self.plan.trusts_hosts,
        ) as publisher:
            for step, update in enumerate(self.plan.updates):
                apply_update(model, update)
                self._checksums.append(xxh3_128_digest(model.elements))
                tensors = self._get_tensors(model)
                self._exchange.set_value(f"ready/{step}/{self._index}")
                self._exchange.wait_for_value(f"start/{step}")
                timing = self._publish_version(publisher, tensors, step)
                self._exchange.set_value(f"timing/{step}/{self._index}", timing)
            self._exchange.wait_for_value("end")

    def verify_outputs(self) -> None:
        """Repeat the updates, and check each recorded step whose window starts in this stage."""
        model = SyntheticModel(self._spec)
        lengths = {name: len(tensor.data) for name, tensor in self._get_tensors(model).items()}
        self._exchange.set_value(f"lengths/{self._index}", lengths)
        all_lengths = {}
        for rank in range(self.plan.rank_count):
            all_lengths |= self._exchange.wait_for_value(f"lengths/{rank}", dict[str, int])
        partitioning = Partitioning(self.plan.partition_count, self._partition_of)
        indexes = partitioning.assign_tensors(all_lengths)
        self._tensor_ends = list(accumulate(lengths.values()))
        self._tensor_partitions = [indexes.get(name, 0) for name in lengths]
        next_rank = (self._index + 1) % self.plan.rank_count
        for step, update in enumerate(self.plan.updates):
            apply_update(model, update)
            if xxh3_128_digest(model.elements) != self._checksums[step]:
                raise RuntimeError(f"the tensors of {step=} differ from those that were published")
            weights = model.elements.data.cast("B")
            self._exchange.set_value(f"prefix/{step}/{self._index}", weights[:MAX_STEP_READ_BYTES])
            next_prefix = self._exchange.wait_for_value(f"prefix/{step}/{next_rank}", bytes)
            outputs = self._exchange.wait_for_value(f"outputs/{step}", list[Output])
            verdict = self._check_steps(outputs, weights, next_prefix)
            self._exchange.set_value(f"verdict/{step}/{self._index}", verdict)

    def _get_tensors(self, model: SyntheticModel) -> dict[str, weightcast.RawTensor]:
        return {f"stages.{self._index:04}.{n}": item for n, item in model.get_tensors().items()}

    def _get_stage_partition(self, name: str) -> int:
        return int(name.split(".")[1]) * self.plan.partition_count // self.plan.rank_count

    def _publish_version(self, publisher, tensors, step: int) -> RankTiming:
        encoded_bytes, uploaded_bytes = publisher.encoded_bytes, publisher.uploaded_bytes
        cores = tuple(os.sched_getaffinity(0))
        cpu_seconds = time.process_time()
        steal_seconds, start_seconds = read_steal_seconds(cores), time.monotonic()
        future = publisher.publish_async(
            tensors,
            metadata={"request_id": format_request_id(step)},
            timeout_seconds=self.plan.timeout_seconds,
        )
        blocked_seconds = time.monotonic() - start_seconds
        published = future.result()
        commit_seconds = time.monotonic() - start_seconds
        return RankTiming(
            published.version,
            published.digest,
            blocked_seconds,
            commit_seconds,
            time.process_time() - cpu_seconds,
            publisher.encoded_bytes - encoded_bytes,
            publisher.uploaded_bytes - uploaded_bytes,
            (read_steal_seconds(cores) - steal_seconds) / commit_seconds,
        )

    def _check_steps(
        self, outputs: list[Output], weights: memoryview, next_prefix: bytes
    ) -> Verdict:
        """Follows the stand-in engine's specification, not its code. Stages have equal sizes."""
        step_counts, mismatch_count = [0] * self.plan.partition_count, 0
        total_size = len(weights) * self.plan.rank_count
        for output in outputs:
            seed_bytes = output.seed.to_bytes(8, "little")
            context = hashlib.sha256(seed_bytes + output.prompt.encode()).digest()
            for token in (token_id.to_bytes(4, "little") for token_id in output.token_ids):
                position = int.from_bytes(context[:8], "little") % total_size
                rank, offset = divmod(position, len(weights))
                if rank == self._index:
                    hasher = hashlib.sha256(context)
                    hasher.update(window := weights[offset : offset + output.step_read_bytes])
                    hasher.update(next_prefix[: output.step_read_bytes - len(window)])
                    mismatch_count += hasher.digest()[:4] != token
                    tensor_index = bisect_right(self._tensor_ends, offset)
                    step_counts[self._tensor_partitions[tensor_index]] += 1
                context = hashlib.sha256(context + token).digest()
        return Verdict(step_counts, mismatch_count)


def main() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(name)s %(message)s")
    exchange, index = Exchange(sys.argv[1], is_driver=False), int(sys.argv[2])
    rank = Rank(exchange, index)
    distributed.init_process_group(
        "gloo", store=exchange.store, rank=index, world_size=rank.plan.rank_count, timeout=TIMEOUT
    )
    rank.publish_versions()
    rank.verify_outputs()
    distributed.destroy_process_group()


if __name__ == "__main__":
    main()
