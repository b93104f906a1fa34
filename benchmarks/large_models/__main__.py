"""Time and memory by model size. Run `python -m benchmarks.large_models --help` in the root."""

import json
from typing import Annotated

import typer

from benchmarks.large_models.bound import measure_bounds
from benchmarks.large_models.metadata import measure_metadata
from benchmarks.large_models.publish import measure_publishes
from benchmarks.large_models.receive import UpdateKind, measure_downloads
from benchmarks.large_models.weights import PATTERN_SIZE
from weightcast.config import GIB, KIB
from weightcast.format.manifest import FileSpec
from weightcast.publisher.planning import get_sparse_chunk_size, plan_dense_upload

app = typer.Typer(add_completion=False, no_args_is_help=True)

SizesArgument = Annotated[list[float], typer.Argument(help="In GiB; multiples of 0.25.")]
CoresOption = Annotated[list[str], typer.Option(help="A range such as 0-7, once per host.")]


def parse_cores(ranges: list[str]) -> list[set[int]]:
    bounds = (text.split("-") for text in ranges)
    return [set(range(int(parts[0]), int(parts[-1]) + 1)) for parts in bounds]


def convert_size(size_gib: float) -> int:
    if size_gib <= 0 or size_gib * GIB % PATTERN_SIZE:
        raise typer.BadParameter(f"{size_gib=} is not a positive multiple of 0.25")
    return int(size_gib * GIB)


@app.command("receive")
def run_downloads(
    kind: UpdateKind,
    sizes_gib: SizesArgument,
    host_cores: CoresOption,
    chunk_kib: Annotated[int, typer.Option(help="Default: the publisher's choice.")] = 0,
    version_count: int = 5,
) -> None:
    """The rate of an agent's data path. Each host holds one copy, or two if sparse."""
    for size_gib in sizes_gib:
        manifest = plan_dense_upload((FileSpec("w", size := convert_size(size_gib)),))
        chunk_size = chunk_kib * KIB or (
            get_sparse_chunk_size(manifest) if kind is UpdateKind.SPARSE else manifest.chunk_size
        )
        labels = {"kind": kind, "size_gib": size_gib, "chunk_kib": chunk_size // KIB}
        cores = parse_cores(host_cores)
        for result in measure_downloads(size, chunk_size, kind, version_count, cores):
            print(json.dumps(labels | result), flush=True)


@app.command("bound")
def run_bounds(host_cores: CoresOption) -> None:
    """GB/s of hashing, copying and rebuilding in one independent process per core."""
    for cores in parse_cores(host_cores):
        print(json.dumps({"core_count": len(cores)} | measure_bounds(cores)), flush=True)


@app.command("publish")
def run_publishes(
    sizes_gib: SizesArgument, host_cores: CoresOption, dense_count: int = 3, sparse_count: int = 5
) -> None:
    """From `publish` to activation. Needs memory for five copies, and two more per host."""
    kinds = ["dense"] * dense_count + ["sparse"] * sparse_count
    for size_gib in sizes_gib:
        result = measure_publishes(convert_size(size_gib), kinds, parse_cores(host_cores))
        print(json.dumps({"size_gib": size_gib} | result), flush=True)


@app.command("metadata")
def run_metadata(sizes_gib: SizesArgument) -> None:
    """CPU time of planning, digests, the pack index and the schedule. Needs little memory."""
    for size_gib in sizes_gib:
        result = measure_metadata(convert_size(size_gib))
        print(json.dumps({"size_gib": size_gib} | result), flush=True)


if __name__ == "__main__":
    app()
