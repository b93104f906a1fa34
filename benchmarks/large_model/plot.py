"""Plots activation time against size, from the results of driver.py.

usage: plot.py IMAGE RESULT...
"""

import json
import statistics
import sys
from pathlib import Path

from matplotlib.figure import Figure

EXTRAPOLATED_SIZE_GB = 1000


def list_activation_seconds(result: dict, kind: str) -> list[float]:
    """Return the slowest worker's time for each update that every worker served."""
    updates = [v["worker_seconds"].values() for v in result["versions"][1:] if v["kind"] == kind]
    return [max(seconds) for seconds in updates if None not in seconds]


def main() -> None:
    results = [json.loads(Path(path).read_text()) for path in sys.argv[2:]]
    results.sort(key=lambda result: result["plan"]["size_bytes"])
    sizes = [result["plan"]["size_bytes"] / 1e9 for result in results]
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for kind, label in (("dense", "Dense"), ("sparse", "Sparse, 1% changed")):
        samples = [list_activation_seconds(result, kind) for result in results]
        medians = list(map(statistics.median, samples))
        (line,) = axes.loglog(sizes, medians, label=label)
        for size, seconds in zip(sizes, samples, strict=True):
            axes.plot([size] * len(seconds), seconds, ".", color=line.get_color())
        slope = (medians[-1] - medians[-2]) / (sizes[-1] - sizes[-2])
        end = (EXTRAPOLATED_SIZE_GB, medians[-1] + slope * (EXTRAPOLATED_SIZE_GB - sizes[-1]))
        axes.plot([sizes[-1], end[0]], [medians[-1], end[1]], ":", color=line.get_color())
        for point in ((sizes[-1], medians[-1]), end):
            axes.annotate(f"{point[1]:.3g} s", point, (-28, 6), textcoords="offset points")
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter("{x:g}")
    axes.set(xlabel="Model size, GB", ylabel="Seconds from publish_async to a token")
    axes.margins(y=0.1)
    axes.set_title("The same machines at every size; dotted lines are extrapolated")
    axes.legend()
    figure.savefig(sys.argv[1], dpi=110)


if __name__ == "__main__":
    main()
