"""Support for commands that run for a while: a progress bar, and clean-up on a signal."""

import contextlib
import sys
from collections.abc import Callable, Coroutine, Iterator
from typing import Any, TypeVar

ResultT = TypeVar("ResultT")


@contextlib.contextmanager
def show_progress(description: str, get_fraction: Callable[[], float]) -> Iterator[None]:
    """Draw a progress bar on standard error if that is a terminal."""
    if not sys.stderr.isatty():
        yield
        return
    from rich.console import Console
    from rich.live import Live
    from rich.progress import Progress, TimeElapsedColumn

    progress = Progress(*Progress.get_default_columns(), TimeElapsedColumn())
    task_id = progress.add_task(description, total=1.0)

    def render_progress() -> Progress:
        progress.update(task_id, completed=get_fraction())
        return progress

    with Live(get_renderable=render_progress, console=Console(stderr=True), transient=True):
        yield


def run_with_progress(
    description: str, run: Callable[[Callable[[int, int], None]], Coroutine[Any, Any, ResultT]]
) -> ResultT:
    """Run `run(on_progress)`. A stop signal cancels it, so that it removes its files."""
    import asyncio

    import uvloop

    from weightcast.system.runtime import get_stop_signals, raise_descriptor_limit

    fraction = 0.0
    received_signals: list[int] = []

    def set_progress(completed_count: int, total_count: int) -> None:
        nonlocal fraction
        fraction = completed_count / max(total_count, 1)

    async def run_until_signal() -> ResultT:
        task = asyncio.create_task(run(set_progress))

        def cancel_task(signal_number: int) -> None:
            received_signals.append(signal_number)
            task.cancel()

        for signal_number in get_stop_signals():
            asyncio.get_running_loop().add_signal_handler(signal_number, cancel_task, signal_number)
        return await task

    raise_descriptor_limit()
    with show_progress(description, lambda: fraction):
        try:
            return uvloop.run(run_until_signal())
        except asyncio.CancelledError:
            sys.exit(128 + received_signals[0])
