"""Plots the JSON output of `weightcast bench`, update_policies.py, compare.py or a TRL trainer.

python benchmarks/plot.py result.json result.png
"""

import argparse
import json
import statistics
from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

WINDOW_SECONDS = 1.0
KIND_COLORS = {"dense": "C0", "sparse": "C1", "incompressible": "C2", "uneven": "C3"}


def plot_shares(
    axes: Axes, shares: np.ndarray, start_seconds: float, interval_seconds: float, **style: object
) -> None:
    """Plot the mean of each 1 s window at the window's center."""
    width = round(WINDOW_SECONDS / interval_seconds)
    means = np.convolve(shares, np.ones(width) / width, mode="valid")
    times = start_seconds + WINDOW_SECONDS / 2 + interval_seconds * np.arange(len(means))
    axes.plot(times, 100 * means, **style)
    axes.set(xlabel="Seconds", ylabel="Throughput, % of steady state", ylim=(-2, 115))


def plot_bench(figure: Figure, result: dict) -> None:
    left, right = figure.subplots(1, 2, width_ratios=(3, 2))
    series = result["throughput"]
    shares = np.array(series["steps_per_second"]) / series["baseline_steps_per_second"]
    plot_shares(left, shares, series["start_seconds"], series["interval_seconds"], color="black")
    left.set_title("Fleet throughput; each band spans publish to activation")
    lines = {}
    for version in result["versions"]:
        color = KIND_COLORS[version["kind"]]
        seconds = sorted(s for s in version["worker_seconds"].values() if s is not None)
        start_seconds = version["start_seconds"]
        left.axvspan(
            start_seconds, start_seconds + max(seconds, default=0), color=color, alpha=0.25
        )
        percents = 100 * np.arange(len(seconds) + 1) / len(version["worker_seconds"])
        label = version["kind"] + (", faults" if version["faults"] else "")
        (lines[label],) = right.step(
            [*seconds[:1], *seconds],
            percents,
            where="post",
            color=color,
            linestyle="--" if version["faults"] else "-",
        )
    if bound_seconds := result["link_bound_seconds"]:
        lines["link bound"] = right.axvline(bound_seconds, color="gray", linestyle=":")
    right.set(xlabel="Seconds since the publish call", ylabel="Healthy workers, %", xlim=(0, None))
    right.set_title(f"Activation of {result['worker_count']:,} workers, by version")
    right.legend(lines.values(), lines.keys())


def plot_policies(figure: Figure, result: dict) -> None:
    axes = figure.subplots()
    for index, policy in enumerate(result["policies"]):
        style = {"label": policy["policy"], "zorder": 10 - index}
        plot_shares(axes, np.array(policy["shares"]), 0, policy["interval_seconds"], **style)
    for seconds in result["policies"][0]["publish_seconds"]:
        axes.axvline(seconds, color="gray", linestyle=":")
    axes.set_title("Fleet throughput across updates; dotted lines are publish calls")
    figure.legend(loc="outside lower center", ncols=3)


def plot_comparison(figure: Figure, result: dict) -> None:
    axes = figure.subplots()
    axes.axvline(result.pop("link_bound_seconds"), color="gray", linestyle=":")
    for name, seconds in result.items():
        median = statistics.median(seconds)
        bars = axes.barh(
            name,
            median,
            xerr=[[median - min(seconds)], [max(seconds) - median]],
            color="C0" if name.startswith("weightcast") else "silver",
        )
        axes.bar_label(bars, fmt="%.2f s", padding=4)
    axes.invert_yaxis()
    axes.margins(x=0.1)
    axes.set_xlabel("Seconds until the last host: median and range; dotted is the link bound")


def plot_training(figure: Figure, result: dict) -> None:
    rows = [row for row in result["log_history"] if "reward" in row]
    labels = {
        "reward": "Mean reward of the new rollouts",
        "sample/staleness_mean": "Mean staleness of the batch, in versions",
    }
    for axes, (name, label) in zip(figure.subplots(1, 2), labels.items(), strict=True):
        axes.plot([row["step"] for row in rows], [row[name] for row in rows], marker=".")
        axes.set(xlabel="Optimizer step", ylabel=label, ylim=(0, None))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("result", type=Path)
    parser.add_argument("image", type=Path, help="such as a .png or .svg file")
    options = parser.parse_args()
    result = json.loads(options.result.read_text())
    figure = Figure(figsize=(11, 3.8), layout="constrained")
    if "versions" in result:
        plot_bench(figure, result)
    elif "log_history" in result:
        plot_training(figure, result)
    elif "policies" in result:
        plot_policies(figure, result)
    else:
        plot_comparison(figure, result)
    figure.savefig(options.image, dpi=110)


if __name__ == "__main__":
    main()
