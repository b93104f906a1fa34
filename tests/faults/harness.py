"""A local cluster under recorded load, with a fault injector."""

import json
import os
import re
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path

from msgspec.structs import replace

from tests.faults.check_log import ObservedLog
from tests.faults.check_outputs import check_contents
from tests.faults.check_progress import ACTIVATION_LIMIT_SECONDS
from tests.faults.checker import Report, check_history
from tests.faults.cluster import FaultCluster
from tests.faults.history import (
    DEFAULT_MODEL,
    Completion,
    EngineName,
    Fetch,
    History,
    LogRead,
    ModelSetup,
    Restore,
    Session,
    Setup,
    build_history,
    get_time,
    group_replicas,
    list_adapters,
)
from tests.faults.injector import Injector, list_files
from tests.faults.models import REQUIRED_TENSOR_NAME, create_model
from tests.faults.recorder import Recorder, wait_until
from tests.faults.restores import record_restore
from tests.faults.workload import LoadProfile
from weightcast.config import DEFAULT_MIN_LEASE_SECONDS, TlsConfig
from weightcast.devtools.cluster.local import ClusterSpec
from weightcast.devtools.cluster.process import ServerProcess

MIB = 1 << 20
HEADER_ALLOWANCE_BYTES = 64 * 1024
MIN_DISTINCT_TOKEN_COUNT = 8  # Two versions of the mock server agree on one token in 26.
RESTORE_SKIPPED_COUNT = 100
RESTORE_SECONDS = 1.0  # Every reply of the stopped origins has arrived after this time.
LOAD_FAILURE_CAUSES = {
    "transformers": REQUIRED_TENSOR_NAME,
    "process": "exit_status=1",
    "reload": "tensors",
}


@dataclass(frozen=True, kw_only=True)
class Scenario:
    seed: int = 1
    origin_count: int = 3
    agent_count: int = 4
    workers_per_agent: int = 1
    max_resident_versions: int = 3
    partition_count: int = 1  # Consecutive agents form a replica.
    gateway_count: int = 2
    gateway_process_count: int = 0  # 0 keeps the default of `weightcast gateway`.
    python_client_count: int = 0  # Processes that serve `weightcast.Client` as further gateways.
    zone_count: int = 1
    has_tls: bool = False
    uses_publish_async: bool = False
    has_extra_file: bool = False
    engine: EngineName = "standin"
    is_in_place: bool = False  # Each engine holds one version, as "reload" always does.
    load_seconds: float = 0.2  # Of the stand-in engine, if `is_in_place`.
    rank_count: int = 1
    model_bytes: int = 4 * MIB  # Of the stand-in engine. The others have fixed models.
    lease_seconds: float = 2.0
    min_lease_seconds: float = DEFAULT_MIN_LEASE_SECONDS  # `lease_seconds` overrides a greater one.
    max_pin_seconds: float = 120.0
    archive_limit_bytes: int | None = None
    archive_url: str | None = None
    step_read_bytes: int = 65536
    host_cores: Sequence[
        int
    ] = ()  # If set, agents and workers run on these, and nothing else does.
    profile: LoadProfile = field(default_factory=LoadProfile)
    link_mbit: float | None = None  # If set, every host is a network namespace.
    disk_bytes: int | None = None  # If set, every data directory is a tmpfs of this size.
    defect: str | None = None  # A name in defects.py.
    other_models: Sequence[str] = ()  # Every agent and worker also holds these.
    adapter_count: int = 0  # Of the default model.
    adapter_bytes: int = 256 * 1024
    other_interval_seconds: float = 1.0  # Between two publishes of another model or an adapter.


