"""Drives learner processes and records their publishes."""

import itertools
import json
import random
import subprocess
import sys
import threading
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from tests.faults.history import LEARNER_DIED, LEARNER_HUNG, History, Publish, get_time
from tests.faults.reference import Content

REPOSITORY_ROOT = Path(__file__).parents[2]
PUBLISH_TIMEOUT_SECONDS = 60.0
HANG_MARGIN_SECONDS = 60.0


def is_stopped(stat_path: Path) -> bool:
    try:
        return stat_path.read_text().rpartition(")")[2].split()[0] in "TZX"
    except (FileNotFoundError, ProcessLookupError):
        return True


class Learner:
    """One learner process, and so one publisher epoch. Use it from one thread at a time."""

    def __init__(
        self,
        name: str,
        history: History,
        environment: Mapping[str, str],
        log_path: Path,
        command_prefix: Sequence[str] = (),
    ) -> None:
        self.name = name
        self.corrupts_deltas = False
        self._history = history
        self._async_choices = itertools.cycle([False, history.setup.uses_publish_async])
        model_bytes = str(history.setup.model_bytes)
        with log_path.open("ab") as log_file:
            self.process = subprocess.Popen(
                [*command_prefix, sys.executable, "-m", "tests.faults.learner", model_bytes],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log_file,
                env={**environment, "OPENBLAS_NUM_THREADS": "1"},
                cwd=REPOSITORY_ROOT,
                text=True,
            )

    def publish_content(
        self,
        request_id: str,
        content: Content,
        *,
        metadata: Mapping[str, Any] | None = None,
        timeout_seconds: float = PUBLISH_TIMEOUT_SECONDS,
        crash_step: int | None = None,
        pauses_before_commit: bool = False,
    ) -> Publish:
        request = {
            "request_id": request_id,
            "content": [content.dense_seed, content.sparse_count],
            "metadata": metadata or {},
            "timeout_seconds": timeout_seconds,
            "crash_step": crash_step,
            "pauses_before_commit": pauses_before_commit,
            "corrupts_deltas": self.corrupts_deltas,
            "is_async": next(self._async_choices),
        }
        has_hung = threading.Event()

        def kill_hung_learner() -> None:
            has_hung.set()
            self.process.kill()

        watchdog = threading.Timer(timeout_seconds + HANG_MARGIN_SECONDS, kill_hung_learner)
        watchdog.start()
        self._exchange_line(json.dumps(request))
        start = get_time()
        line = self._exchange_line("")
        watchdog.cancel()
        failure = {"error": LEARNER_HUNG if has_hung.is_set() else LEARNER_DIED}
        publish = Publish(
            publisher=self.name,
            request_id=request_id,
            content=content,
            start=start,
            end=get_time(),
            **(json.loads(line) if line.endswith("\n") else failure),
        )
        self._history.add_record(publish)
        return publish

    def is_paused(self) -> bool:
        return is_stopped(Path(f"/proc/{self.process.pid}/stat"))

    def _exchange_line(self, line: str) -> str:
        with suppress(BrokenPipeError):
            self.process.stdin.write(line + "\n")
            self.process.stdin.flush()
        return self.process.stdout.readline()

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
        self.process.stdout.close()
        with suppress(BrokenPipeError):
            self.process.stdin.close()


class TrainingRun:
    """Publishes a seeded sequence of dense updates, 1% updates and rollbacks, as a trainer would.

    It retries a failed publish with the same request_id, and replaces a dead or fenced learner.
    """

    def __init__(self, seed: int, start_learner: Callable[[], Learner]) -> None:
        self.head_version = 0
        self.learner = start_learner()
        self._start_learner = start_learner
        self._generator = random.Random(f"training-{seed}")
        self._seed = seed
        self._contents: list[Content] = []
        self._pending: tuple[str, Content] | None = None
        self._lock = threading.Lock()

    def draw_update(self, is_dense: bool | None = None) -> tuple[str, Content]:
        """Return the next request_id and content."""
        draw = self._generator.random()
        index = len(self._contents) + 1
        if is_dense or not self._contents or (is_dense is None and draw < 0.4):
            content = Content(self._seed * 1_000_000 + index)
        elif is_dense is None and draw > 0.93:
            content = self._generator.choice(self._contents)
        else:
            content = Content(self._contents[-1].dense_seed, self._contents[-1].sparse_count + 1)
        self._contents.append(content)
        return f"seed-{self._seed}-step-{index}", content

    def attempt_publish(
        self, is_dense: bool | None = None, timeout_seconds: float = PUBLISH_TIMEOUT_SECONDS
    ) -> Publish:
        """Make one attempt: at the update that last failed, or else at a new one."""
        with self._lock:
            self._pending = self._pending or self.draw_update(is_dense)
            publish = self.learner.publish_content(*self._pending, timeout_seconds=timeout_seconds)
            if publish.version is not None:
                self._pending = None
                self.head_version = max(self.head_version, publish.version)
            elif publish.error in (LEARNER_DIED, LEARNER_HUNG, "PublisherFencedError"):
                self.learner.close()
                self.learner = self._start_learner()
            return publish
