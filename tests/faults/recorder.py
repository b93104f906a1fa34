"""Runs every kind of client against a cluster, in background threads, and records a history."""

import asyncio
import json
import random
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Coroutine, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

import uvloop

from tests.faults.check_log import ObservedLog
from tests.faults.clients import RecordingClient
from tests.faults.history import Completion, Entry, Fetch, History, LogRead, get_time
from tests.faults.publishers import Learner, TrainingRun
from tests.faults.reference import hash_directory_weights
from tests.faults.workload import LoadProfile, Workload

COMMAND_TIMEOUT_SECONDS = 120.0
RECOVERY_TIMEOUT_SECONDS = 90.0
FETCH_MARGIN_SECONDS = 2.0
READ_INTERVAL_SECONDS = 2.0
Result = TypeVar("Result")


def wait_until(
    predicate: Callable[[], Result | None],
    description: str,
    timeout_seconds: float = RECOVERY_TIMEOUT_SECONDS,
) -> Result:
    """Return the first true result of `predicate`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout_seconds={timeout_seconds} passed before {description}")
        time.sleep(0.05)
    return result


def parse_entries(output: str | bytes) -> list[Entry]:
    """Parse the output of `weightcast versions --json`."""
    return [
        Entry(
            row["version"],
            row["digest"],
            (row if row.get("rollback_version") else row["metadata"]).get("request_id"),
        )
        for row in json.loads(output)
    ]


class Recorder:
    """Drives the model of `history`, and after `start_other_models` the others too."""

    def __init__(
        self,
        history: History,
        profile: LoadProfile,
        environment: Mapping[str, str],
        output_directory: Path,
        learner_prefix: Sequence[str] = (),
        base: TrainingRun | None = None,
    ) -> None:
        self.history, setup = history, history.setup
        self.others: dict[str, Recorder] = {}  # By model.
        self._profile = profile
        self._model_option = f"--model={setup.model}"
        self.learners: list[Learner] = []
        self._environment = {**environment, "WEIGHTCAST_ORIGINS": ",".join(setup.origins)}
        self._output_directory = output_directory
        self._learner_prefix = learner_prefix
        self._loop = uvloop.new_event_loop()
        self._loop_thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._loop_thread.start()
        self.client = self.run_coroutine(self._create_client(profile))
        self.training = TrainingRun(setup.seed, self.start_learner, base)
        self._workload = Workload(self.history, self.client, profile)
        self._executor = ThreadPoolExecutor(2)
        self._background_tasks: list[Future[None]] = []
        self._publishing_task: Future[None] | None = None
        self._stop_reading = threading.Event()
        self._stop_publishing = threading.Event()
        self._served_versions = dict.fromkeys(setup.gateways if base else setup.worker_hosts, 0)
        self._scanned_count = 0

    async def _create_client(self, profile: LoadProfile) -> RecordingClient:
        api_key = self._environment["WEIGHTCAST_API_KEY"]
        ca_file = self._environment.get("WEIGHTCAST_TLS_CA_FILE")
        return RecordingClient(self.history, api_key, profile.step_interval_seconds, ca_file)

    def submit_coroutine(self, coroutine: Coroutine[Any, Any, Result]) -> Future[Result]:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop)

    def run_coroutine(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        return self.submit_coroutine(coroutine).result()

    def start_learner(self) -> Learner:
        name = f"learner-{len(self.learners)}"
        if self.history.has_named_models:
            name = f"{self.history.setup.model}-{name}"
        log_path = self._output_directory / f"{name}.log"
        learner = Learner(name, self.history, self._environment, log_path, self._learner_prefix)
        self.learners.append(learner)
        return learner

    def start_load(self, read_interval_seconds: float = READ_INTERVAL_SECONDS) -> None:
        self._background_tasks += [
            self.submit_coroutine(self._workload.run()),
            self._executor.submit(self._read_repeatedly, read_interval_seconds),
        ]

    def start_other_models(
        self, interval_seconds: float, learner_prefix: Sequence[str] = ()
    ) -> None:
        """Publish and load each until `finish_recording`. They share a load like this model's."""
        other_count = len(self.history.models) - 1
        for model, history in self.history.models.items():
            if history is not self.history:
                self.others[model] = Recorder(
                    history,
                    self._profile.divide_clients(other_count),
                    self._environment,
                    self._output_directory,
                    learner_prefix,
                    history.base and self.training,
                )

        def start_model(other: Recorder) -> None:
            version = other.publish_versions()
            other.start_load(READ_INTERVAL_SECONDS * other_count)
            other.wait_until_served(version)
            other.start_publishing(interval_seconds)

        self._call_others(start_model)

    def _call_others(self, function: Callable[["Recorder"], None]) -> None:
        with ThreadPoolExecutor(len(self.others) or 1) as executor:
            list(executor.map(function, self.others.values()))

    def start_publishing(self, interval_seconds: float, timeout_seconds: float = 20.0) -> None:
        def publish_repeatedly() -> None:
            while not self._stop_publishing.is_set():
                self.training.attempt_publish(timeout_seconds=timeout_seconds)
                self._stop_publishing.wait(interval_seconds)

        self._stop_publishing.clear()
        self._publishing_task = self._executor.submit(publish_repeatedly)

    def stop_publishing(self) -> None:
        self._stop_publishing.set()
        if self._publishing_task is not None:
            self._publishing_task.result()

    def publish_versions(self, count: int = 1, is_dense: bool | None = None) -> int:
        """Publish `count` versions, with retries, and return the last one's number."""
        for _ in range(count):
            wait_until(
                lambda: self.training.attempt_publish(is_dense).version, "a publish succeeded"
            )
        return self.training.head_version

    def get_served_versions(self) -> dict[str, int]:
        """Return the highest version on which each worker has admitted a recorded request."""
        completions = self.history.get_records(Completion, self._scanned_count)
        self._scanned_count += len(completions)
        versions = self._served_versions
        for completion in completions:
            if completion.address in versions and completion.labels:
                versions[completion.address] = max(versions[completion.address], completion.version)
        return dict(versions)

    def wait_until_served(
        self,
        version: int,
        workers: Sequence[str] | None = None,
        timeout_seconds: float = RECOVERY_TIMEOUT_SECONDS,
    ) -> None:
        def find_lagging_workers() -> dict[str, int]:
            served = self.get_served_versions()
            return {w: served[w] for w in workers or served if served[w] < version}

        try:
            wait_until(
                lambda: not find_lagging_workers(),
                f"every worker served {version=}",
                timeout_seconds,
            )
        except TimeoutError as error:
            raise TimeoutError(f"{error}; lagging: {find_lagging_workers()}") from None

    def wait_for_earlier_load(self) -> None:
        """Wait until the load's present requests and sessions have ended. The load continues."""
        start = get_time()
        wait_until(
            lambda: min(self._workload.step_start_times.copy().values()) > start,
            "every client of the load had started a new request or session",
        )

    def run_command(self, *arguments: str) -> tuple[str | None, str]:
        """Run `weightcast`; return its output, or None if it failed, and its error output."""
        try:
            result = subprocess.run(
                [sys.executable, "-m", "weightcast", *arguments],
                env=self._environment,
                capture_output=True,
                text=True,
                timeout=COMMAND_TIMEOUT_SECONDS,
            )
        except subprocess.TimeoutExpired as error:
            return None, str(error)
        return (None, result.stderr[:4000]) if result.returncode else (result.stdout, "")

    def read_log(self) -> LogRead:
        start = get_time()
        output, detail = self.run_command("versions", "--json", self._model_option)
        entries = output and parse_entries(output)
        read = LogRead(start=start, end=get_time(), entries=entries, detail=detail)
        self.history.add_record(read)
        return read

    def fetch_version(self, version: int) -> Fetch:
        with tempfile.TemporaryDirectory(prefix="weightcast-fetch-") as parent_directory:
            directory, start = Path(parent_directory) / "weights", get_time()
            output, detail = self.run_command(
                "fetch", str(version), str(directory), self._model_option
            )
            fetch = Fetch(
                version=version,
                start=start,
                end=get_time(),
                weights_sha256=None if output is None else hash_directory_weights(directory),
                detail=detail,
            )
        self.history.add_record(fetch)
        return fetch

    def _read_repeatedly(self, interval_seconds: float) -> None:
        generator = random.Random(f"reader-{self.history.setup.seed}")
        while not self._stop_reading.wait(interval_seconds):
            entries = self.read_log().entries
            if entries and generator.random() < 0.5:
                self.fetch_version(generator.choice(entries[-8:]).version)
            if entries and self.history.setup.archive_limit_bytes is not None:
                self.fetch_version(self.find_oldest_protected_version())

    def find_oldest_protected_version(self) -> int:
        """Return the oldest version that the archive must keep for FETCH_MARGIN_SECONDS more."""
        deadline = get_time() + FETCH_MARGIN_SECONDS
        log = ObservedLog(self.history)
        max_pin_seconds = self.history.setup.max_pin_seconds
        versions = [version for version in log.entries if not log.is_lost(version)]
        return min(v for v in versions if log.find_protection_end(v, max_pin_seconds) > deadline)

    def wait_for_convergence(self) -> None:
        """After faults: publish, and wait for every worker. The checker judges the delay."""
        self.wait_until_served(self.publish_versions())

    def finish_recording(self) -> None:
        """After the last repair: publish, wait for every worker, drain, and read the log."""
        try:
            self._call_others(Recorder.finish_recording)
        finally:
            self._finish_model()

    def _finish_model(self) -> None:
        try:
            self.stop_publishing()
            self.wait_for_convergence()
        finally:
            self._workload.stop()
            self._stop_reading.set()
            for task in self._background_tasks:
                task.result()
        wait_until(lambda: self.read_log().entries, "the final log read succeeded")
        head_version = self.training.head_version
        wait_until(lambda: self.fetch_version(head_version).weights_sha256, "the head was fetched")

    def close(self) -> None:
        self._call_others(Recorder.close)
        self._stop_reading.set()
        self._stop_publishing.set()
        for learner in self.learners:
            learner.kill()
        self._executor.shutdown()
        for learner in self.learners:
            learner.close()
        self.run_coroutine(self._cancel_requests())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._loop_thread.join()
        self._loop.close()

    async def _cancel_requests(self) -> None:
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await self.client.close()