class Harness:
    def __init__(self, cluster: FaultCluster, recorder: Recorder, injector: Injector) -> None:
        self.cluster = cluster
        self.recorder = recorder
        self.history = recorder.history
        self.injector = injector
        self.peak_resident_bytes = 0
        # By origin: one item for each time that its archive grew to a size above the limit.
        self.archive_excess_bytes: dict[ServerProcess, list[int]] = {}
        self._backup_version = 0

    def get_other_workers(self, *processes: ServerProcess) -> list[str]:
        """Return the addresses of the workers that neither are, nor depend on, `processes`."""
        addresses = {process.address for process in processes}
        setup = self.history.setup
        return [w for w in setup.worker_hosts if addresses.isdisjoint(setup.list_dependencies(w))]

    def advance_fleet(self, version_count: int = 1, *excluded: ServerProcess) -> int:
        """Publish, then wait until every worker but the excluded serves the last version."""
        version = self.recorder.publish_versions(version_count)
        self.recorder.wait_until_served(version, self.get_other_workers(*excluded))
        return version

    def back_up_origins(self) -> None:
        """Copy every origin's directory. The last publish must have succeeded, and none may run."""
        self._backup_version = self.recorder.training.head_version
        for origin in self.cluster.origins:
            self.injector.save_disk(origin)

    def restore_origins(self) -> int:
        """Declare a restore from the last backup, and return the version that serves its head."""
        origins, head_version = self.cluster.origins, self._backup_version
        with self.injector.record_fault("restore", origins):
            with self.injector.kill(*origins):
                time.sleep(RESTORE_SECONDS)
                restore_time = get_time()
                next_version = self.recorder.training.head_version + RESTORE_SKIPPED_COUNT
                cluster_id = self.injector.restore_disk(head_version, next_version)
                self.recorder.training.head_version = next_version
            result = self.cluster.run_command("init")
            assert result.returncode == 0, result.stderr
        restore = Restore(
            head_version=head_version, next_version=next_version, time=restore_time, end=get_time()
        )
        record_restore(self.history, restore, cluster_id)
        return next_version

    def publish_unloadable_version(self) -> None:
        """Publish a version that lacks a tensor, and wait until `status` gives the cause."""
        self.recorder.training.prepare_unloadable_update()
        version = self.recorder.publish_versions()
        cause = LOAD_FAILURE_CAUSES[self.history.setup.engine]

        def has_cause() -> bool:
            text = "".join((self.recorder.run_command("status")[0] or "").split())
            return re.search(rf"version={version}:.*{re.escape(cause)}", text) is not None

        wait_until(has_cause, f"status gave {cause=} for {version=}", ACTIVATION_LIMIT_SECONDS)

    def wait_for_refusal(self, worker: ServerProcess) -> str:
        """Wait until `worker` refuses a request sent from now on, and return the code."""
        start = get_time()

        def find_codes() -> list[str]:
            return [
                completion.error_code
                for completion in self.history.get_records(Completion)
                if completion.address == worker.address
                and completion.start > start
                and completion.status == 503
            ]

        return wait_until(find_codes, f"{worker.name} refused a request")[0]

    def is_healthy(self, server: ServerProcess) -> bool:
        tls = self.cluster.spec.tls
        connection = (
            HTTPSConnection(server.address, timeout=5, context=tls.client_context)
            if tls
            else HTTPConnection(server.address, timeout=5)
        )
        with closing(connection), suppress(OSError):
            connection.request("GET", "/health")
            return connection.getresponse().status == 200
        return False

    def wait_for_archives(self, origins: Sequence[ServerProcess] = ()) -> None:
        """Wait for the origins' /health, as an operator does before replacing the next one."""
        for origin in origins or self.cluster.origins:
            wait_until(partial(self.is_healthy, origin), f"{origin.name} had caught up")

    def wait_for_gateways(self) -> None:
        """Wait until each gateway finishes a new request on the last published version."""
        version = self.recorder.training.head_version

        def has_served(gateway: ServerProcess) -> bool:
            completion = self.run_request(gateway)
            return completion.outcome == "finished" and completion.version >= version

        for gateway in self.cluster.gateways:
            wait_until(partial(has_served, gateway), f"{gateway.name} served {version=}")

    def start_request(
        self, server: ServerProcess, max_tokens: int, session: Session | None = None
    ) -> tuple[Completion, Future[str | None]]:
        """Start a stream, and return once it has a token or has ended."""
        completion = Completion(
            address=server.address,
            prompt="scenario",
            seed=max_tokens,
            max_tokens=max_tokens,
            is_stream=True,
            start=get_time(),
            session_id=session and session.session_id,
            pin_start=session and session.start,
        )
        future = self.recorder.submit_coroutine(self.recorder.client.send_completion(completion))
        wait_until(lambda: completion.token_ids or future.done(), "the request started")
        return completion, future

    def run_request(
        self, server: ServerProcess, max_tokens: int = 5, session: Session | None = None
    ) -> Completion:
        completion, future = self.start_request(server, max_tokens, session)
        future.result()
        return completion

    def create_session(self, version: int, gateway: ServerProcess | None = None) -> Session:
        """Return a session on `version`, which every worker must already serve."""
        client, address = self.recorder.client, (gateway or self.cluster.gateways[0]).address

        def attempt_creation() -> Session | None:
            session = self.recorder.run_coroutine(client.create_session(address))
            if session is not None and session.version != version:
                self.recorder.run_coroutine(client.delete_session(address, session.session_id))
                return None
            return session

        return wait_until(attempt_creation, f"a session on {version=} was created")

    def finish_run(self) -> Report:
        self.recorder.finish_recording()
        return check_history(self.history)

    def find_process_defects(self) -> list[str]:
        """Return what no client sees: exits, tracebacks, and files beyond their limits."""
        defects = [
            f"{process.name} exited with status {process.exit_status}"
            for process in self.cluster.processes
            if not process.is_running
        ]
        for log_path in sorted(self.cluster.log_directory.glob("*.log")):
            log = log_path.read_text(errors="replace")
            if match := re.search(r"(.*\n)?Traceback .*\n( .*\n)*.*", log):
                defects.append(f"{log_path.name} has a traceback:\n{match[0][-2500:]}")
        commands = [*self.history.get_records(LogRead), *self.history.get_records(Fetch)]
        defects += [command.detail for command in commands if "Traceback" in command.detail][:1]
        setup = self.history.setup
        limit_bytes = setup.max_resident_versions * sum(
            history.setup.model_bytes + HEADER_ALLOWANCE_BYTES
            for history in self.history.models.values()
            if history.base is None
        )
        if self.peak_resident_bytes > limit_bytes:
            defects.append(f"a host held {self.peak_resident_bytes} bytes, over {limit_bytes=}")
        for origin, excess_bytes in list(self.archive_excess_bytes.items()):
            compaction_count = origin.read_log().count("compacted the archive")
            is_one_version = max(excess_bytes) <= setup.model_bytes + HEADER_ALLOWANCE_BYTES
            if len(excess_bytes) > compaction_count or not is_one_version:
                defects.append(f"{origin.name} stored {excess_bytes=} with {compaction_count=}")
        return defects

    def assert_promises_kept(self) -> Report:
        report = self.finish_run()
        print(json.dumps(report.figures))
        assert not report.violations, report.format_violations()
        defects = self.find_process_defects()
        assert not defects, "\n".join(defects)
        return report

    def assert_other_weights_detected(self) -> None:
        """Give recorded outputs the label of the previous version, and expect P1 for each."""
        log = ObservedLog(self.history)
        relabeled = [
            replace(output, labels=[(entry.version, entry.digest)])
            for output in self.history.get_records(Completion)
            if len(output.token_ids) >= MIN_DISTINCT_TOKEN_COUNT
            and (entry := log.entries.get(output.version - 1))
            and log.get_content(entry.version) != log.get_content(output.version)
        ]
        history = build_history(self.history.setup, relabeled)
        violations = [v for v in check_contents(history, log) if v.promise == "P1"]
        assert len(violations) == len(relabeled) > 0

    def sample_memory(self, stop: threading.Event) -> None:
        limit_bytes, previous_bytes = self.history.setup.archive_limit_bytes, Counter()
        while not stop.wait(0.1):
            for agent in list(self.cluster.agents):
                byte_count = _measure_file_bytes(agent.data_directory, ".safetensors")
                self.peak_resident_bytes = max(self.peak_resident_bytes, byte_count)
            for origin in self.cluster.origins if limit_bytes else ():
                directory = origin.data_directory / "archive"
                byte_count = _measure_file_bytes(directory, ".pack", ".deltas")
                if byte_count > max(limit_bytes, previous_bytes[origin]):
                    earlier_items = self.archive_excess_bytes.get(origin, [])
                    self.archive_excess_bytes[origin] = [*earlier_items, byte_count - limit_bytes]
                previous_bytes[origin] = byte_count


