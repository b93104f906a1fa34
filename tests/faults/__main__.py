"""The fault harness as a command: `python -m tests.faults --help`, from the repository root."""

import argparse
import json
import math
import multiprocessing
import os
import resource
import sys
import time
from contextlib import closing, nullcontext
from pathlib import Path
from typing import get_args

from msgspec.structs import replace

from tests.faults.campaign import PUBLISH_INTERVAL_SECONDS, Campaign
from tests.faults.checker import Report, check_history
from tests.faults.cluster import MISSING_PRIVILEGES, has_privileges
from tests.faults.fleet_recorder import FleetRecorder, divide_load
from tests.faults.harness import MIB, Scenario, start_harness
from tests.faults.history import (
    DEFAULT_MODEL,
    EngineName,
    History,
    ModelSetup,
    Setup,
    group_replicas,
    list_adapters,
    read_fault_schedule,
    read_history,
)
from tests.faults.recorder import Recorder
from tests.faults.reference import TENSOR_SHARES
from tests.faults.workload import LoadProfile


def build_profile(options: argparse.Namespace, client_count: int) -> LoadProfile:
    return LoadProfile(
        gateway_client_count=client_count,
        worker_client_count=client_count // 8,
        session_client_count=client_count // 8,
        long_client_count=client_count // 8,
        evaluation_client_count=options.evaluation_client_count,
        min_token_count=options.min_tokens,
        max_token_count=options.max_tokens,
        step_interval_seconds=options.step_interval_seconds,
        probe_interval_seconds=options.probe_interval_seconds,
        stream_fraction=options.stream_fraction,
        omits_seeds=options.omit_seeds,
    )


def print_report(report: Report) -> int:
    print(json.dumps(report.figures, indent=1))
    print(report.format_violations() or "no promise was violated")
    return 1 if report.violations else 0


def record_history(options: argparse.Namespace) -> int:
    """Load a running cluster with an empty log, and record a history. Faults come from outside."""
    setup = Setup(
        origins=options.origins.split(","),
        gateways=options.gateways.split(","),
        **group_replicas(
            {w: w.rpartition(":")[0] for w in options.workers.split(",")}, options.partition_count
        ),
        model_bytes=int(options.model_mib * MIB),
        step_read_bytes=options.step_read_bytes,
        max_resident_versions=options.max_resident_versions,
        lease_seconds=options.lease_seconds,
        uses_publish_async=True,
        max_pin_seconds=options.max_pin_seconds,
        archive_limit_bytes=int(options.archive_limit_mib * MIB) or None,
        seed=options.seed,
        is_in_place=options.in_place,
        model=options.model,
    )
    for model, _, workers in (item.partition("=") for item in options.other_model):
        worker_hosts = {w: w.rpartition(":")[0] for w in workers.split(",") if w}
        setup.other_models.append(
            ModelSetup(model=model, model_bytes=setup.model_bytes, worker_hosts=worker_hosts)
        )
    adapter_bytes = int(options.adapter_mib * MIB)
    setup.other_models += list_adapters(options.adapter_count, setup.model, adapter_bytes)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    recorder_type, pool = Recorder, nullcontext()
    if options.updates:  # The pool forks before any thread starts, and shares the history's clock.
        recorder_type, options.probe_interval_seconds = FleetRecorder, math.inf
        os.environ |= {"WEIGHTCAST_ORIGINS": options.origins}
        pool = multiprocessing.get_context("fork").Pool(options.load_process_count + 2)
    profile = build_profile(options, options.client_count)
    with (
        pool,
        closing(History(setup, options.output_directory / "history.jsonl")) as history,
        closing(recorder_type(history, profile, os.environ, options.output_directory)) as recorder,
    ):
        for model in history.models:  # The command fails for a model that does not exist yet.
            output, detail = recorder.run_command("versions", "--json", f"--model={model}")
            if json.loads(output) if output else model == DEFAULT_MODEL:
                sys.exit(detail or f"{model=} has versions whose weights this run cannot rebuild")
        if options.updates:
            load_profile = build_profile(options, options.load_client_count)
            recorder.run_schedule(
                pool,
                divide_load(load_profile, options.load_process_count),
                options.updates,
                options.start_unix_seconds,
                options.publish_interval_seconds,
                options.steady_seconds,
                options.other_interval_seconds,
            )
        else:
            version = recorder.publish_versions()
            recorder.start_load()
            recorder.wait_until_served(version)
            recorder.start_other_models(options.other_interval_seconds)
            time.sleep(options.steady_seconds)
            print(f"publishing from unix_seconds={time.time():.1f}", flush=True)
            recorder.start_publishing(options.publish_interval_seconds)
            time.sleep(options.duration_seconds)
        try:
            recorder.finish_recording()
        except TimeoutError as error:  # Only the fault schedule tells whether this is a violation.
            print(error)
            recorder.read_log()
    print(f"recorded {options.output_directory / 'history.jsonl'}")
    return 0


