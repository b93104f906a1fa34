"""When each step of a sparse publish ends, against three origins on loopback.

python benchmarks/publish_timeline.py --core-count 2

The publisher gets the first cores, and the origins get the others.
"""

import argparse
import inspect
import os
import statistics
import time
from collections import defaultdict
from typing import Any

import numpy
from weightcast.broadcast.supply import Supply

import weightcast
from weightcast.cluster.local import ClusterSpec, LocalCluster
from weightcast.config import MIB
from weightcast.publisher.log_writer import LogWriter
from weightcast.publisher.origin_upload import OriginUpload

TRACED_METHODS = (
    (LogWriter, "prepare"),
    (OriginUpload, "begin"),
    (Supply, "_send_chunk"),
    (OriginUpload, "wait_until_durable"),
    (LogWriter, "commit"),
)
return_times: dict[str, list[float]] = defaultdict(list)


def trace_method(owner: type, name: str) -> None:
    method = getattr(owner, name)

    def call_method(*arguments: Any, **options: Any) -> Any:
        result = method(*arguments, **options)
        return_times[name].append(time.perf_counter())
        return result

    async def await_method(*arguments: Any, **options: Any) -> Any:
        result = await method(*arguments, **options)
        return_times[name].append(time.perf_counter())
        return result

    setattr(owner, name, await_method if inspect.iscoroutinefunction(method) else call_method)


def trace_publish(publish: Any, tensors: dict[str, Any]) -> dict[str, float]:
    """Return the milliseconds from the call to each event."""
    return_times.clear()
    start_seconds = time.perf_counter()
    result = publish(tensors, allow_schema_change=True)
    return_seconds = time.perf_counter()
    if not isinstance(result, weightcast.PublishedVersion):
        result.result()
    event_times = {
        "head": return_times["prepare"][0],
        "announced": return_times["begin"][0],
        "first_sent": return_times["_send_chunk"][0],
        "last_sent": return_times["_send_chunk"][-1],
        "durable": return_times["wait_until_durable"][-1],
        "committed": return_times["commit"][0],
        "returned": return_seconds,
    }
    return {event: (seconds - start_seconds) * 1e3 for event, seconds in event_times.items()}


def measure_timelines(arguments: argparse.Namespace) -> None:
    generator = numpy.random.default_rng(0)
    words = generator.integers(0, 1 << 16, arguments.size_mib * MIB // 2, numpy.uint16)
    parts = numpy.array_split(words, arguments.tensor_count)
    tensors = {f"layers.{index}.weight": part for index, part in enumerate(parts)}
    for method_name in ("publish", "publish_async"):
        timelines = []
        with weightcast.Publisher() as publisher:
            publisher.publish(tensors)
            time.sleep(1)  # Lets the encoder processes start.
            for _ in range(arguments.repeat_count):
                words[generator.integers(0, len(words), len(words) // 100)] += 1
                time.sleep(0.2)  # Lets the third origin finish.
                timelines.append(trace_publish(getattr(publisher, method_name), tensors))
        medians = (
            f"{event}={statistics.median(timeline[event] for timeline in timelines):.0f}"
            for event in timelines[0]
        )
        print(f"{method_name:14}", *medians, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-mib", type=int, default=256)
    parser.add_argument("--tensor-count", type=int, default=300)
    parser.add_argument("--repeat-count", type=int, default=7)
    parser.add_argument("--core-count", type=int, default=8, help="The publisher's cores.")
    arguments = parser.parse_args()
    for owner, name in TRACED_METHODS:
        trace_method(owner, name)
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[arguments.core_count :] or cores)
    with LocalCluster(ClusterSpec(agent_count=0, gateway_count=0)) as cluster:
        os.environ.update(cluster.variables)
        os.sched_setaffinity(0, cores[: arguments.core_count])
        print("Milliseconds after the call: medians")
        measure_timelines(arguments)


if __name__ == "__main__":
    main()
