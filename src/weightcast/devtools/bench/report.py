"""Prints a benchmark's figures for a person."""

from rich import box
from rich.console import Console
from rich.table import Table

from weightcast.config import MIB
from weightcast.devtools.bench.results import BenchResult, VersionResult


def create_console(*, stderr: bool = False) -> Console:
    console = Console(stderr=stderr, markup=False, highlight=False)
    if not console.is_terminal:
        console.width = max(console.width, 120)
    return console


def describe_version(result: VersionResult) -> str:
    text = (
        f"version {result.version} ({result.kind}): committed in {result.commit_seconds:.3f} s, "
        f"on all {len(result.worker_seconds)} healthy workers in {result.activation_seconds:.3f} s"
    )
    if result.faults:
        text += f"; {', '.join(result.faults)}, back in {result.recovery_seconds:.1f} s"
    return text


def create_table(title: str, *headers: str) -> Table:
    table = Table(title=title, title_justify="left", box=box.SIMPLE_HEAD, collapse_padding=True)
    for index, header in enumerate(headers):
        table.add_column(header, justify="right" if index else "left", overflow="fold")
    return table


def create_version_table(result: BenchResult) -> Table:
    has_zones = result.cold_version.cross_zone_copies is not None
    table = create_table(
        "Seconds from the publish call, by version",
        *("Version", "Learner\nblocked", "Commit", "First\nworker", "Median", "p99"),
        *("Slowest\nworker", "Upload\ncopies", *(["Cross-zone\ncopies"] if has_zones else [])),
        "Worst 1 s of\nthroughput",
        *(["Steal\ntime", "Control"] if result.throughput.control_shares else []),
    )
    for version in (result.cold_version, *result.versions):
        note = " cold" if version is result.cold_version else " faults" if version.faults else ""
        spread = version.distribution
        values = [version.blocked_seconds, version.commit_seconds, spread.minimum, spread.median]
        values += [spread.p99, spread.maximum, version.upload_copies]
        if version.cross_zone_copies is not None:
            values.append(version.cross_zone_copies)
        share = version.worst_window_share
        cells = [*(f"{value:.3f}" for value in values), "" if share is None else f"{share:.1%}"]
        if conditions := version.conditions:
            cells += [f"{conditions.steal_share:.1%}", f"{conditions.control_share:.1%}"]
        table.add_row(f"{version.version} {version.kind}{note}", *cells)
    return table


def create_summary_table(result: BenchResult) -> Table:
    bound_seconds = result.link_bound_seconds
    table = create_table(
        "Activation: from the publish call to a verified step on the slowest healthy worker",
        *("Update", "Count", "Median", "Maximum"),
        *(["Median over\nlink bound"] if bound_seconds else []),
        *("Learner\nblocked", "Upload\ncopies", "Worst 1 s of\nthroughput"),
    )
    for summary in result.summaries:
        median_seconds = summary.median_activation_seconds
        table.add_row(
            f"{summary.kind}{', faults' if summary.has_fault else ''}",
            str(summary.version_count),
            f"{median_seconds:.3f} s",
            f"{summary.maximum_activation_seconds:.3f} s",
            *([f"{median_seconds / bound_seconds:.2f}x"] if bound_seconds else []),
            f"{summary.blocked_seconds:.3f} s",
            f"{summary.upload_copies:.3f}",
            f"{summary.worst_window_share:.1%}",
        )
    return table


def create_load_table(result: BenchResult) -> Table:
    load, throughput, bound_seconds = result.load, result.throughput, result.link_bound_seconds
    final_share = throughput.final_baseline_share
    errors = ", ".join(f"{count:,} {code}" for code, count in load.error_counts.items())
    rows = {
        "Model": f"{result.workload.model.size_bytes / MIB:g} MiB, {result.workload.model.layout}; "
        f"one memcpy takes {result.memcpy_seconds:.3f} s"
        + (f"; the link bound is {bound_seconds:.2f} s" if bound_seconds else ""),
        "Workers": f"{result.worker_count:,}"
        + (f" ({result.excluded_worker_count:,} excluded)" if result.excluded_worker_count else ""),
        "First version (cold)": f"{result.cold_version.activation_seconds:.3f} s",
        "Without publishes": f"{throughput.baseline_steps_per_second:,.0f} steps/s; "
        f"worst 1 s {throughput.baseline_worst_window_share:.1%}"
        + (f"; steal time {throughput.baseline_steal_share:.1%}" if final_share else "")
        + (f"; {final_share:.1%} after the last update" if final_share else ""),
        "Requests": f"{load.completed_count:,} completed at {load.requests_per_minute:,.0f} a "
        f"minute; errors: {errors or 'none'}",
        "Long trajectories": f"{load.long_completed_count:,} of {load.long_count:,} completed; the "
        f"longest spanned {load.max_spanned_version_count} versions",
        "Hand-offs": f"{load.handoff_count:,}",
        "Steps discarded": ("at least " if load.uncounted_worker_count else "")
        + f"{load.discarded_step_share:.3%} of {load.executed_step_count:,}",
        "Audit": result.audit_report,
    }
    table = Table.grid(padding=(0, 2))
    table.add_column(style="bold", no_wrap=True)
    table.add_column(overflow="fold")
    for row in rows.items():
        table.add_row(*row)
    return table


def print_report(console: Console, result: BenchResult, *, has_version_table: bool = True) -> None:
    console.print()
    if has_version_table:
        console.print(create_version_table(result))
    console.print(create_summary_table(result), create_load_table(result), "", sep="\n")
    for failure in result.failures:
        console.print(f"FAILED: {failure}", style="bold red")
    if not result.failures:
        subject = "output" if result.workload.audit_stride == 1 else "audited output"
        console.print(
            f"PASSED: every {subject} matches the one version that it names.", style="green"
        )
