"""Runs a local cluster for many versions under recorded load, and checks that nothing grows.

    python -m benchmarks.soak cadence /tmp/soak-cadence
    python -m benchmarks.soak quick /tmp/soak-quick

The fault checker verifies every output. The exit status is 1 after a violation, a failed publish, a
process defect or resource growth. The directory receives logs, `samples.jsonl` and `result.json`.
"""

import argparse
import json
import sys
import time
from concurrent.futures import Future
from dataclasses import asdict, dataclass, replace
from pathlib import Path

from benchmarks.resource_usage import sample_resources, summarize_samples
from tests.faults.harness import MIB, Harness, Scenario, start_harness
from tests.faults.history import Completion, get_time
from tests.faults.workload import LoadProfile

SAMPLE_COUNT = 300


@dataclass(frozen=True, kw_only=True)
class SoakSettings:
    version_count: int
    publish_interval_seconds: float
    agent_count: int
    model_mib: int
    archive_limit_mib: int
    max_pin_seconds: float
    step_interval_seconds: float
    trajectory_seconds: float
    trajectories_per_version: int
    client_count: int  # Closed-loop clients with shorter, heavy-tailed requests.
    lease_seconds: float = 60.0


PRESETS = {
    "cadence": SoakSettings(
        version_count=20,
        publish_interval_seconds=90.0,
        agent_count=16,
        model_mib=64,
        archive_limit_mib=512,
        max_pin_seconds=900.0,
        step_interval_seconds=0.25,
        trajectory_seconds=600.0,
        trajectories_per_version=12,
        client_count=48,
    ),
    "quick": SoakSettings(
        version_count=1000,
        publish_interval_seconds=0.4,
        agent_count=8,
        model_mib=4,
        archive_limit_mib=128,
        max_pin_seconds=10.0,
        step_interval_seconds=0.02,
        trajectory_seconds=1.0,
        trajectories_per_version=1,
        client_count=16,
    ),
}


def build_scenario(settings: SoakSettings) -> Scenario:
    trajectory_token_count = int(settings.trajectory_seconds / settings.step_interval_seconds)
    return Scenario(
        agent_count=settings.agent_count,
        model_bytes=settings.model_mib * MIB,
        lease_seconds=settings.lease_seconds,
        max_pin_seconds=settings.max_pin_seconds,
        archive_limit_bytes=settings.archive_limit_mib * MIB,
        profile=LoadProfile(
            gateway_client_count=settings.client_count,
            worker_client_count=settings.client_count // 8,
            session_client_count=settings.client_count // 8,
            max_token_count=min(trajectory_token_count, 120),
            step_interval_seconds=settings.step_interval_seconds,
            probe_interval_seconds=0.25,
        ),
    )


def start_trajectories(
    harness: Harness, settings: SoakSettings, duration_seconds: float
) -> list[Future[str | None]]:
    recorder, gateways = harness.recorder, harness.cluster.gateways
    completions = [
        Completion(
            address=gateways[(recorder.training.head_version + index) % len(gateways)].address,
            prompt=f"trajectory {recorder.training.head_version}",
            seed=index,
            max_tokens=max(1, int(duration_seconds / settings.step_interval_seconds)),
            is_stream=True,
            start=get_time(),
        )
        for index in range(settings.trajectories_per_version)
    ]
    return [recorder.submit_coroutine(recorder.client.send_completion(c)) for c in completions]


def publish_versions(harness: Harness, settings: SoakSettings) -> list[Future[str | None]]:
    """Start trajectories, then publish, once per interval. The last trajectories are shortened."""
    trajectories = []
    for remaining_count in range(settings.version_count, 0, -1):
        deadline = time.monotonic() + settings.publish_interval_seconds
        remaining_seconds = remaining_count * settings.publish_interval_seconds
        duration_seconds = min(settings.trajectory_seconds, remaining_seconds)
        time.sleep(settings.publish_interval_seconds / 10)
        trajectories += start_trajectories(harness, settings, duration_seconds)
        time.sleep(max(0.0, deadline - time.monotonic()))
        harness.recorder.publish_versions()
    return trajectories


def run_soak(settings: SoakSettings, output_directory: Path) -> list[str]:
    """Write `result.json`, and return the failures."""
    samples_path = output_directory / "samples.jsonl"
    interval_seconds = settings.version_count * settings.publish_interval_seconds / SAMPLE_COUNT
    with start_harness(build_scenario(settings), output_directory) as harness:
        with sample_resources(harness, samples_path, interval_seconds):
            trajectories = publish_versions(harness, settings)
        for trajectory in trajectories:
            trajectory.result()
        report = harness.finish_run()
        failures = harness.find_process_defects()
    resources, growth = summarize_samples(samples_path, settings.archive_limit_mib)
    failures += growth + ([report.format_violations()] if report.violations else [])
    if report.figures["publish_outcomes"].keys() != {"published"}:
        failures.append(f"a publish failed: {report.figures['publish_outcomes']}")
    result = {"settings": asdict(settings), **report.figures, "resources": resources}
    (output_directory / "result.json").write_text(json.dumps(result, indent=1) + "\n")
    print(json.dumps(result))
    return failures


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.soak", description=__doc__)
    parser.add_argument("preset", choices=PRESETS)
    parser.add_argument("output_directory", type=Path)
    for name, value in asdict(PRESETS["quick"]).items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(value))
    options = vars(parser.parse_args())
    preset, output_directory = PRESETS[options.pop("preset")], options.pop("output_directory")
    settings = replace(preset, **{k: v for k, v in options.items() if v is not None})
    failures = run_soak(settings, output_directory)
    print("\n".join(failures) or "every output verified, and no resource grew")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
