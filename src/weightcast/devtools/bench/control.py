"""The control process: inference on a core outside the cluster, and the hosts' steal time.

A drop in throughput that the control shares, or that comes with steal time, is the machine's.
"""

import asyncio
import os
import time

import msgspec

from weightcast.agent.cpu_load import read_core_ticks
from weightcast.config import MIB
from weightcast.devtools.bench.child_process import serve_calls
from weightcast.devtools.bench.throughput import SAMPLE_INTERVAL_SECONDS
from weightcast.engines.standin import DEFAULT_STEP_READ_BYTES
from weightcast.engines.standin_weights import StandinWeights
from weightcast.format.safetensors import encode_header

WEIGHT_BYTES = 256 * MIB  # More than the processor's caches hold.
_STEAL_COLUMN_INDEX = 7


class StartControl(msgspec.Struct, frozen=True, tag=True):
    core: int
    host_cores: tuple[int, ...]


class StopControl(msgspec.Struct, frozen=True, tag=True):
    """The reply is every ControlSample."""


class ControlSample(msgspec.Struct, frozen=True, array_like=True):
    seconds: float
    step_count: int
    steal_seconds: float  # Cumulative, per host core.


def read_steal_seconds(cores: tuple[int, ...]) -> float:
    rows = read_core_ticks(set(cores))
    return sum(row[_STEAL_COLUMN_INDEX] for row in rows) / len(rows) / os.sysconf("SC_CLK_TCK")


class Control:
    def __init__(self) -> None:
        self._is_stopped = False

    async def handle_message(self, message: StartControl | StopControl) -> object:
        if isinstance(message, StopControl):
            self._is_stopped = True
            return await self._samples
        os.sched_setaffinity(0, {message.core})
        content = encode_header([("weight", "U8", (WEIGHT_BYTES,))]) + bytes(WEIGHT_BYTES)
        weights = StandinWeights({"model.safetensors": memoryview(content)})
        self._samples: asyncio.Task[list[ControlSample]] = asyncio.create_task(
            asyncio.to_thread(self._run_steps, weights, message.host_cores)
        )
        return None

    def _run_steps(self, weights: StandinWeights, cores: tuple[int, ...]) -> list[ControlSample]:
        samples, context, step_count = [], bytes(32), 0
        while not self._is_stopped:
            samples.append(ControlSample(time.monotonic(), step_count, read_steal_seconds(cores)))
            while time.monotonic() < samples[-1].seconds + SAMPLE_INTERVAL_SECONDS:
                _, context = weights.compute_step(context, DEFAULT_STEP_READ_BYTES)
                step_count += 1
        return samples


if __name__ == "__main__":
    serve_calls(StartControl | StopControl, Control().handle_message)
