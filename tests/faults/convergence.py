"""Nodes recover while the learner keeps publishing. Real and simulated clusters share this."""

import abc
import math
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from typing import Any, NamedTuple, NoReturn

from tests.faults.history import Fetch
from tests.faults.publishers import TrainingRun

MIN_RATIO, MAX_RATIO = 0.1, 30.0
MEAN_SECONDS = 1.2  # The geometric mean of the publish interval and the time of a full copy.
PUBLISH_TIMEOUT_SECONDS = 20.0
REPLICATION_SECONDS = 3.0  # A healthy origin may lack a version for this long after its peers.
STABLE_SECONDS = 3.0  # A node has converged once it has kept up for this long, and 2 intervals.
POLL_SECONDS = 0.1
PACK_OVERHEAD_BYTES = 16 * 1024  # Of the files' headers, the chunk table and padding.
DELTA_SHARE = 0.0125  # An upper bound on the size of a 1% update, relative to the model.


class Timing(NamedTuple):
    ratio: float  # Of the time of a full copy to the publish interval.

    @property
    def interval_seconds(self) -> float:
        return MEAN_SECONDS / math.sqrt(self.ratio)

    @property
    def full_copy_seconds(self) -> float:
        return MEAN_SECONDS * math.sqrt(self.ratio)

    @property
    def bound_seconds(self) -> float:
        """At most P4's 30 s."""
        return 10.0 + 3 * self.full_copy_seconds


def draw_timing(seed: int) -> Timing:
    """Log-uniform. The golden ratio spreads any range of consecutive seeds evenly."""
    return Timing(MAX_RATIO * (MIN_RATIO / MAX_RATIO) ** (seed * (math.sqrt(5) - 1) / 2 % 1))


def compute_archive_limit(model_bytes: int, is_dense: bool, pin_interval_count: float) -> int:
    """Return what docs/archive.md requires if `max_pin_seconds` spans that many intervals."""
    if is_dense:
        return int((model_bytes + PACK_OVERHEAD_BYTES) * (5 + pin_interval_count))
    return int(3 * (model_bytes + PACK_OVERHEAD_BYTES) + 64 * DELTA_SHARE * model_bytes)


def list_packs(origin: Any) -> set[str]:
    return {path.name for path in origin.data_directory.glob("archive/*.pack")}