StartScenario = Callable[..., Harness]


def _measure_file_bytes(directory: Path, *suffixes: str) -> int:
    """A scan is not atomic: it can count a file and the file that replaces it. So scan twice."""
    return min(_scan_file_bytes(directory, suffixes) for _ in range(2))


def _scan_file_bytes(directory: Path, suffixes: Sequence[str]) -> int:
    sizes = {}
    for path in list_files(directory):
        with suppress(FileNotFoundError):
            status = path.stat()
            is_counted = path.suffix in suffixes and "adapters" not in path.parts
            sizes[status.st_ino] = status.st_size if is_counted else 0
    return sum(sizes.values())


def _build_spec(scenario: Scenario, log_directory: Path, tls_directory: Path) -> ClusterSpec:
    tls = TlsConfig(str(tls_directory / "ca.pem"), str(tls_directory / "server.pem"))
    limit_bytes, process_count = scenario.archive_limit_bytes, scenario.gateway_process_count
    standin_arguments = [
        f"--step-interval-seconds={scenario.profile.step_interval_seconds}",
        f"--step-read-bytes={scenario.step_read_bytes}",
    ]
    in_place_arguments = ["--max-loaded-versions=1", "--reload-drain-seconds=1"]
    if scenario.is_in_place:
        standin_arguments.append(f"--load-seconds={scenario.load_seconds}")
    return ClusterSpec(
        models=[DEFAULT_MODEL, *scenario.other_models] if scenario.other_models else (),
        origin_count=scenario.origin_count,
        agent_count=scenario.agent_count,
        partition_count=scenario.partition_count,
        workers_per_agent=scenario.workers_per_agent,
        gateway_count=scenario.gateway_count,
        init_arguments=[
            f"--lease-seconds={scenario.lease_seconds}",
            f"--min-lease-seconds={scenario.min_lease_seconds}",
            f"--max-pin-seconds={scenario.max_pin_seconds}",
        ],
        origin_arguments=[f"--archive-limit-bytes={limit_bytes}"] if limit_bytes else [],
        agent_arguments=[f"--max-resident-versions={scenario.max_resident_versions}"],
        gateway_arguments=[f"--process-count={process_count}"] if process_count else [],
        archive_url=scenario.archive_url,
        worker_arguments=[
            *(standin_arguments if scenario.engine == "standin" else ()),
            *(in_place_arguments if scenario.is_in_place else ()),
        ],
        environment={"OMP_NUM_THREADS": "1"},
        tls=tls if scenario.has_tls else None,
        link_mbit=scenario.link_mbit,
        zone_count=scenario.zone_count,
        host_cores=scenario.host_cores,
        log_directory=log_directory,
    )


