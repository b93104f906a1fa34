"""Drives learner processes and records their publishes."""

import itertools
import json
import random
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from tests.faults.history import (
    LEARNER_DIED,
    LEARNER_HUNG,
    CorruptionStage,
    History,
    Publish,
    get_time,
)
from tests.faults.reference import Content

REPOSITORY_ROOT = Path(__file__).parents[2]
PUBLISH_TIMEOUT_SECONDS = 60.0
HANG_MARGIN_SECONDS = 60.0
BASE_CHANGE_PROBABILITY = 0.3
FATAL_ERRORS = (
    LEARNER_DIED,
    LEARNER_HUNG,
    "PublisherFencedError",
    "RankFailedError",
    "ConfigurationError",
)


def is_stopped(stat_path: Path) -> bool:
    try:
        return stat_path.read_text().rpartition(")")[2].split()[0] in "TZX"
    except (FileNotFoundError, ProcessLookupError):
        return True


class Learner:
    """One publisher epoch, with a process per rank. Use it from one thread at a time."""

    def __init__(
        self,
        name: str,
        history: History,
        environment: Mapping[str, str],
        log_path: Path,
        command_prefix: Sequence[str] = (),
    ) -> None:
        self.name = name
        self.corruption_stage: CorruptionStage | None = None
        self._history = history
        self._async_choices = itertools.cycle([False, history.setup.uses_publish_async])
        self.is_publishing = threading.Event()
        self._directory = tempfile.TemporaryDirectory(prefix="weightcast-learner-")
        setup = msgspec.structs.replace(
            history.setup,
            origins=[],
            gateways=[],
            worker_hosts={},
            member_hosts={},
            other_models=[],
        )
        command = [sys.executable, "-m", "tests.faults.learner", msgspec.json.encode(setup)]
        with log_path.open("ab") as log_file:
            self.processes = [
                subprocess.Popen(
                    [*command_prefix, *command, str(rank), self._directory.name],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    stderr=log_file,
                    env={**environment, "OPENBLAS_NUM_THREADS": "1"},
                    cwd=REPOSITORY_ROOT,
                    text=True,
                )
                for rank in range(setup.rank_count)
            ]
        self.process = self.processes[0]

    def publish_content(
        self,
        request_id: str,
        content: Content,
        *,
        metadata: Mapping[str, Any] | None = None,
        timeout_seconds: float = PUBLISH_TIMEOUT_SECONDS,
        crash_step: int | None = None,
        crash_rank: int = 0,
        pauses_before_commit: bool = False,
        earliest_start_time: float = 0.0,
    ) -> Publish:
        """Record each rank's result. Return a success if there is one, or else the worst error."""
        request = {
            "request_id": request_id,
            "content": msgspec.to_builtins(content),
            "metadata": metadata or {},
            "timeout_seconds": timeout_seconds,
            "pauses_before_commit": pauses_before_commit,
            "corruption_stage": self.corruption_stage,
            "is_async": next(self._async_choices),
        }
        has_hung = threading.Event()

        def kill_hung_learner() -> None:
            has_hung.set()
            self.kill()

        def prepare_rank(rank: int) -> None:
            line = json.dumps(request | {"crash_step": crash_step if rank == crash_rank else None})
            if not self._exchange_line(rank, line):
                self.kill()  # As a launcher does: the others may wait for it to join their group.

        def run_rank(rank: int) -> Publish:
            line = self._exchange_line(rank, "")
            failure = {"error": LEARNER_HUNG if has_hung.is_set() else LEARNER_DIED}
            return Publish(
                publisher=self.name,
                rank=rank,
                request_id=request_id,
                content=content,
                start=start,
                end=get_time(),
                **(json.loads(line) if line.endswith("\n") else failure),
            )

        watchdog = threading.Timer(timeout_seconds + HANG_MARGIN_SECONDS, kill_hung_learner)
        watchdog.start()
        ranks = range(len(self.processes))
        with ThreadPoolExecutor(len(ranks)) as executor:
            list(executor.map(prepare_rank, ranks))
            time.sleep(max(0.0, earliest_start_time - get_time()))
            start = get_time()
            self.is_publishing.set()
            publishes = list(executor.map(run_rank, ranks))
        self.is_publishing.clear()
        watchdog.cancel()
        for publish in publishes:
            self._history.add_record(publish)
        return max(publishes, key=lambda p: (p.error is None, p.error in FATAL_ERRORS))

    def is_paused(self) -> bool:
        return is_stopped(Path(f"/proc/{self.process.pid}/stat"))

    def _exchange_line(self, rank: int, line: str) -> str:
        process = self.processes[rank]
        with suppress(BrokenPipeError):
            process.stdin.write(line + "\n")
            process.stdin.flush()
        return process.stdout.readline()

    def kill(self) -> None:
        for process in self.processes:
            process.kill()

    def close(self) -> None:
        self.kill()
        for process in self.processes:
            process.wait()
            process.stdout.close()
            with suppress(BrokenPipeError):
                process.stdin.close()
        self._directory.cleanup()


class TrainingRun:
    """Publishes a seeded sequence of dense updates, 1% updates and rollbacks, as a trainer would.

    It retries a failed publish with the same request_id, and replaces a dead or fenced learner, or
    one from before a restore. An adapter's updates sometimes move to the head of `base`.
    """

    def __init__(
        self, seed: int, start_learner: Callable[[], Learner], base: "TrainingRun | None" = None
    ) -> None:
        self._base, self._base_version = base, 0
        self.head_version = 0
        self.has_uniform_updates = False
        self.earliest_start_time = 0.0  # Of a publish. The learner builds its weights before.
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
            previous = self._contents[-1]
            content = Content(
                previous.dense_seed, previous.sparse_count + 1, is_uniform=self.has_uniform_updates
            )
        if self._base is not None:
            if not self._base_version or self._generator.random() < BASE_CHANGE_PROBABILITY:
                self._base_version = self._base.head_version
            content = msgspec.structs.replace(content, base_version=self._base_version)
        self._contents.append(content)
        return f"seed-{self._seed}-step-{index}", content

    def prepare_unloadable_update(self) -> None:
        """Make the next update one that lacks a tensor. No publish may be pending."""
        request_id, content = self.draw_update(is_dense=True)
        self._pending = request_id, msgspec.structs.replace(content, is_unloadable=True)

    def prepare_compressible_update(self) -> None:
        """Make the next update dense and compressible. No publish may be pending."""
        while self._pending is None or self._pending[1].dense_seed % 2 == 0:
            self._pending = self.draw_update(is_dense=True)

    def replace_learner(self) -> None:
        self.learner.close()
        self.learner = self._start_learner()

    def attempt_publish(
        self, is_dense: bool | None = None, timeout_seconds: float = PUBLISH_TIMEOUT_SECONDS
    ) -> Publish:
        """Make one attempt: at the update that last failed, or else at a new one."""
        with self._lock:
            self._pending = self._pending or self.draw_update(is_dense)
            publish = self.learner.publish_content(
                *self._pending,
                timeout_seconds=timeout_seconds,
                earliest_start_time=self.earliest_start_time,
            )
            if publish.version is not None:
                self._pending = None
                self.head_version = publish.version
            elif publish.error in FATAL_ERRORS:
                self.replace_learner()
            elif self._base is not None and publish.error == "VersionUnavailableError":
                self._pending, self._base_version = None, 0
            return publish
