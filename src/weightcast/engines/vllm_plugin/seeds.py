"""Lets vLLM's CPU build split the prefill of a seeded request into chunks.

vLLM samples after each chunk, and then rewinds the generator by an offset that only CUDA's has.
"""

from typing import Any

from weightcast.engines.rank.tracing import replace_attribute


def rewind_generators_by_state(runner: Any) -> None:
    """It changes only a runner on the CPU that rewinds by an offset."""
    if runner.device.type != "cpu" or not hasattr(runner, "_bookkeeping_sync"):
        return
    sample, record_results = runner._sample, runner._bookkeeping_sync

    def sample_and_rewind(*arguments: Any, **options: Any) -> Any:
        states = [
            (generator, generator.get_state())
            for index, generator in runner.input_batch.generators.items()
            if runner.discard_request_mask.np[index]
        ]
        output = sample(*arguments, **options)
        for generator, state in states:
            generator.set_state(state)
        return output

    def record_without_generators(*arguments: Any, **options: Any) -> Any:
        with replace_attribute(runner.input_batch, "generators", {}):
            return record_results(*arguments, **options)

    runner._sample, runner._bookkeeping_sync = sample_and_rewind, record_without_generators