@contextmanager
def start_harness(scenario: Scenario, output_directory: Path) -> Iterator[Harness]:
    """On entry every worker serves version 1 under load. Logs and history stay in the directory."""
    with ExitStack() as stack:
        tls_directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="weightcast-tls-"))
        spec = _build_spec(scenario, output_directory, Path(tls_directory))
        cluster = FaultCluster(
            spec,
            scenario.disk_bytes,
            scenario.defect,
            scenario.engine,
            scenario.profile.step_interval_seconds,
        )
        stack.enter_context(cluster)
        for index in range(scenario.python_client_count):
            cluster.add_python_client(f"client{index}")
        if scenario.host_cores:  # The load's threads and the learners inherit this affinity.
            stack.callback(os.sched_setaffinity, 0, cores := os.sched_getaffinity(0))
            os.sched_setaffinity(0, cores - set(scenario.host_cores))
        setup = Setup(
            origins=[origin.address for origin in cluster.origins],
            gateways=[gateway.address for gateway in cluster.gateways],
            **group_replicas(
                {
                    worker.address: agent.address
                    for agent in cluster.agents
                    for worker in cluster.get_agent_workers(agent)
                },
                scenario.partition_count,
            ),
            model_bytes=scenario.model_bytes,
            step_read_bytes=scenario.step_read_bytes,
            lease_seconds=scenario.lease_seconds,
            max_pin_seconds=scenario.max_pin_seconds,
            max_resident_versions=scenario.max_resident_versions,
            archive_limit_bytes=scenario.archive_limit_bytes,
            uses_publish_async=scenario.uses_publish_async,
            has_extra_file=scenario.has_extra_file,
            seed=scenario.seed,
            engine=scenario.engine,
            is_in_place=scenario.is_in_place or scenario.engine == "reload",
            rank_count=scenario.rank_count,
        )
        setup.model_bytes = create_model(setup).byte_count
        setup.other_models = [
            *(ModelSetup(model=n, model_bytes=setup.model_bytes) for n in scenario.other_models),
            *list_adapters(scenario.adapter_count, DEFAULT_MODEL, scenario.adapter_bytes),
        ]
        learner_host = cluster.network.add_host()
        recorder = Recorder(
            stack.enter_context(closing(History(setup, output_directory / "history.jsonl"))),
            scenario.profile,
            cluster.environment,
            output_directory,
            learner_host.wrap_command([]),
        )
        stack.enter_context(closing(recorder))
        harness = Harness(cluster, recorder, Injector(cluster, recorder.history, learner_host))
        stop_sampling = threading.Event()
        sampler = threading.Thread(target=harness.sample_memory, args=(stop_sampling,))
        sampler.start()
        stack.callback(sampler.join)
        stack.callback(stop_sampling.set)
        recorder.start_load()
        harness.advance_fleet()
        if setup.other_models:  # No fault of `learner_host` affects their learners.
            prefix = cluster.network.add_host().wrap_command([])
            recorder.start_other_models(scenario.other_interval_seconds, prefix)
        yield harness