class ConvergenceCampaign(abc.ABC):
    """Each `run_` method needs a cluster whose servers are healthy and have the head."""

    def __init__(self, cluster: Any, injector: Any, training: TrainingRun, seed: int) -> None:
        self.timing = draw_timing(seed)
        self._cluster = cluster
        self._injector = injector
        self._training = training
        self._generator = random.Random(f"convergence-{seed}")
        training.has_uniform_updates = True

    @abc.abstractmethod
    def fail(self, violated_property: str, message: str) -> NoReturn: ...

    @abc.abstractmethod
    def is_healthy(self, server: Any) -> bool: ...

    @abc.abstractmethod
    def fetch_version(self, version: int) -> Fetch: ...

    @abc.abstractmethod
    def limit_resource(self, server: Any, resource: str) -> AbstractContextManager[None]:
        """From its next start, its "link", "disk" or "processor" needs `full_copy_seconds`."""

    def run_origin_recovery(self, resource: str, disk: str) -> None:
        """A rolling restart: once the origin has caught up, publishing depends on it."""
        origin, *peers = self._generator.sample(origins := self._cluster.origins, len(origins))
        first_seen_seconds: dict[str, float] = {}  # By pack: when every peer had it.

        def has_caught_up() -> bool:
            now_seconds = time.monotonic()
            is_healthy = self.is_healthy(origin)
            peer_packs = set.intersection(*map(list_packs, peers))
            missing_count = sum(
                first_seen_seconds.setdefault(name, now_seconds) < now_seconds - REPLICATION_SECONDS
                for name in peer_packs - list_packs(origin)
            )
            if is_healthy and missing_count:
                self.fail("health", f"{origin.name} answers 200 with {missing_count=} versions")
            return is_healthy

        with self.limit_resource(origin, resource), self._keep_publishing():
            with self._injector.kill(origin, disk=disk):
                self._wait_for_publishes(self._generator.randint(1, 3))
                packs = set.intersection(*map(list_packs, peers))
                first_seen_seconds.update(dict.fromkeys(packs, -math.inf))
            self._wait_for_convergence(origin, has_caught_up)
            with self._injector.kill(*peers[: len(peers) // 2]):
                self._wait_for_publishes(3)
            for peer in peers[: len(peers) // 2]:
                self._wait_for_convergence(peer)

    def run_host_recovery(self, resource: str, disk: str) -> None:
        """The host returns, and must then admit requests without interruption."""
        index = self._generator.randrange(len(self._cluster.agents))
        agent, worker = self._cluster.agents[index], self._cluster.workers[index]
        with self.limit_resource(agent, resource), self._keep_publishing():
            with self._injector.kill(agent, worker, disk=disk):
                # An intact host misses what is published during one full copy.
                missed_count = 0 if disk == "empty" else int(self.timing.ratio)
                self._wait_for_publishes(missed_count + self._generator.randint(1, 3))
            self._wait_for_convergence(worker)

    def run_at_archive_limit(
        self, is_dense: bool, version_count: int, interval_seconds: float
    ) -> None:
        """The limit is that of `compute_archive_limit`, so no publish may fail."""
        for _ in range(version_count):
            time.sleep(interval_seconds)
            self._publish_version(is_dense)

    def run_damaged_payload(self, is_compressed: bool) -> None:
        """A version whose payloads were damaged can be fetched, and so can those that follow."""
        training, generator = self._training, self._generator
        if is_compressed:
            training.prepare_compressible_update()
        stage = "compressed_before_digest" if is_compressed else "before_digest"
        with self._injector.corrupt_deltas(training.learner, stage):
            versions = [self._publish_version(is_dense=False)]
        if generator.random() < 0.3:  # Its successor takes the base from the origins.
            training.replace_learner()
        delay_seconds = generator.choice([0.0, 0.0, 0.05, 1.0])
        for _ in range(3):
            time.sleep(delay_seconds)
            versions.append(self._publish_version(is_dense=False))
        for version in versions:
            if (fetch := self.fetch_version(version)).weights_sha256 is None:
                self.fail("P2", f"{version=} is lost: {fetch.detail}")

    def _publish_version(self, is_dense: bool) -> int:
        publish = self._training.attempt_publish(is_dense, PUBLISH_TIMEOUT_SECONDS)
        if publish.version is None:
            self.fail("liveness", f"a publish failed with {publish.error}: {publish.detail}")
        return publish.version

    @contextmanager
    def _keep_publishing(self) -> Iterator[None]:
        """Some updates are dense if the limited node has the time for that."""
        is_stopping = threading.Event()
        generator = random.Random(self._generator.random())

        def publish_until_stopped() -> None:
            due_seconds = 0.0
            while not is_stopping.wait(max(due_seconds - time.monotonic(), 0.0)):
                due_seconds = time.monotonic() + self.timing.interval_seconds
                self._publish_version(self.timing.ratio < 0.5 and generator.random() < 0.5)

        with ThreadPoolExecutor(1) as executor:
            self._publishing = executor.submit(publish_until_stopped)
            try:
                yield
            finally:
                is_stopping.set()
                self._publishing.result()

    def _wait_for_publishes(self, version_count: int) -> None:
        version = self._training.head_version + version_count
        while self._training.head_version < version and not self._publishing.done():
            time.sleep(POLL_SECONDS)  # Each publish has a timeout.

    def _wait_for_convergence(
        self, server: Any, has_caught_up: Callable[[], bool] | None = None
    ) -> None:
        timing = self.timing
        start_seconds = behind_seconds = time.monotonic()
        while time.monotonic() - behind_seconds < max(STABLE_SECONDS, 2 * timing.interval_seconds):
            if not (has_caught_up() if has_caught_up else self.is_healthy(server)):
                behind_seconds = time.monotonic()
            if behind_seconds - start_seconds > timing.bound_seconds:
                message = f"{server.name} is behind after {timing.bound_seconds=:.1f}"
                self.fail("convergence", f"{message} at {timing.ratio=:.1f}")
            time.sleep(POLL_SECONDS)