def check_recording(options: argparse.Namespace) -> int:
    """Check a recorded history against P1-P8. The exit status is 1 if a promise was violated."""
    history = read_history(options.output_directory / "history.jsonl")
    for fault in read_fault_schedule(options.fault_file) if options.fault_file else ():
        for model in [fault.model] if fault.targets or fault.model else history.models:
            history.add_record(replace(fault, model=model))
    report = check_history(
        history,
        is_throughput_checked=options.check_throughput,
        are_tokens_checked=not options.skip_tokens,
    )
    return print_report(report)


def run_campaign(options: argparse.Namespace) -> int:
    """Start a local cluster, inject random faults under load, and check the history."""
    is_privileged = has_privileges()
    if not is_privileged:
        print(f"omitting network and full-disk faults: each {MISSING_PRIVILEGES}")
    scenario = Scenario(
        seed=options.seed,
        origin_count=options.origin_count,
        agent_count=options.agent_count,
        partition_count=options.partition_count,
        workers_per_agent=options.workers_per_agent,
        gateway_process_count=options.gateway_process_count,
        python_client_count=options.python_client_count,
        zone_count=options.zone_count,
        has_tls=options.tls,
        engine=options.engine,
        is_in_place=options.in_place,
        load_seconds=options.load_seconds,
        rank_count=options.rank_count,
        uses_publish_async=True,
        model_bytes=int(options.model_mib * MIB),
        max_pin_seconds=options.max_pin_seconds,
        archive_limit_bytes=int(options.archive_limit_mib * MIB) or None,
        archive_url=options.archive_url,
        step_read_bytes=options.step_read_bytes,
        host_cores=sorted(os.sched_getaffinity(0))[: options.host_core_count],
        profile=build_profile(options, options.client_count),
        other_models=options.other_model,
        adapter_count=options.adapter_count,
        adapter_bytes=int(options.adapter_mib * MIB),
        other_interval_seconds=options.other_interval_seconds,
        lease_seconds=options.lease_seconds,
        min_lease_seconds=options.min_lease_seconds,
        link_mbit=options.link_mbit if is_privileged else None,
        disk_bytes=(16 << 30) if is_privileged else None,
    )
    with start_harness(scenario, options.output_directory) as harness:
        campaign = Campaign(
            harness,
            has_privileges=is_privileged,
            restores_origins=options.restore_origins,
            publishes_unloadable_versions=options.unloadable_versions,
            controls_versions=options.control_versions,
            controls_tags=options.control_tags,
            publish_interval_seconds=options.publish_interval_seconds,
        )
        defects = []
        try:
            if options.only_host_failures:
                campaign.run_host_failures(options.fault_count)
            elif options.only_updates:
                campaign.run_updates(options.version_count)
            else:
                campaign.run(options.fault_count, options.output_count, options.min_seconds)
                harness.wait_for_archives()
                harness.wait_for_gateways()
            harness.recorder.finish_recording()
        except TimeoutError as error:
            defects.append(str(error))
            harness.recorder.read_log()
        defects += harness.find_process_defects()
    report = check_history(harness.history, is_throughput_checked=options.only_updates)
    exit_status = print_report(report)
    print("\n".join(defects) or "no process exited, logged a traceback or exceeded its space")
    return 1 if defects else exit_status


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.faults")
    subparsers = parser.add_subparsers(required=True)
    commands = {"record": record_history, "check": check_recording, "campaign": run_campaign}
    for name, function in commands.items():
        subparser = subparsers.add_parser(name, help=function.__doc__, description=function.__doc__)
        subparser.add_argument("output_directory", type=Path, help="holds history.jsonl and logs")
        subparser.set_defaults(function=function)
    record, check, campaign = (subparsers.choices[name] for name in commands)

    def add_numbers(subparser: argparse.ArgumentParser, **defaults: float) -> None:
        for name, value in defaults.items():
            flag = "--" + name.replace("_", "-")
            subparser.add_argument(flag, type=type(value), default=value, help=f"default: {value}")

    for subparser in (record, campaign):
        add_numbers(subparser, seed=1, model_mib=4.0, client_count=48, min_tokens=4, max_tokens=300)
        add_numbers(subparser, step_interval_seconds=0.02, probe_interval_seconds=0.1)
        add_numbers(subparser, step_read_bytes=65536, stream_fraction=0.85, archive_limit_mib=0.0)
        add_numbers(subparser, evaluation_client_count=0)
        add_numbers(subparser, adapter_count=0, adapter_mib=0.25, other_interval_seconds=3.0)
        subparser.add_argument(
            "--other-model",
            action="append",
            default=[],
            metavar="NAME[=HOST:PORT,...]" if subparser is record else "NAME",
            help="a further model, by default on the first one's workers. These models and the "
            "adapters publish every --other-interval-seconds, and share --client-count clients",
        )
        subparser.add_argument(
            "--partition-count",
            type=int,
            default=1,
            choices=range(1, len(TENSOR_SHARES) + 1),
            help="this many consecutive hosts form a replica",
        )
        subparser.add_argument("--in-place", action="store_true", help="engines hold one version")
        subparser.add_argument("--omit-seeds", action="store_true", help="in every second request")
    for flag in ("--origins", "--gateways", "--workers"):
        record.add_argument(flag, required=True, metavar="HOST:PORT,...")
    record.add_argument("--model", default=DEFAULT_MODEL, help="of --workers; the adapters' base")
    add_numbers(record, duration_seconds=120.0, steady_seconds=10.0, publish_interval_seconds=3.0)
    add_numbers(record, max_resident_versions=3, lease_seconds=60.0, max_pin_seconds=900.0)
    record.add_argument(
        "--updates",
        nargs="+",
        choices=("sparse", "dense"),
        help="for a large fleet: publish these every --publish-interval-seconds from "
        "--start-unix-seconds (0: at once), hold probes instead of polling, and divide "
        "--load-client-count more clients among --load-process-count processes",
    )
    add_numbers(record, start_unix_seconds=0.0, load_client_count=0, load_process_count=1)
    check.add_argument("--fault-file", type=Path, help=read_fault_schedule.__doc__)
    check.add_argument("--check-throughput", action="store_true", help="fail below P7's 85%%")
    check.add_argument(
        "--skip-tokens", action="store_true", help="for benchmarks/large_model, which checks them"
    )
    schedules = campaign.add_mutually_exclusive_group()
    schedules.add_argument(
        "--only-host-failures", action="store_true", help=Campaign.run_host_failures.__doc__
    )
    schedules.add_argument("--only-updates", action="store_true", help=Campaign.run_updates.__doc__)
    campaign.add_argument(
        "--archive-url",
        help="an empty directory as file:///PATH, or s3://archive/PREFIX to start $MINIO_SERVER "
        "and inject faults of the storage",
    )
    campaign.add_argument("--tls", action="store_true", help="use TLS on every connection")
    add_numbers(campaign, fault_count=200, output_count=100_000, version_count=6, min_seconds=0.0)
    add_numbers(campaign, python_client_count=1, zone_count=2, max_pin_seconds=120.0)
    add_numbers(campaign, host_core_count=0, link_mbit=1000.0, load_seconds=0.2)
    add_numbers(campaign, lease_seconds=2.0, min_lease_seconds=2.0, gateway_process_count=0)
    add_numbers(campaign, origin_count=3, agent_count=8, workers_per_agent=1)
    add_numbers(campaign, rank_count=1, publish_interval_seconds=PUBLISH_INTERVAL_SECONDS)
    campaign.add_argument(
        "--engine",
        choices=get_args(EngineName),
        default="standin",
        help="process and reload are modes of the external engine, with a mock of vLLM",
    )
    campaign.add_argument(
        "--restore-origins", action="store_true", help="from a backup, after every few faults"
    )
    campaign.add_argument(
        "--unloadable-versions", action="store_true", help="publish some that lack a tensor"
    )
    campaign.add_argument(
        "--control-versions", action="store_true", help="roll back and revoke during the faults"
    )
    campaign.add_argument("--control-tags", action="store_true", help="move, remove and read tags")
    options = parser.parse_args()
    if getattr(options, "adapter_count", 0) and (
        options.in_place or getattr(options, "engine", "standin") != "standin"
    ):
        parser.error("--adapter-count needs the stand-in engine, without --in-place")
    if getattr(options, "restore_origins", False) and (
        options.adapter_count or options.other_model
    ):
        parser.error("--restore-origins supports one model")
    if getattr(options, "control_versions", False) and options.restore_origins:
        parser.error("--control-versions rolls back to versions that --restore-origins loses")
    if getattr(options, "control_tags", False) and options.restore_origins:
        parser.error("--control-tags changes tags that --restore-origins loses")
    if getattr(options, "updates", None) and options.model != DEFAULT_MODEL:
        parser.error(f"--updates probes only --model={DEFAULT_MODEL}")
    if getattr(options, "unloadable_versions", False) and options.engine == "standin":
        parser.error("--unloadable-versions needs another --engine: standin loads any tensors")
    if getattr(options, "restore_origins", False) and options.archive_url:
        parser.error("--restore-origins needs the archive on the origins' disks")
    return options


if __name__ == "__main__":
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    parsed_options = parse_options()
    sys.exit(parsed_options.function(parsed_options))
